#!/usr/bin/env bash
# Publishes generated sequencing runs to a local cluster, the first while it is being written. A watch starts a pipeline
# for each, which verifies every byte through a mount, while three servers are killed and the watch is restarted.
# Without FUSE, the pipeline downloads the runs.
#
# Usage: demo.sh CPSTORE_BINARY
# BASE_PORT (default 7600) is the first of 100 ports; READ_SET_MIB (default 256) is the size of a run's reads.
set -euo pipefail

cpstore=$(realpath "$1")
work_directory=$(mktemp -d)
export cpstore work_directory CPSTORE_CONFIG=$work_directory/cluster/client.toml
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
		head -c 1K /dev/urandom >>InterOp/QMetricsOut.bin
	done
	for read_name in R1 R2; do
		head -c "$((READ_SET_MIB * 512))K" /dev/urandom >"Analysis/1/fastq/sample-1_$read_name.fastq.gz"
	done
	chmod a-w Analysis/1/fastq/*
	touch CopyComplete.txt
)

# publish_run NAME [FLAG]...
publish_run() { "$cpstore" publish "$work_directory/instrument/$1" "runs/sequencer-1/$1" "${@:2}"; }

# consume_run is the pipeline. It compares the run at CPSTORE_PREFIX with its source.
consume_run() {
	local run_name=${CPSTORE_PREFIX##*/} input=$work_directory/mount/$CPSTORE_PREFIX
	echo "pipeline: started for $run_name"
	if [[ $uses_mount != true ]]; then
		input=$work_directory/$run_name
		"$cpstore" download "$CPSTORE_BUCKET/$CPSTORE_PREFIX" "$input"
	fi
	diff -r --no-dereference "$work_directory/instrument/$run_name" "$input"
	echo "pipeline: every byte of $run_name is identical"
	rm -rf "${work_directory:?}/$run_name"
}
export -f consume_run

# start_mount sets uses_mount.
start_mount() {
	local ready_line
	mkdir "$work_directory/mount"
	"$cpstore" mount runs "$work_directory/mount" >"$work_directory/mount-ready" &
	mount_pid=$!
	export uses_mount=true
	if read -r ready_line <"$work_directory/mount-ready"; then
		echo "$ready_line"
	else
		uses_mount=false
		echo "FUSE is not available, so the pipeline downloads each run"
	fi
}

stop_mount() {
	if [[ $uses_mount == true ]]; then
		kill "$mount_pid"
		wait "$mount_pid"
	fi
}

# start_watch opens descriptor 3, which gets a line for each run whose pipeline has succeeded.
start_watch() {
	"$cpstore" watch runs/sequencer-1/ --runs --cursor-file "$work_directory/cursor" --json \
		--max-tries 1 --exec -- bash -ec consume_run >"$work_directory/events" &
	watch_pid=$!
	exec 3<"$work_directory/events"
}

stop_watch() {
	kill "$watch_pid"
	wait "$watch_pid" || true
}

wait_for_run() {
	local result
	read -r -t 300 -u 3 result || result=nothing
	if [[ $result != *"/$1/manifest.json"* ]]; then
		echo "the watch reported $result, expected $1" >&2
		exit 1
	fi
}

print_step "Starting 3 metadata servers, 8 storage servers and an S3 gateway"
mkfifo "$work_directory"/{ready,mount-ready,events}
"$cpstore" dev --dir "$work_directory/cluster" --base-port "${BASE_PORT:-7600}" >"$work_directory/ready" &
read -r ready_line <"$work_directory/ready"
echo "$ready_line"
"$cpstore" bucket create runs --write-once

print_step "Mounting the bucket, and watching runs/sequencer-1/ to start a pipeline for each run"
start_mount
start_watch

print_step "Publishing the first run while it is written: 100 base call files and $READ_SET_MIB MiB of reads"
mkdir -p "$work_directory/instrument/run-001"
publish_run run-001 --until CopyComplete.txt &
publish_pid=$!
generate_run run-001
echo "instrument: wrote CopyComplete.txt"
wait "$publish_pid"
wait_for_run run-001
generate_run run-002
generate_run run-003

print_step "Killing two storage servers and a metadata leader as the second run is published"
leader=$("$cpstore" locate runs/sequencer-1/run-001/manifest.json | sed -n 's/^leader: //p')
publish_run run-002 &
publish_pid=$!
kill_node storage-1
kill_node storage-2
kill_node "$leader"
wait "$publish_pid"
wait_for_run run-002

print_step "Stopping the watch, and publishing the third run"
stop_watch
publish_run run-003

print_step "Restarting the watch; its cursor selects only the run that it has missed"
start_watch
wait_for_run run-003
stop_watch

print_step "Downloading the first run, without its fragments on the killed servers"
stop_mount
uses_mount=false CPSTORE_BUCKET=runs CPSTORE_PREFIX=sequencer-1/run-001 consume_run
echo "verified: every byte of the 3 runs is identical"
