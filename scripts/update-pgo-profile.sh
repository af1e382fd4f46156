#!/usr/bin/env bash
# Profiles the servers and a client of a local cluster under `peak` with TLS, and merges the profiles for go build -pgo.
#
# Usage: update-pgo-profile.sh OUTPUT_PATH
set -euo pipefail

cpstore=${CPSTORE:-bin/cpstore}
directory=$(mktemp -d -p /dev/shm)
mkfifo "$directory/ready"
"$cpstore" dev --dir "$directory" --base-port "${BASE_PORT:-7400}" --stage-timeout 5s --read-lease 3s --tls >"$directory/ready" &
dev_pid=$!
trap 'kill "$dev_pid"; wait; rm -rf "$directory"' EXIT
read -r _ <"$directory/ready"

read_setting() { sed -n "s/^$1 = '\(.*\)'$/\1/p" "$2"; }

pids=()
for node_config in "$directory"/nodes/{metadata,storage}-*.toml; do
	curl --silent --show-error --fail --cacert "$directory/ca.pem" --output "$node_config.pprof" \
		--user "$(read_setting access_key "$directory/client.toml"):$(read_setting secret_key "$directory/client.toml")" \
		"https://$(read_setting http_address "$node_config")/debug/pprof/profile?seconds=25" &
	pids+=($!)
done
"$cpstore" bench --config "$directory/client.toml" --workload peak --keep --keys 3000 --duration 20s \
	--cpu-profile "$directory/client.pprof" >&2
for pid in "${pids[@]}"; do
	wait "$pid"
done
go tool pprof -proto -output "$1" "$directory"/nodes/*.pprof "$directory/client.pprof"
