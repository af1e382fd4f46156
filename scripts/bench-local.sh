#!/usr/bin/env bash
# Starts a local cluster under PARENT_DIR, runs `cpstore bench` with the remaining arguments, and removes the cluster.
#
# Usage: bench-local.sh PARENT_DIR --workload NAME [FLAG...]
# The timers are short, so that reclamation runs during the measurement. DEV_FLAGS adds flags
# of `cpstore dev`. The gateway is at 127.0.0.1:BASE_PORT+3 (default 7403).
set -euo pipefail

cpstore=${CPSTORE:-bin/cpstore}
directory=$(mktemp -d -p "$1")
shift
mkfifo "$directory/ready"
read -ra dev_flags <<<"${DEV_FLAGS:-}"
"$cpstore" dev --dir "$directory" --base-port "${BASE_PORT:-7400}" --stage-timeout 5s --read-lease 3s "${dev_flags[@]}" >"$directory/ready" &
dev_pid=$!
trap 'kill $dev_pid; wait; rm -rf "$directory"' EXIT
read -r _ <"$directory/ready"
"$cpstore" bench --config "$directory/client.toml" "$@"
