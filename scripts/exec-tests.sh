#!/usr/bin/env bash
# The -exec wrapper of `make test-race`. -cpu 1 limits a process to one core, so each
# test of the packages that simulate many clusters runs in a process of its own.
#
# Usage: exec-tests.sh TEST_BINARY [FLAG...]
set -euo pipefail

# Runs the command "$@", and prints its output only if it fails.
run_quietly() {
	local output
	if ! output=$("$@" 2>&1); then
		printf 'FAIL: %s\n%s\n' "$*" "$output"
		return 1
	fi
}
export -f run_quietly

case $PWD in
*/test/metadata | */internal/metadata/repair | */internal/gateway)
	"$1" -test.list '^(Test|Fuzz|Example)' |
		xargs --max-procs $((($(nproc) + 1) / 2)) -I '{}' bash -c 'run_quietly "$@"' bash "$@" -test.run '^{}$'
	;;
*)
	exec "$@"
	;;
esac
