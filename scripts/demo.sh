#!/usr/bin/env bash
# Publishes generated sequencing runs to a local cluster. A pipeline watches their prefix, downloads each
# run and verifies every byte, while three servers are killed and the pipeline itself is restarted.
#
# Usage: demo.sh CPSTORE_BINARY
# BASE_PORT (default 7600) is the first of 100 ports; READ_SET_MIB (default 256) is the size of a run's reads.
set -euo pipefail

cpstore=$(realpath "$1")
work_directory=$(mktemp -d)
export CPSTORE_CONFIG=$work_directory/cluster/client.toml
: "${READ_SET_MIB:=256}"

clean_up() {
	jobs -p | xargs -r kill 2>/dev/null || true
	wait
	rm -rf "$work_directory"
}
trap clean_up EXIT

print_step() { printf '\n== %s\n' "$1"; }

kill_node() {
	local pid
	pid=$(grep -A2 "\"name\": \"$1\"" "$work_directory/cluster/cluster.json" | sed -n 's/.*"pid": \([0-9]*\).*/\1/p')
	kill -KILL "$pid"
	echo "killed $1 (process $pid)"
}

# generate_run NAME writes a directory in the layout of a sequencer's output.
generate_run() (
	mkdir -p "$work_directory/instrument/$1"
	cd "$work_directory/instrument/$1"
	mkdir -p Analysis/1/fastq InterOp Thumbnail_Images
	ln -s 1 Analysis/latest
	echo "<RunInfo><Run Id=\"$1\"/></RunInfo>" >RunInfo.xml
	printf '[Data]\r\nSample_ID,Lane\r\nsample-1,1\r\n' >"Sample Sheet.csv"
	head -c 300K /dev/urandom >InterOp/QMetricsOut.bin
	for cycle_directory in Data/Intensities/BaseCalls/L00{1,2}/C{1..50}.1; do
		mkdir -p "$cycle_directory"
		head -c 64K /dev/urandom >"$cycle_directory/surface_1.cbcl"
	done
	for read_name in R1 R2; do
		head -c "$((READ_SET_MIB * 512))K" /dev/urandom >"Analysis/1/fastq/sample-1_$read_name.fastq.gz"
	done
	chmod a-w Analysis/1/fastq/*
	touch CopyComplete.txt
)

publish_run() { "$cpstore" publish "$work_directory/instrument/$1" "runs/sequencer-1/$1"; }

# consume_runs reads the lines of the watch, and writes the name of each verified run to descriptor 3.
consume_runs() {
	local manifest_path run_name
	while read -r manifest_path _; do
		run_name=$(basename "$(dirname "$manifest_path")")
		echo "pipeline: found $run_name"
		if "$cpstore" download "$(dirname "$manifest_path")" "$work_directory/$run_name" &&
			diff -r --no-dereference "$work_directory/instrument/$run_name" "$work_directory/$run_name"; then
			echo "$run_name" >&3
		else
			echo "a failure of $run_name" >&3
		fi
		rm -rf "${work_directory:?}/$run_name"
	done
}

start_pipeline() {
	"$cpstore" watch runs/sequencer-1/ --runs --cursor-file "$work_directory/cursor" \
		>"$work_directory/events" &
	watch_pid=$!
	consume_runs <"$work_directory/events" &
	consumer_pid=$!
}

stop_pipeline() {
	kill "$watch_pid"
	wait "$consumer_pid"
}

wait_for_run() {
	local result
	read -r -t 300 -u 3 result || result="nothing within 300 s"
	if [[ $result != "$1" ]]; then
		echo "the pipeline reported $result, expected $1" >&2
		exit 1
	fi
	echo "pipeline: every byte of $1 is identical"
}

print_step "Starting 3 metadata servers, 8 storage servers and an S3 gateway"
mkfifo "$work_directory"/{ready,events,results}
"$cpstore" dev --dir "$work_directory/cluster" --base-port "${BASE_PORT:-7600}" >"$work_directory/ready" &
read -r ready_line <"$work_directory/ready"
echo "$ready_line"
"$cpstore" bucket create runs --write-once
exec 3<>"$work_directory/results"

print_step "Generating 3 runs, each with 100 base call files and $READ_SET_MIB MiB of reads"
for run_name in run-00{1,2,3}; do
	generate_run "$run_name"
done

print_step "Starting a pipeline that watches runs/sequencer-1/, and publishing the first run"
start_pipeline
publish_run run-001
wait_for_run run-001

print_step "Killing two storage servers and a metadata leader as the second run is published"
leader=$("$cpstore" locate runs/sequencer-1/run-001/manifest.json | sed -n 's/^leader: //p')
publish_run run-002 &
publish_pid=$!
kill_node storage-1
kill_node storage-2
kill_node "$leader"
wait "$publish_pid"
wait_for_run run-002

print_step "Stopping the pipeline, and publishing the third run"
stop_pipeline
publish_run run-003

print_step "Restarting the pipeline; its cursor selects only the run that it has missed"
start_pipeline
wait_for_run run-003
stop_pipeline

print_step "Downloading the first run again, without its fragments on the killed servers"
consume_runs <<<runs/sequencer-1/run-001/manifest.json
wait_for_run run-001
echo "verified: every byte of the 3 runs is identical"
