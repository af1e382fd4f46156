# The commands of bench-fleet.sh that measure a cluster by its number of objects. That script sources this file.
# shellcheck shell=bash disable=SC2154

growth_command=("$fleet_directory/growth" --config "$build_directory/cluster/client.toml")
client_command=("$build_directory/cpstore" --config "$build_directory/cluster/client.toml")

# Stores the runs from $1 up to $2, of 100,000 objects each. Further arguments go to the tool.
fill_cluster() {
	[[ $role == generator ]] || return 0
	"${growth_command[@]}" fill --first-run "$1" --runs "$2" --generator-count "${#generators[@]}" \
		--generator-index "$generator_index" "${@:3}"
}

# Runs the command after the description $1, and prints its duration.
print_duration() {
	local start_microseconds=${EPOCHREALTIME/./}
	"${@:2}" >/dev/null
	echo "$1: $(((${EPOCHREALTIME/./} - start_microseconds) / 1000)) ms"
}

# Prints the sum of the metric $1 over the metadata servers.
sum_metadata_metric() {
	curl --silent --fail --parallel --parallel-immediate --no-progress-meter --noproxy '*' \
		--cacert "$build_directory/cluster/ca.pem" "https://{$(list_addresses metadata "$http_port")}/metrics" |
		awk -v name="$1" '$1 == name { sum += $2 } END { printf "%.0f\n", sum }'
}

print_audit_counters() {
	echo "$1: $(sum_metadata_metric cpstore_metadata_repair_checked_fragments_total) fragments checked," \
		"$(sum_metadata_metric cpstore_metadata_repair_scanned_stripes_total) stripes scanned," \
		"$(sum_metadata_metric cpstore_raft_elections_won_total) elections"
}

print_resource_use() {
	local resident_mib
	resident_mib=$(request_path /metrics | awk '$1 == "process_resident_memory_bytes" { printf "%.0f", $2 / 2^20 }')
	echo "$node_name: $resident_mib MiB resident, $(du -sm "$state_directory/data" | cut -f 1) MiB on disk"
}

start_and_wait_until_ready() {
	local deadline=$((SECONDS + 600))
	start_server
	until request_path /readyz; do
		((SECONDS < deadline))
		sleep 0.02
	done
}

wait_until_healthy() {
	"${client_command[@]}" status --wait 10m >/dev/null
}

start_and_wait_until_healthy() {
	start_and_wait_until_ready
	wait_until_healthy
}

# Waits until the metadata servers have rebuilt more than $1 fragments.
wait_for_rebuild() {
	local deadline=$((SECONDS + 600))
	while (($(count_rebuilt_fragments) <= $1)); do
		((SECONDS < deadline))
	done
}

count_rebuilt_fragments() {
	sum_metadata_metric 'cpstore_metadata_repair_fragments_total{purpose="repair"}'
}

# Shortens repair_delay until the stopped storage server is lost.
measure_first_rebuild() {
	local rebuilt_count
	rebuilt_count=$(count_rebuilt_fragments)
	"${client_command[@]}" settings --repair-delay 10s >/dev/null
	timeout 600 "${growth_command[@]}" wait-for-loss
	print_duration "first rebuild" wait_for_rebuild "$rebuilt_count"
	"${client_command[@]}" settings --repair-delay 10m >/dev/null
}

# Runs the remaining arguments on the host $1, while the other hosts of measure_growth wait.
run_on_host() {
	if [[ $host == "$1" ]]; then
		"${@:2}"
	fi
	wait_for_hosts "$barrier_port" "${generators[0]}" "$metadata_host" "$storage_host"
}

measure_restart() {
	stop_daemon cpstore
	print_duration "$role restart" start_and_wait_until_ready
}

measure_catch_up() {
	stop_daemon cpstore
	rm -rf "${state_directory:?}/data/$node_name"/*
	print_duration "catch-up from an empty directory" start_and_wait_until_healthy
}

# Measures a cluster that has $1 runs. $2 is the position, from 1, of the metadata and storage server to restart.
measure_growth() {
	local metadata_host storage_host
	metadata_host=$(list_hosts metadata | sed -n "$2p")
	storage_host=$(list_hosts storage | sed -n "$2p")
	run_on_host "${generators[0]}" "${growth_command[@]}" read --runs "$1"
	run_on_host "$metadata_host" print_resource_use
	run_on_host "$storage_host" print_resource_use
	run_on_host "${generators[0]}" print_audit_counters "before the leader changes"
	run_on_host "$metadata_host" measure_restart
	run_on_host "$metadata_host" measure_catch_up
	run_on_host "${generators[0]}" print_audit_counters "after the leader changes"
	run_on_host "$storage_host" measure_restart
	run_on_host "$storage_host" stop_daemon cpstore
	run_on_host "${generators[0]}" measure_first_rebuild
	run_on_host "$storage_host" print_duration "return of the lost server" start_and_wait_until_healthy
}
