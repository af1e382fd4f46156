#!/usr/bin/env bash
# Runs a cluster and two small loads of run_machine.py on one machine, with loopback addresses as hosts.
# Use a private network and mount namespace.
# Usage: rehearse.sh PROGRAMS_DIRECTORY WORK_DIRECTORY      PROGRAMS_DIRECTORY holds cpstore and netfloor.
set -uo pipefail
script_directory=$(dirname "$(realpath "$0")")
programs_directory=$(realpath "$1")
work_directory=$(realpath -m "$2")
client_hosts=127.0.1.1,127.0.1.2
metadata_hosts=127.0.2.1,127.0.2.2,127.0.2.3
storage_hosts=$(seq -s, -f 127.0.3.%g 1 14)

run_step() {
	local host pids=()
	for host in ${client_hosts//,/ } ${metadata_hosts//,/ } ${storage_hosts//,/ }; do
		python3 "$script_directory/run_machine.py" --host "$host" --programs-directory "$programs_directory" \
			--configuration-directory "$work_directory/configuration" \
			--output-directory "$work_directory/results/$host" \
			--{data,state,scratch}"-directory=$work_directory/$host" "$@" &
		pids+=($!)
	done
	wait "${pids[@]}"
}

trap 'kill $(cat "$work_directory"/127.*/{daemon_pids,watch-*.pid}) 2>/dev/null; sleep 3' EXIT
python3 "$script_directory/create_inventory.py" --binary "$programs_directory/cpstore" \
	--directory "$work_directory/configuration" --servers-per-machine 2 \
	--client-hosts "$client_hosts" --metadata-hosts "$metadata_hosts" --storage-hosts "$storage_hosts"
run_step start
run_step prepare --keys-per-kind 2
run_step watch all --bucket-watchers 2 --prefix-watchers 4 --skip-existing &
run_step load first --publishers 4 --mix small=2,medium=1,reads=1 --until-every 4 --mount-every 4 --profile-seconds 3
run_step load second --publishers 4 --mix small=1 --rounds 2 --round-seconds 3 --remove-labels first --lead-seconds 1
run_step audit audit
python3 "$script_directory/summarize.py" "$work_directory/results" "$work_directory/configuration/layout.json" \
	first second audit watch-all:first
