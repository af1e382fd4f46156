#!/usr/bin/env bash
# Starts a local cluster under PARENT_DIR, runs `cpstore bench` through its gateway, and prints the gateway's own CPU
# time per GetObject or PutObject. It samples the middle of the measurement, which lasts SAMPLE_SECONDS (default 30).
#
# Usage: bench-gateway-cpu.sh PARENT_DIR --workload NAME [FLAG...]
# CPSTORE is the servers' binary, and GENERATOR that of the load. SCHEME is https (default) or http.
set -euo pipefail

cpstore=${CPSTORE:-bin/cpstore}
scheme=${SCHEME:-https}
base_port=${BASE_PORT:-7400}
sample_seconds=${SAMPLE_SECONDS:-30}
warmup_seconds=6
directory=$(mktemp -d -p "$1")
shift
dev_flags=(--dir "$directory" --base-port "$base_port" --stage-timeout 5s --read-lease 3s)
if [[ $scheme == https ]]; then
	dev_flags+=(--tls)
fi
mkfifo "$directory/ready" "$directory/phases"
"$cpstore" dev "${dev_flags[@]}" >"$directory/ready" &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -rf "$directory"' EXIT
read -r _ <"$directory/ready"

get_setting() { sed -n "s/^$1 = '\(.*\)'$/\1/p" "$directory/$2"; }

# Prints the CPU seconds and the request count.
sample_counters() {
	curl --silent --show-error --fail --cacert "$directory/ca.pem" \
		--user "$(get_setting access_key client.toml):$(get_setting secret_key client.toml)" \
		"$scheme://$(get_setting http_address nodes/gateway-1.toml)/metrics" |
		awk '/^process_cpu_seconds_total/ { seconds = $2 }
			/^cpstore_gateway_requests_total.*"(Get|Put)Object"/ { count += $2 }
			END { print seconds, count }'
}

"${GENERATOR:-$cpstore}" bench --config "$directory/client.toml" --s3-endpoints "127.0.0.1:$((base_port + 3))" --keep \
	--warmup "${warmup_seconds}s" --duration "$((sample_seconds + 1))s" "$@" >"$directory/result" 2>"$directory/phases" &
generator_pid=$!
exec 3<"$directory/phases"
while read -r phase <&3 && [[ $phase != measuring ]]; do :; done
sleep "$warmup_seconds"
first_sample=$(sample_counters)
sleep "$sample_seconds"
last_sample=$(sample_counters)
cat <&3 >/dev/null
wait "$generator_pid"
cat "$directory/result"
awk '{ printf "gateway: %.0f µs per operation\n", 1e6 * ($3 - $1) / ($4 - $2) }' <<<"$first_sample $last_sample"
