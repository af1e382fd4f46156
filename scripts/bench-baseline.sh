#!/usr/bin/env bash
# Builds the servers and the client package of COMMIT with the load generator of GENERATOR_COMMIT (default HEAD),
# so that an old and a new version are measured by the same method. COMMIT must have the APIs that the generator uses.
#
# Usage, from the repository's root: bench-baseline.sh COMMIT OUTPUT_FILE [GENERATOR_COMMIT]
set -euo pipefail

output_path=$(realpath "$2")
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
git archive "$1" | tar -x -C "$directory"
rm -r "$directory/internal/bench" "$directory"/internal/cli/bench*.go
git archive "${3:-HEAD}" internal/bench 'internal/cli/bench*.go' | tar -x -C "$directory"
CGO_ENABLED=0 go build -C "$directory" -o "$output_path" ./cmd/cpstore
