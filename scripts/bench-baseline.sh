#!/usr/bin/env bash
# Builds the servers and the client package of COMMIT with the working tree's load generator,
# so that an old and a new version are measured by the same method.
#
# Usage, from the repository's root: bench-baseline.sh COMMIT OUTPUT_FILE
set -euo pipefail

output_path=$(realpath "$2")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
git archive "$1" | tar -x -C "$directory"
rm -r "$directory/internal/bench"
cp -r --parents internal/bench internal/cli/bench.go "$directory"
if [[ ! -d $directory/internal/admission ]]; then
	# Such a client refuses no operation, so the generator's final reads need no exemption.
	sed -i '/admission/d' "$directory/internal/bench/keys.go"
fi
CGO_ENABLED=0 go build -C "$directory" -o "$output_path" ./cmd/cpstore
