#!/usr/bin/env bash
# Runs tools/netfloor in the shape of `bench-local.sh --processes 8`: 3 metadata servers, 8 storage servers, 2+2 coding.
#
# Usage: bench-floor.sh [FLAG...]
# The flags go to `netfloor generate`. The processes use 12 ports from BASE_PORT (default 7400).
set -euo pipefail

netfloor=${NETFLOOR:-bin/netfloor}
process_count=${PROCESS_COUNT:-8}
addresses=()
for index in {0..11}; do
	addresses+=("127.0.0.1:$((${BASE_PORT:-7400} + index))")
done

pids=()
trap 'kill "${pids[@]}" 2>/dev/null || true; wait' EXIT
for index in {0..10}; do
	"$netfloor" serve --listen "${addresses[index]}" --peer "${addresses[(index + 1) % 3]}" &
	pids+=($!)
done
for address in "${addresses[@]:0:11}"; do
	timeout 10 bash -c "until : 2>/dev/null >/dev/tcp/${address/://}; do sleep 0.1; done"
done

IFS=,
flags=(--metadata "${addresses[*]:0:3}" --storage "${addresses[*]:3:8}" --parity-fragments 2)
flags+=(--generator-count "$process_count" --collector "${addresses[11]}")
for ((index = 1; index < process_count; index++)); do
	"$netfloor" generate "${flags[@]}" --generator-index "$index" "$@" &
	pids+=($!)
done
"$netfloor" generate "${flags[@]}" "$@"
