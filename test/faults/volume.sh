#!/usr/bin/env bash
# Runs the fault harness for many seeds in parallel, and prints the totals. docs/internals/fault-harness.md lists the variables.
# shellcheck disable=SC2317 # xargs calls the exported functions.
set -euo pipefail
cd "$(dirname "$0")/../.."
core_count=$(nproc)
: "${FIRST_SEED:=0}" "${SIMULATED_SEEDS:=$core_count}" "${LOCAL_SEEDS:=$(((core_count + 3) / 4))}" "${DURATION:=2m}"
: "${LOCAL_JOBS:=$(((core_count + 3) / 4))}" "${BASE_PORT:=15000}" "${FAULTS:=}"
: "${OUTPUT_DIRECTORY:=$(mktemp -d /dev/shm/cpfault.XXXXXX)}"
export OUTPUT_DIRECTORY DURATION BASE_PORT FAULTS
mkdir -p "$OUTPUT_DIRECTORY"
CGO_ENABLED=0 go build -tags assertions -o "$OUTPUT_DIRECTORY/cpfault" ./test/faults/cmd/cpfault
CGO_ENABLED=0 go test -tags assertions -c -o "$OUTPUT_DIRECTORY/simulate" ./test/faults
echo "commit $(git describe --always --dirty --exclude '*'); reports and logs are in $OUTPUT_DIRECTORY"
cd "$OUTPUT_DIRECTORY"

run_local() {
	GOMAXPROCS=2 GOGC=200 ./cpfault local --seed "$1" --workers 96 --duration "$DURATION" --dir "local-$1" ${FAULTS:+--faults "$FAULTS"} \
		--base-port $((BASE_PORT + 100 * JOB_INDEX)) >"local-$1.json" 2>"local-$1.log" || { echo "FAILED: local-$1.log"; return 1; }
}

# One thread per simulation avoids the cost of waking others.
run_simulation() {
	GOMAXPROCS=1 GOGC=200 ./simulate -test.run TestSimulatedCluster -test.v -test.timeout 20m -first-seed "$1" -seed-count 1 \
		-faults "$FAULTS" -output-dir . >"simulated-$1.log" 2>&1 || { echo "FAILED: simulated-$1.log"; return 1; }
}
export -f run_local run_simulation

# run_seeds FUNCTION SEED_COUNT JOB_COUNT
run_seeds() {
	seq "$FIRST_SEED" $((FIRST_SEED + $2 - 1)) | xargs --max-procs "$3" --process-slot-var JOB_INDEX -I SEED bash -c "$1 SEED"
}

exit_code=0
if ((LOCAL_SEEDS > 0)); then
	run_seeds run_local "$LOCAL_SEEDS" "$LOCAL_JOBS" || exit_code=1
	cat local-*.json | ./cpfault sum >local.txt || exit_code=1
	echo "real processes: $(tail -n 1 local.txt)"
fi
if ((SIMULATED_SEEDS > 0)); then
	run_seeds run_simulation "$SIMULATED_SEEDS" "$core_count" || exit_code=1
	cat simulated-*/report.json | ./cpfault sum >simulated.txt || exit_code=1
	echo "simulated: $(tail -n 1 simulated.txt)"
fi
exit "$exit_code"
