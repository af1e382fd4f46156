#!/usr/bin/env bash
# Publishes a generated sequencing run to a local cluster while a pipeline waits
# for it, kills three servers, and has the pipeline verify every byte.
#
# Usage: demo.sh CPSTORE_BINARY
# BASE_PORT (default 7600) is the first of 100 ports; READ_SET_MIB (default 512) is the read set's size.
set -euo pipefail

cpstore=$(realpath "$1")
work_directory=$(mktemp -d)
export CPSTORE_CONFIG=$work_directory/cluster/client.toml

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

print_step "Starting 3 metadata servers, 8 storage servers and an S3 gateway"
mkfifo "$work_directory/ready" "$work_directory/killed"
"$cpstore" dev --dir "$work_directory/cluster" --base-port "${BASE_PORT:-7600}" >"$work_directory/ready" &
read -r ready_line <"$work_directory/ready"
echo "$ready_line"
"$cpstore" bucket create runs --write-once

print_step "Generating a run: 100 indexes of 64 KiB and a read set of ${READ_SET_MIB:=512} MiB"
mkdir -p "$work_directory/run/indexes"
for sample in $(seq -w 1 100); do
	head -c 64K /dev/urandom >"$work_directory/run/indexes/sample-$sample.bai"
done
head -c "${READ_SET_MIB}M" /dev/urandom >"$work_directory/run/reads.bam"

print_step "Starting a pipeline that waits for the manifest"
(
	"$cpstore" wait runs/run-001/manifest.json --timeout 5m
	# The download starts after the kills, so that all of it is read from the damaged cluster.
	read -r _ <"$work_directory/killed"
	"$cpstore" download runs/run-001 "$work_directory/downloaded" --wait
) &
pipeline_pid=$!

print_step "Publishing the run; the manifest commits last"
"$cpstore" publish "$work_directory/run" runs/run-001

print_step "Killing two storage servers and the metadata leader of the manifest"
leader=$("$cpstore" locate runs/run-001/manifest.json | sed -n 's/^leader: //p')
kill_node storage-1
kill_node storage-2
kill_node "$leader"
echo >"$work_directory/killed"

print_step "The pipeline downloads the run"
wait "$pipeline_pid"
diff -r "$work_directory/run" "$work_directory/downloaded"
echo "verified: every byte of the 101 files is identical"
