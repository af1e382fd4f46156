#!/usr/bin/env bash
# Starts a local cluster under PARENT_DIR, runs `cpstore bench` with the remaining arguments, and removes the cluster.
#
# Usage: bench-local.sh PARENT_DIR --workload NAME [FLAG...]
# The timers are short, so that reclamation runs during the measurement. DEV_FLAGS adds flags
# of `cpstore dev`. The gateway is at 127.0.0.1:BASE_PORT+3 (default 7403).
# EVICT=1 drops the fragments from the page cache every second, for peak-cold on a machine with more memory than data.
# BACKUP=1 runs `cpstore backup --follow` beside the load.
set -euo pipefail

cpstore=${CPSTORE:-bin/cpstore}
directory=$(mktemp -d -p "$1")
shift
mkfifo "$directory/ready"
read -ra dev_flags <<<"${DEV_FLAGS:-}"
"$cpstore" dev --dir "$directory" --base-port "${BASE_PORT:-7400}" --stage-timeout 5s --read-lease 3s "${dev_flags[@]}" >"$directory/ready" &
pids=($!)
trap 'kill "${pids[@]}"; wait; rm -rf "$directory"' EXIT
read -r _ <"$directory/ready"
if [[ -n ${EVICT:-} ]]; then
	while sleep 1; do
		# Reclamation may delete a segment meanwhile.
		find "$directory"/data/*/disk/segments -type f -exec dd if={} iflag=nocache count=0 \; 2>/dev/null || true
	done &
	pids+=($!)
fi
if [[ -n ${BACKUP:-} ]]; then
	"$cpstore" backup "$directory/backup" --follow --config "$directory/client.toml" >&2 &
	pids+=($!)
fi
"$cpstore" bench --config "$directory/client.toml" "$@"
