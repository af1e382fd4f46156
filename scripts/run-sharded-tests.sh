#!/usr/bin/env bash
# Builds each package's test binary once, and runs every test in a process of its own, from one queue.
# `make test-race` needs this to use more than one core per package, because it passes -cpu 1.
#
# Usage: run-sharded-tests.sh GO_TEST_ARGUMENT...
#   TEST_JOBS    the number of concurrent processes; the number of cores by default
#   TEST_ONLY    an extended regular expression; only the tests whose whole name matches it run
#   TEST_SKIP    likewise; those tests do not run
#   TEST_TIMES   a file that receives a line per test: wall, user and system seconds, package, name
set -euo pipefail

# The tests of these packages take longest, so they start first, in this order.
slow_packages=(test/faults test/metadata internal/metadata/repair internal/mirror internal/gateway internal/storage/segment
	internal/expiry internal/metadata/multiraft client)

# Appends the tests of a package to the queue. `go test` calls it with the test binary and its flags.
enqueue_package() {
	local package=${PWD#"$MODULE_DIRECTORY"/} binary=$1 rank=0 slow_package
	shift
	for slow_package in "${slow_packages[@]}"; do
		[[ $package == "$slow_package" ]] && break
		rank=$((rank + 1))
	done
	mkdir -p "$QUEUE_DIRECTORY/$package"
	cp "$binary" "$QUEUE_DIRECTORY/$package/binary"
	printf '%s\n' "$@" >"$QUEUE_DIRECTORY/$package/flags"
	"$binary" "$@" -test.list "^(${TEST_ONLY:-.*})\$" |
		sed -En -e "/^(${TEST_SKIP-})\$/d" -e "s,^(Test|Fuzz|Example)\w*$,$rank $package &,p" >"$QUEUE_DIRECTORY/$package/tests"
}

# Runs one test, records its result, and prints its output only if it fails.
run_test() {
	local package=$1 name=$2 flags result=passed TIMEFORMAT="%1R %1U %1S $1 $2"
	local directory=$QUEUE_DIRECTORY/$package
	mapfile -t flags <"$directory/flags"
	cd "$MODULE_DIRECTORY/$package"
	{ time "$directory/binary" "${flags[@]}" -test.run "^$name\$" >"$directory/$name.log" 2>&1; } 2>>"$TEST_TIMES" ||
		result=failed
	if [[ $result == failed ]]; then
		printf 'FAIL %s %s\n%s\n' "$package" "$name" "$(<"$directory/$name.log")"
	fi
	echo "$result $package $name" >>"$QUEUE_DIRECTORY/results"
}

case ${1-} in
--enqueue)
	enqueue_package "${@:2}"
	exit
	;;
--run)
	run_test "$3" "$4"
	exit
	;;
esac

script=$(realpath "$0")
MODULE_DIRECTORY=$(dirname "$(go env GOMOD)")
QUEUE_DIRECTORY=$(mktemp --directory)
trap 'rm -rf "$QUEUE_DIRECTORY"' EXIT
TEST_TIMES=$(realpath "${TEST_TIMES:-$QUEUE_DIRECTORY/times}")
export MODULE_DIRECTORY QUEUE_DIRECTORY TEST_TIMES

# The "ok" lines of this step mean only that a package's tests are queued.
go test -count 1 -exec "'$script' --enqueue" "$@" | sed -E '/^(ok|\?) /d'
find "$QUEUE_DIRECTORY" -name tests -type f -exec cat {} + | sort --stable --numeric-sort >"$QUEUE_DIRECTORY/queue"
xargs --no-run-if-empty --max-procs "${TEST_JOBS:-$(nproc)}" --max-lines=1 "$script" --run <"$QUEUE_DIRECTORY/queue"

echo "The slowest tests, with their wall, user and system seconds:"
sort --numeric-sort --reverse "$TEST_TIMES" | sed -n 1,5p
test_count=$(wc -l <"$QUEUE_DIRECTORY/queue")
passed_count=$(grep -c '^passed ' "$QUEUE_DIRECTORY/results" || true)
sed -n 's/^failed /FAIL /p' "$QUEUE_DIRECTORY/results"
echo "$passed_count passed, $((test_count - passed_count)) failed"
((test_count > 0 && passed_count == test_count))
