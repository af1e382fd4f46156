#!/usr/bin/env bash
# Times `cpstore put` and `cpstore get` of one object, through a file and through a pipe, on a local
# cluster under PARENT_DIR, and then a get with two storage servers killed. Prints each client's peak RSS.
#
# Usage: bench-stream.sh PARENT_DIR [BYTES]
# It needs GNU time, jq, and five times BYTES (default 20 GB) of free space. DEV_FLAGS adds flags of `cpstore dev`.
set -euo pipefail

cpstore=${CPSTORE:-bin/cpstore}
byte_count=${2:-20000000000}
directory=$(mktemp -d -p "$1")
mkfifo "$directory/ready"
read -ra dev_flags <<<"${DEV_FLAGS:-}"
"$cpstore" dev --dir "$directory" --base-port "${BASE_PORT:-7400}" "${dev_flags[@]}" >"$directory/ready" &
dev_pid=$!
trap 'kill $dev_pid; wait; rm -rf "$directory"' EXIT
read -r _ <"$directory/ready"
export CPSTORE_CONFIG=$directory/client.toml

# Runs cpstore with the arguments after the label $1, and prints its rate and memory.
time_cpstore() {
	command time -o "$directory/time" -f '%e %M' "$cpstore" "${@:2}"
	awk -v label="$1" -v bytes="$byte_count" '{ printf "%s: %.2f GiB/s, %d MiB RSS\n", label, bytes / 2^30 / $1, $2 / 1024 }' "$directory/time" >&2
}

head -c 67108865 /dev/urandom >"$directory/block"
(while cat "$directory/block"; do :; done) | head -c "$byte_count" >"$directory/source" || [[ $(stat -c %s "$directory/source") == "$byte_count" ]]
"$cpstore" bucket create stream >/dev/null
time_cpstore "put file" put "$directory/source" stream/file >/dev/null
dd if="$directory/source" bs=1M status=none | time_cpstore "put pipe" put - stream/pipe --trust-eof >/dev/null
time_cpstore "get file" get stream/pipe "$directory/copy" >/dev/null
cmp "$directory/source" "$directory/copy"
rm "$directory/copy"
time_cpstore "get pipe" get stream/file - | dd of=/dev/null bs=1M status=none
time_cpstore "get to /dev/null" get stream/file - >/dev/null
jq '[.nodes[] | select(.role == "storage").pid][:2][]' "$directory/cluster.json" | xargs kill -9
time_cpstore "degraded get to /dev/null" get stream/file - >/dev/null
