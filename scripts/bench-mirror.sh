#!/usr/bin/env bash
# Times `cpstore mirror` between two local clusters across an emulated link, beside plain TCP.
# See docs/reference/run-performance.md#mirror.
# It needs root, /dev/net/tun, and `make build tools`. All processes run in a new network namespace.
#
# Usage: bench-mirror.sh DIRECTORY [MODE:FILE_COUNT:FILE_BYTES]...
# MODE says which site is behind the link: pull (the source), push (the target), s3 (the target's gateway) or local.
set -euo pipefail
if [ -z "${IS_IN_NAMESPACE:-}" ]; then
	IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
binaries=${BINARIES:-$(dirname "$0")/../bin}
link_bytes_per_second=${LINK_BYTES_PER_SECOND:-125000000}
directory=$(mktemp -d "$1/bench-mirror.XXXXXX")
shift
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT
cp "$binaries/cpstore" "$binaries/wanlink" "$directory"
cd "$directory"

# Only the connections of this user to the remote ports, and their replies, cross the link.
remote_user=65534
ip link set lo up
./wanlink link wan "${ONE_WAY_DELAY:-25ms}" "$link_bytes_per_second" &
until ip link set wan mtu 9000 txqueuelen 10000 up 2>/dev/null; do sleep 0.1; done
sysctl -qw net.ipv4.conf.{all,wan}.{route_localnet=1,accept_local=1,rp_filter=0}
ip route add 127.0.0.0/8 dev wan src 127.0.0.2 table 100
ip rule add pref 100 lookup local
ip rule del pref 0
ip rule add pref 10 iif lo to 127.0.0.2 lookup 100
ip rule add pref 11 iif lo from 127.0.0.2 lookup 100

# Prints the bytes that have entered the link, and the CPU time of the target cluster in ticks of 10 ms.
read_counters() {
	ip -json -stats link show wan | jq --join-output '.[0].stats64.tx.bytes, " "'
	pgrep --parent "$target_id" | sed 's,.*,/proc/&/stat,' | xargs cat | awk '{ sum += $14 + $15 } END { print sum }'
}

# time_command LABEL BYTE_COUNT REMOTE_PORTS COMMAND...
time_command() {
	ip rule add pref 12 iif lo uidrange $remote_user-$remote_user dport "$3" lookup 100
	counters=$(read_counters)
	setpriv --reuid $remote_user /usr/bin/time -f '%e %M %U %S' "${@:4}" >command.log 2>&1 || { cat command.log; exit 1; }
	ip rule del pref 12
	echo "$(tail -n 1 command.log) $counters $(read_counters)" | awk -v label="$1" -v bytes="$2" '{
		printf "%-24s %6.2f s %6.1f MB/s %5d MB resident %5.1f CPU s, target %5.1f CPU s, link %3d%% of the content\n",
			label, $1, bytes / $1 / 1e6, $2 / 1e3, $3 + $4, ($8 - $6) / 100, ($7 - $5) / bytes * 100 }'
}

./cpstore dev --dir source --base-port 7400 --tls >source.log 2>&1 &
# The short lease returns the space of each copy.
./cpstore dev --dir target --base-port 8400 --tls --read-lease 10s >target.log 2>&1 &
target_id=$!
until grep -qs ^ready source.log && grep -qs ^ready target.log; do sleep 0.2; done
jq -r --rawfile ca target/ca.pem \
	'"[s3]\nendpoint = \"https://\(.s3_endpoints[0])\"\naccess_key = \(.access_key | tojson)
secret_key = \(.secret_key | tojson)\nca_certificate = \($ca | tojson)"' target/cluster.json >s3.toml
cp source/client.toml source.toml
cp target/client.toml target.toml
chmod a+rx . ./*.toml
export CPSTORE_CONFIG=source.toml
./cpstore bucket create runs >/dev/null

tcp_bytes=${TCP_BYTES:-1000000000}
for connection_count in ${TCP_CONNECTION_COUNTS-1 8}; do
	address=127.0.0.1:$((9000 + connection_count))
	./wanlink serve $address $((tcp_bytes / connection_count)) &
	sleep 0.2
	time_command "tcp:$connection_count" "$tcp_bytes" 9000-9999 ./wanlink fetch $address "$connection_count"
done

for row in "$@"; do
	IFS=: read -r mode file_count file_bytes <<<"$row"
	prefix=runs/$file_count-$file_bytes
	if ! ./cpstore stat "$prefix/manifest.json" >/dev/null 2>&1; then
		mkdir files
		head -c $((file_count * file_bytes)) /dev/urandom | split --bytes "$file_bytes" --suffix-length 6 - files/
		time_command "publish:$file_count:$file_bytes" $((file_count * file_bytes)) 1 ./cpstore publish files "$prefix"
		rm -r files
	fi
	case $mode in
	pull) ports=7400-7499 target=target.toml ;;
	push) ports=8400-8499 target=target.toml ;;
	s3) ports=8400-8499 target=s3.toml ;;
	local) ports=1 target=target.toml ;;
	esac
	time_command "$row" $((file_count * file_bytes)) "$ports" ./cpstore mirror "$prefix" --target-config "$target"
	./cpstore verify "$prefix" --config target.toml >/dev/null
	./cpstore rm "$prefix" --recursive --config target.toml >/dev/null
done
