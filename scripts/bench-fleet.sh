#!/usr/bin/env bash
# Performs one machine's part of a step of a benchmark. Run the same command on every machine, from the extracted
# archive of bench-fleet-pack.sh. docs/internals/benchmarking-a-fleet.md describes the commands.
#
# Usage: bench-fleet.sh MACHINE_INDEX DATA_DIRECTORY OUTPUT_DIRECTORY COMMAND [ARGUMENT...]
set -euo pipefail

exit_with_usage() {
	cat >&2 <<-END
		usage: $0 MACHINE_INDEX DATA_DIRECTORY OUTPUT_DIRECTORY COMMAND, with one of the commands
		  probe | start BUILD | restart | stop | reset | metrics | profile LABEL SECONDS
		  results | periods LABEL SECOND,SECOND...
		  floor|peak|s3|late-commits|contention|bench|runs LABEL [FLAG...]
		  fill FIRST_RUN RUN_COUNT [FLAG...] | growth RUN_COUNT SERVER_POSITION
		  alternate ROUND_COUNT BUILD,BUILD... peak|s3|late-commits|contention|bench|runs LABEL [FLAG...]
	END
	exit 2
}

(($# >= 4)) || exit_with_usage
fleet_directory=$(dirname "$(realpath "$0")")
machine_index=$1
state_directory=$(realpath -m "$2/fleet")
output_directory=$3
shift 3
mkdir -p "$state_directory" "$output_directory"
mapfile -t machines <"$fleet_directory/machines"
read -r host role <<<"${machines[machine_index]}"
node_name=$role-$machine_index
netfloor=$fleet_directory/netfloor
# The symbolic link selects the build that was started last.
build_directory=$state_directory/build
warmup_seconds=${WARMUP_SECONDS:-25}
floor_rate=${FLOOR_RATE:-0}
((floor_rate == 0)) || MONITOR=1

server_port=$(<"$fleet_directory/base-port")
http_port=$((server_port + 1))
floor_port=$((server_port + 2))
collector_port=$((server_port + 3))
barrier_port=$((server_port + 4))
profile_barrier_port=$((server_port + 5))
monitor_port=$((server_port + 6))

# Prints the hosts whose role matches the pattern $1, at most $2 of each role.
list_hosts() {
	awk -v pattern="^($1)\$" -v limit="${2:-${#machines[@]}}" \
		'$2 ~ pattern && ++counts[$2] <= limit { print $1 }' "$fleet_directory/machines"
}

# Prints the comma-separated addresses with port $2 of the hosts whose role matches $1.
list_addresses() {
	list_hosts "$1" | sed "s/\$/:$2/" | paste -sd,
}

# Prints the index of this machine among the hosts "$@", or nothing.
find_own_index() {
	printf '%s\n' "$@" | awk -v host="$host" '$0 == host { print NR - 1 }'
}

server_roles='metadata|storage|gateway'
mapfile -t generators < <(list_hosts generator)
mapfile -t servers < <(list_hosts "$server_roles")
mapfile -t profiled_servers < <(list_hosts "$server_roles" 2)
generator_index=$(find_own_index "${generators[@]}")
generator_flags=(--json --timeline --warmup "${warmup_seconds}s")
generator_flags+=(--generator-count "${#generators[@]}" --generator-index "$generator_index")

# Waits at port $1 for the remaining arguments, which are hosts, if this machine is one of them.
wait_for_hosts() {
	local index
	index=$(find_own_index "${@:2}")
	if [[ -n $index ]]; then
		"$netfloor" barrier --collector "$2:$1" --count $(($# - 1)) --index "$index"
	fi
}

wait_for_all_machines() {
	wait_for_hosts "$barrier_port" "${generators[@]}" "${servers[@]}"
}

# Runs the arguments after the name $1 in the background, unless they are running. The process holds a lock on its
# PID file, so a stale file never identifies another process.
start_daemon() {
	local pid_path=$state_directory/$1.pid
	(
		flock --nonblock 9 || exit 0
		"${@:2}" </dev/null >>"$output_directory/$1.log" 2>&1 &
		echo $! >"$pid_path"
	) 9>>"$pid_path"
}

stop_daemon() {
	local pid_path=$state_directory/$1.pid
	if ! flock --nonblock "$pid_path" true; then
		kill "$(<"$pid_path")"
		flock --timeout 120 "$pid_path" true
	fi
}

# Prints the response of this machine's server to the path $1. Further arguments go to curl.
request_path() {
	curl --silent --fail --noproxy '*' --cacert "$build_directory/cluster/ca.pem" "${@:2}" "https://$host:$http_port$1"
}

probe_links() {
	local roles="generator|$server_roles|spare" hosts
	[[ $role != excluded ]] || return 0
	mapfile -t hosts < <(list_hosts "$roles")
	"$netfloor" probe --addresses "$(list_addresses "$roles" "$floor_port")" --timeout 90s \
		--index "$(find_own_index "${hosts[@]}")" --collector "${hosts[0]}:$collector_port" 2>&1 |
		tee "$output_directory/probe.log"
}

start_server() {
	[[ $role =~ $server_roles ]] || return 0
	local configuration
	configuration=$(<"$build_directory/cluster/nodes/$node_name.toml")
	install -D -m 600 /dev/stdin "$state_directory/cluster/nodes/$node_name.toml" \
		<<<"${configuration//\/DATA_DIRECTORY/"$state_directory/data"}"
	start_daemon cpstore "$build_directory/cpstore" start "$state_directory/cluster" \
		--machine "$node_name" --log-dir "$output_directory"
}

# Waits for the loads on all machines, then stops the server and deletes its data.
reset_cluster() {
	wait_for_all_machines
	stop_daemon cpstore
	rm -rf "$state_directory/data"
}

# Replaces the cluster with an empty one of build $1, and returns once all its servers are ready.
start_cluster() {
	local selected_directory status=0
	selected_directory=$(realpath -e "$fleet_directory/builds/$1")
	reset_cluster
	ln -sfn "$selected_directory" "$build_directory"
	sync "$state_directory"
	wait_for_all_machines
	start_server
	if [[ $role =~ $server_roles ]] && ! request_path /readyz --retry 120 --retry-delay 1 --retry-all-errors >/dev/null; then
		echo "$node_name is not ready: $(tail -n 1 "$output_directory/$node_name.log")" >&2
		status=1
	fi
	wait_for_all_machines
	return "$status"
}

print_counters() {
	request_path /metrics
	grep -H '' /proc/{stat,net/snmp,net/netstat,diskstats}
}

# Saves this server's CPU profile of $2 seconds under the label $1, with its counters before and after.
save_profile() {
	[[ $role =~ $server_roles ]] || return 0
	local prefix=$output_directory/$1-$node_name credentials
	credentials=$(awk -F "[\"']" '/^(access|secret)_key/ { print $2 }' "$build_directory/cluster/client.toml" | paste -sd:)
	print_counters | gzip >"$prefix.before.gz"
	request_path "/debug/pprof/profile?seconds=$2" --show-error --user "$credentials" >"$prefix.pprof"
	print_counters | gzip >"$prefix.after.gz"
}

# Profiles two servers of each role once the warmup of the load with label $1 has ended.
profile_measurement() {
	if [[ -n $(find_own_index "${profiled_servers[@]}") ]]; then
		wait_for_hosts "$profile_barrier_port" "${generators[0]}" "${profiled_servers[@]}"
		sleep "$warmup_seconds"
		save_profile "$1" "$PROFILE_SECONDS"
	fi
}

start_floor_server() {
	[[ $role =~ metadata|storage ]] || return 0
	local metadata_hosts index
	mapfile -t metadata_hosts < <(list_hosts metadata)
	index=$(find_own_index "${metadata_hosts[@]}")
	start_daemon netfloor "$netfloor" serve --listen "$host:$floor_port" \
		--peer "${metadata_hosts[(${index:-0} + 1) % ${#metadata_hosts[@]}]}:$floor_port"
}

generate_floor() {
	"$netfloor" generate "${generator_flags[@]}" --collector "${generators[0]}:$collector_port" \
		--metadata "$(list_addresses metadata "$floor_port")" --storage "$(list_addresses storage "$floor_port")" "$@"
}

# Prints the value of --duration among the flags "$@".
find_duration() {
	[[ " $* " =~ \ --duration[=\ ]([^ ]+) ]] && echo "${BASH_REMATCH[1]}" || echo 30s
}

# Records all machines during the measurement with the label $1 and the duration $2, beside a floor of $3 ops/s.
# The first generator calls it when its warmup begins, and the other machines wait for that.
monitor_machines() {
	local prefix=$output_directory/$1 hosts=("${generators[@]}" "${servers[@]}")
	if [[ $role == generator ]] && (($3 > 0)); then
		generate_floor --rate "$3" --clients "${#generators[@]}" --duration "$2" >"$prefix-floor.jsonl" &
	fi
	"$netfloor" monitor --collector "${hosts[0]}:$monitor_port" --count "${#hosts[@]}" \
		--index "$(find_own_index "${hosts[@]}")" --host "$host" --role "$role" \
		--warmup "${warmup_seconds}s" --duration "$2" >"$prefix.machines"
	wait
}

# Copies the messages of a generator with timestamps. When the warmup begins, it releases the profiled servers and
# passes its arguments to monitor_machines.
log_phases() {
	local line has_profiles=${PROFILE_SECONDS:-} has_monitor=${MONITOR:-}
	[[ $generator_index == 0 ]] || has_monitor=
	while read -r line; do
		printf '%(%T)T %s\n' -1 "$line"
		if [[ $line == measuring && -n $has_monitor ]]; then
			monitor_machines "$@" </dev/null 2>&1 &
			has_monitor=
		fi
		if [[ $line == measuring && -n $has_profiles ]]; then
			wait_for_hosts "$profile_barrier_port" "${generators[0]}" "${profiled_servers[@]}"
			has_profiles=
		fi
	done
	# The other machines wait for the monitor, even if the load has failed before its warmup.
	[[ -z $has_monitor ]] || monitor_machines "$1" 1s "$3"
	wait
}

# Prints one line for the result in the file $1.
print_result() {
	tail -n 1 "$1" | jq --raw-output --arg name "$(basename "$1" .jsonl)" '
		"\($name): \(.ops_per_second | round) ops/s, p50/p99 ms: put \(.put_p50_ms)/\(.put_p99_ms)," +
		" get \(.get_p50_ms)/\(.get_p99_ms); median generator p99: put \(.median_generator.put_p99_ms)," +
		" get \(.median_generator.get_p99_ms); worst: put \(.worst_generator.put_p99_ms)," +
		" get \(.worst_generator.get_p99_ms) (index \(.worst_generator_index));" +
		" \(.refusal_count) refusals, \(.error_count) errors, \(.violation_count) violations"'
}

# Prints one line for the result of netfloor monitor in the file $1.
print_usage() {
	jq --slurp --raw-output '
		def mean: add / length;
		def describe(values): map(values | mean | round) | sort | "\(.[length / 2 | floor])/\(.[-1])";
		group_by(.role) | map("\(.[0].role) \(describe(.busy_percent)), \(describe(.steal_percent))," +
			" \(describe(.stall_ms))") | select(length > 0) |
		"  median/worst machine, busy %, steal %, stalled ms/s: \(join("; "))"' "$1"
}

# Prints one line for each period of the timeline in the file $1. The comma-separated seconds $2 divide the periods.
print_periods() {
	jq --slurp --raw-output --argjson bounds "[$2]" '
		def median(values): map(values) | sort | .[length / 2 | floor];
		def describe: "p99 put \(median(.put_p99_ms)), get \(median(.get_p99_ms)), max \(map(.max_ms) | max)";
		.[:-1] as $seconds | ([0] + $bounds + [$seconds | length]) as $edges |
		range($edges | length - 1) | $seconds[$edges[.]:$edges[. + 1]] | select(length > 0) |
		"seconds \(.[0].second)-\(.[-1].second): \(describe); median generator: \(map(.median_generator) | describe);" +
		" \(map(.refused_count) | add) refused, \(map(.failed_count) | add) failed"' "$1"
}

# Prints the results of the load whose files begin with $1.
print_results() {
	print_result "$1.jsonl"
	[[ ! -s $1-floor.jsonl ]] || print_result "$1-floor.jsonl" | sed 's/^/  /'
	[[ ! -s $1.machines ]] || print_usage "$1.machines"
}

# Runs the generator command after the label $1 and the rate $2 of the floor beside it.
# The first generator saves and prints the merged result.
run_generator() {
	local prefix=$output_directory/$1 status=0 monitor_arguments=("$1" "$(find_duration "${@:3}")" "$2")
	if [[ $role =~ generator|$server_roles && $generator_index != 0 && -n ${MONITOR:-} ]]; then
		monitor_machines "${monitor_arguments[@]}" &
	fi
	if [[ $role == generator ]]; then
		"${@:3}" 2>&1 >"$prefix.jsonl" | log_phases "${monitor_arguments[@]}" >"$prefix.log" || status=$?
	fi
	wait
	[[ $role == generator ]] || return 0
	print_results "$prefix" | tee -a "$output_directory/results.txt"
	((status == 0)) || tail -n 3 "$prefix.log" | tee -a "$output_directory/results.txt" >&2
	return "$status"
}

measure_floor() {
	local status=0
	start_floor_server
	wait_for_all_machines
	PROFILE_SECONDS='' run_generator "$1" 0 generate_floor "${@:2}" || status=$?
	wait_for_all_machines
	stop_daemon netfloor
	return "$status"
}

# Runs cpstore bench in a bucket named after the label $1, with the remaining arguments.
run_bench() {
	local flags=("${generator_flags[@]}" --config "$build_directory/cluster/client.toml") status=0
	flags+=(--bucket "bench-$1" --keep --clock-uncertainty 100ms)
	if ((floor_rate > 0)); then
		start_floor_server
		wait_for_all_machines
	fi
	if [[ -n ${PROFILE_SECONDS:-} ]]; then
		flags+=(--cpu-profile "$output_directory/$1-$node_name.pprof")
		profile_measurement "$1" &
	fi
	run_generator "$1" "$floor_rate" "$build_directory/cpstore" bench "${flags[@]}" "${@:2}" || status=$?
	if [[ $role == metadata && -n ${MONITOR:-} ]]; then
		request_path /metrics | gzip >"$output_directory/$1-$node_name.metrics.gz" || true # The server may be down.
	fi
	if ((floor_rate > 0)); then
		wait_for_all_machines
		stop_daemon netfloor
	fi
	return "$status"
}

# Runs fleetruns in a bucket named after the label $1, with the remaining arguments.
measure_runs() {
	local hosts=("${generators[@]}" "${servers[@]}") flags=()
	[[ $role =~ generator|$server_roles ]] || return 0
	if [[ $role != generator ]]; then
		flags=(--metrics-command "$(printf '%q ' "$0" "$machine_index" "$state_directory/.." "$output_directory" metrics)")
	fi
	"$fleet_directory/fleetruns" --collector "${hosts[0]}:$collector_port" --count "${#hosts[@]}" \
		--index "$(find_own_index "${hosts[@]}")" --generator-count "${#generators[@]}" --host "$host" --role "$role" \
		--cpstore "$build_directory/cpstore" --config "$build_directory/cluster/client.toml" --bucket "runs-$1" \
		--records "$output_directory/$1.records.gz" "${flags[@]}" "${@:2}" 2>&1 | tee -a "$output_directory/results.txt"
}

# Runs the command $3 with the label $4 on a new cluster of each build in the list $2, in $1 rounds.
# The name floor in that list measures the network floor with the same flags.
alternate_builds() {
	local round build status=0
	for ((round = 1; round <= $1; round++)); do
		for build in ${2//,/ }; do
			if [[ $build == floor ]]; then
				reset_cluster
				measure_floor "$4-floor-$round" "${@:5}" || status=$?
			else
				start_cluster "$build"
				run_command "$3" "$4-$build-$round" "${@:5}" || status=$?
			fi
		done
	done
	return "$status"
}

# shellcheck source=scripts/bench-growth.sh
source "$fleet_directory/bench-growth.sh"

run_command() {
	case $1 in
	probe) probe_links ;;
	start) start_cluster "$2" ;;
	stop) stop_daemon cpstore ;;
	restart)
		stop_daemon cpstore
		start_server
		;;
	reset) reset_cluster ;;
	floor) measure_floor "${@:2}" ;;
	bench) run_bench "${@:2}" ;;
	peak) run_bench "$2" --workload peak --key-per-client "${@:3}" ;;
	s3)
		local endpoints
		endpoints=$(list_addresses gateway "$server_port")
		run_command peak "$2" --s3-endpoints "${endpoints:?the layout has no gateway}" "${@:3}"
		;;
	# The delays lie before, at and after stage_timeout.
	late-commits) run_command peak "$2" --late-commit-delays 10s,15s,30s "${@:3}" ;;
	contention) run_bench "$2" --workload contention --key-per-client "${@:3}" ;;
	runs) measure_runs "${@:2}" ;;
	metrics) request_path /metrics ;;
	alternate) alternate_builds "${@:2}" ;;
	fill) fill_cluster "${@:2}" ;;
	growth) measure_growth "$2" "$3" ;;
	profile) save_profile "$2" "$3" ;;
	results) [[ $generator_index != 0 ]] || cat "$output_directory/results.txt" ;;
	periods) [[ $generator_index != 0 ]] || print_periods "$output_directory/$2.jsonl" "$3" ;;
	*) exit_with_usage ;;
	esac
}

run_command "$@"
