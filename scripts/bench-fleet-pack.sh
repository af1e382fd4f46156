#!/usr/bin/env bash
# Writes the archive that every machine of a benchmark needs: the builds, the tools, bench-fleet.sh, the roles,
# and a TLS configuration for each build. The archive holds the cluster's secrets. See docs/internals/benchmarking-a-fleet.md.
#
# Usage: bench-fleet-pack.sh ARCHIVE HOSTS_FILE LAYOUT BUILD_NAME=BINARY...
# HOSTS_FILE has one host a line. LAYOUT divides them in order, as ROLE=COUNT[+SPARE_COUNT],... with the roles
# generator, metadata, storage and gateway. Spare machines replace the hosts in the comma-separated EXCLUDE.
# Each machine uses 7 ports from BASE_PORT (default 7400). SETTINGS adds lines to the inventory's [settings].
set -euo pipefail

if (($# < 4)); then
	echo "usage: $0 ARCHIVE HOSTS_FILE LAYOUT BUILD_NAME=BINARY..." >&2
	exit 2
fi
archive_path=$1
mapfile -t hosts <"$2"
IFS=, read -ra layout <<<"$3"
shift 3
base_port=${BASE_PORT:-7400}
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

exit_with_error() {
	echo "$0: $1" >&2
	exit 2
}

# Prints HOST ROLE for each host.
assign_roles() {
	local group role missing_count candidate_count host offset=0
	for group in "${layout[@]}"; do
		[[ $group =~ ^(generator|metadata|storage|gateway)=([0-9]+)(\+([0-9]+))?$ ]] ||
			exit_with_error "LAYOUT has '$group', expected ROLE=COUNT[+SPARE_COUNT]"
		role=${BASH_REMATCH[1]}
		missing_count=${BASH_REMATCH[2]}
		candidate_count=$((missing_count + ${BASH_REMATCH[4]:-0}))
		for host in "${hosts[@]:offset:candidate_count}"; do
			if [[ ,${EXCLUDE:-}, == *,"$host",* ]]; then
				echo "$host excluded"
			elif ((missing_count == 0)); then
				echo "$host spare"
			else
				echo "$host $role"
				missing_count=$((missing_count - 1))
			fi
		done
		((missing_count == 0)) || exit_with_error "role $role lacks $missing_count hosts"
		offset=$((offset + candidate_count))
	done
	((offset == ${#hosts[@]})) || exit_with_error "LAYOUT covers $offset hosts, but HOSTS_FILE has ${#hosts[@]}"
}

# bench-fleet.sh replaces /DATA_DIRECTORY. The timers are short, so that reclamation runs during a measurement.
print_inventory() {
	local host role listen_host index=0
	printf '%s\n' 'tls = true' '[settings]' 'read_lease = "10s"' 'stage_timeout = "15s"' 'repair_delay = "30s"'
	echo "${SETTINGS:-}"
	while read -r host role; do
		listen_host=0.0.0.0
		[[ $host != 127.* ]] || listen_host=$host
		if [[ $role =~ metadata|storage|gateway ]]; then
			cat <<-END
				[[node]]
				name = "$role-$index"
				machine = "$role-$index"
				role = "$role"
				address = "$host:$base_port"
				listen_address = "$listen_host:$base_port"
				http_address = "$host:$((base_port + 1))"
				data_directory = "/DATA_DIRECTORY/$role-$index"
			END
		fi
		index=$((index + 1))
	done <"$directory/machines"
}

assign_roles >"$directory/machines"
print_inventory >"$directory/inventory.toml"
echo "$base_port" >"$directory/base-port"
cp "$(dirname "$0")"/bench-{fleet,growth}.sh "$directory"
cp "${GROWTH:-bin/growth}" "$directory/growth"
cp "${FLEETRUNS:-bin/fleetruns}" "$directory/fleetruns"
cp "${NETFLOOR:-bin/netfloor}" "$directory/netfloor"
for build in "$@"; do
	[[ $build =~ ^[a-z0-9-]+= ]] || exit_with_error "build is '$build', expected a lower-case BUILD_NAME=BINARY"
	build_directory=$directory/builds/${build%%=*}
	install -D "${build#*=}" "$build_directory/cpstore"
	"$build_directory/cpstore" init "$directory/inventory.toml" "$build_directory/cluster" >/dev/null
done
tar -C "$directory" --use-compress-program 'zstd -10 --long -T0' -cf "$archive_path" .
