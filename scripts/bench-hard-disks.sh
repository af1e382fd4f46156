#!/usr/bin/env bash
# Runs one case of docs/reference/performance.md on modelled hard disks. Needs root and about 30 GB in /dev/shm.
#
# Usage: bench-hard-disks.sh peak-cold|moved|large|fio [FLAG of tools/harddisks...]
set -euo pipefail

case ${1:-} in
peak-cold)
	flags=()
	arguments=(--workload peak-cold --keys 100000 --rate 3950 --warmup 60s --duration 5m)
	;;
moved)
	# The used space keeps flash above 70%, so every object moves during the warm-up.
	flags=(--flash-size 4GiB --flash-used 2900MiB)
	arguments=(--workload peak-cold --keys 20000 --mix get=1 --warmup 60s --schedule "20s:300,20s:1560,20s:3120")
	;;
large)
	flags=(--servers 11 --data-fragments 8 --hard-disks 1 --flash-size 256MiB --stage-timeout 10s --evict 1s)
	arguments=(--workload large --concurrency 48 --keys 144 --warmup 10s --duration 30s)
	;;
fio)
	flags=(--fio)
	arguments=(--size=512M --runtime=5 --stonewall
		--name=append --rw=write --bs=32k --fdatasync=1 --fallocate=none
		--name=random --filename=data --rw=randread --bs=4k --direct=1 --ioengine=libaio --iodepth=32
		--name=read --filename=data --rw=read --bs=4M --direct=1
		--name=write --filename=data --rw=write --bs=4M --direct=1)
	;;
*)
	echo "usage: $0 peak-cold|moved|large|fio [FLAG...]" >&2
	exit 2
	;;
esac
shift
make --silent tools
exec bin/harddisks "${flags[@]}" "$@" -- "${arguments[@]}"
