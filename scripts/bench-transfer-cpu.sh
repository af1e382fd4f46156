#!/usr/bin/env bash
# Publishes, verifies and gets the files in SOURCE_DIR on a local 4+2 cluster under PARENT_DIR. Prints seconds per GiB:
# elapsed, and the CPU time of the client and of all servers.
#
# Usage: bench-transfer-cpu.sh PARENT_DIR SOURCE_DIR
# DEV_FLAGS replaces the flag --tls of `cpstore dev`.
set -euo pipefail

cpstore=${CPSTORE:-bin/cpstore}
directory=$(mktemp -d -p "$1")
source_directory=$2
source_bytes=$(du --summarize --bytes "$source_directory" | cut -f1)
mkfifo "$directory/ready"
read -ra dev_flags <<<"${DEV_FLAGS---tls}"
"$cpstore" dev --dir "$directory" --base-port "${BASE_PORT:-7400}" --gateways 0 --storage-nodes 6 "${dev_flags[@]}" >"$directory/ready" &
dev_pid=$!
trap 'kill "$dev_pid"; wait; rm -rf "$directory"' EXIT
read -r _ <"$directory/ready"
export CPSTORE_CONFIG=$directory/client.toml
"$cpstore" bucket create runs >/dev/null

count_server_ticks() {
	pgrep --parent "$dev_pid" | xargs -I PID cat /proc/PID/stat | awk '{ ticks += $14 + $15 } END { print ticks }'
}

publish_runs() { for name in a b; do "$cpstore" publish "$source_directory" "runs/$name" || return; done; }
verify_runs() { for name in a b a b; do "$cpstore" verify "runs/$name" || return; done; }
get_files() { for path in "$source_directory"/*; do "$cpstore" get "runs/a/${path##*/}" - || return; done; }

# measure_command FUNCTION RUN_COUNT
measure_command() {
	local start_ticks times TIMEFORMAT='%R %U %S'
	start_ticks=$(count_server_ticks)
	times=$({ time "$1" >/dev/null 2>&3; } 2>&1)
	awk -v name="$1" -v bytes=$(($2 * source_bytes)) -v ticks=$(($(count_server_ticks) - start_ticks)) -v hertz="$(getconf CLK_TCK)" '{
		gib = bytes / 2^30; client = ($2 + $3) / gib; servers = ticks / hertz / gib
		printf "%s: elapsed %.3f client %.2f servers %.2f total %.2f\n", name, $1 / gib, client, servers, client + servers
	}' <<<"$times"
} 3>&2

measure_command publish_runs 2
measure_command verify_runs 4
measure_command get_files 1
