GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

.PHONY: test-packages test-tools build-race install-clients tools test-known test-devices test-upgrade test-model test-release test-wine compare demo dist build test test-race test-clients soak latency faults mutants lint lint-mainjob generate

# On Linux, a program without cgo needs this flag to detect a closed standard stream. See internal/base/entrypoint.
ENTRY_FLAG := -E=github.com/curlew-genomics/cpstore/internal/base/entrypoint.enterProgram
HOST_ENTRY_FLAG = $(if $(filter linux-amd64 linux-arm64,$(shell go env GOOS)-$(shell go env GOARCH)),$(ENTRY_FLAG))

build:
	CGO_ENABLED=0 go build -ldflags='$(HOST_ENTRY_FLAG)' -o bin/cpstore ./cmd/cpstore

tools:
	CGO_ENABLED=0 go build -C tools -o ../bin/ ./...

demo: build
	scripts/demo.sh bin/cpstore

# The macOS and Windows programs have the client and administration commands, and no servers.
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64

dist:
	for platform in $(PLATFORMS); do \
		directory=cpstore-$$platform; \
		case $$platform in linux-*) entry_flag=$(ENTRY_FLAG);; *) entry_flag=;; esac; \
		rm -rf dist/$$directory && \
		CGO_ENABLED=0 GOOS=$${platform%-*} GOARCH=$${platform#*-} go build -buildvcs=auto -trimpath -ldflags="-s $$entry_flag" -o dist/$$directory/ ./cmd/cpstore && \
		cp -r README.md CHANGELOG.md LICENSE deploy docs dist/$$directory && \
		tar -C dist --owner=0 --group=0 -czf dist/$$directory.tar.gz $$directory || exit 1; \
	done

# go test starts the packages in this order, so the slowest ones come first.
TEST_PACKAGES ?= ./test/... ./...

test: test-packages test-tools

test-packages:
	go test -tags assertions -timeout 45m $(TEST_PACKAGES)

test-tools:
	go test -C tools -tags assertions ./...

RACE_PACKAGES ?= ./...
RACE_FLAGS := -race -tags assertions -modfile bin/race/go.mod
PEBBLE := github.com/cockroachdb/pebble/v2

# Under the race detector, Pebble formats a stack trace whenever it opens a table, which takes half of a simulation's time.
# This copy omits that. It keeps every check, and still reports a leaked iterator.
bin/race/go.mod: go.mod go.sum
	rm -rf $(@D) && mkdir -p $(@D)
	go mod download $(PEBBLE)
	cp -r --no-preserve=mode "$$(go list -m -f '{{.Dir}}' $(PEBBLE))" $(@D)/pebble
	sed -i 's/stack := debug.Stack()/stack, _ := []byte(nil), debug.Stack/' $(@D)/pebble/file_cache.go
	cp go.sum $(@D)
	go mod edit -print -replace $(PEBBLE)=./$(@D)/pebble >$@

build-race: bin/race/go.mod
	go list -export -deps -test $(RACE_FLAGS) ./... >/dev/null

# -cpu 1 avoids a ThreadSanitizer abort inside testing/synctest (golang/go#78156).
# Each test has its own process, which by default would sleep for 1 s at its exit. `make test` and `make lint` run go vet.
test-race: bin/race/go.mod
	GORACE=atexit_sleep_ms=50 scripts/run-sharded-tests.sh $(RACE_FLAGS) -vet=off -short -cpu 1 -timeout 75m $(RACE_PACKAGES)

# Checks the Promela models of the protocols. Requires spin and gcc.
test-model:
	go test -tags model -count 1 -timeout 45m -parallel $$(($$(nproc) / 4 + 1)) ./test/model

# Installs real S3 clients, with micromamba into .tools/ and with apt-get.
install-clients:
	test/clients/install.sh .tools

# Checks the load driver of the main job, with the linters that install-clients provides.
lint-mainjob: install-clients
	.tools/boto3/bin/ruff check --no-cache tools/mainjob
	.tools/boto3/bin/ruff format --check --no-cache tools/mainjob
	.tools/boto3/bin/mypy --strict --cache-dir .tools/mypy-cache tools/mainjob

# Runs those clients against a local cluster.
test-clients: install-clients lint-mainjob
	.tools/boto3/bin/ruff check --no-cache test/clients
	.tools/boto3/bin/ruff format --check --no-cache test/clients
	.tools/boto3/bin/mypy --strict --ignore-missing-imports --cache-dir .tools/mypy-cache test/clients
	.tools/js/node_modules/.bin/tsc --project test/clients
	go test -tags clients -count 1 -timeout 20m ./test/clients
	go test -tags clients -count 1 -run Pipeline ./test/mount

# Measures cpstore beside MinIO and SeaweedFS; see docs/internals/comparison.md. COMPARE_FLAGS=--help lists the flags.
compare: build tools .tools/peers
	bin/compare $(COMPARE_FLAGS)

.tools/peers:
	micromamba create --yes --quiet --prefix $(CURDIR)/$@ --override-channels --channel conda-forge \
		minio-server=2025.01.20.14.49.07 seaweedfs=4.18 s5cmd=2.3.0

# Takes 21 minutes and 21 GB in TMPDIR. journal/tail-latency.md describes this target and the next.
soak: build tools
	bin/soak

# Takes about 45 minutes. BENCH selects benchmarks, as in BENCH=Target; bin/latency --help lists them.
latency: build tools
	bin/latency '$(BENCH)'

# Runs the fault harness on real processes and in simulated time. docs/internals/fault-harness.md lists its variables.
faults:
	test/faults/volume.sh

# Removes each safety mechanism in turn, and requires that the fault harness reports a violation.
mutants:
	go test -count 1 -timeout 3h -parallel $$(($$(nproc) / 2 + 1)) -v ./test/faults/mutants -mutants

# Runs the archives and `go install` outside the checkout. Requires git, systemd-analyze and bash-completion.
test-release: dist
	go test -tags release -count 1 -timeout 20m ./test/release

# Runs the Windows client. Requires wine, wine64 and binutils-mingw-w64-x86-64.
test-wine: dist
	go test -tags release,wine -count 1 -run Windows ./test/release

# Upgrades a loaded cluster from the last release, which it builds from the git history.
test-upgrade:
	GOFLAGS="$$GOFLAGS -tags=upgrade,assertions" go test -count 1 -timeout 20m -v -run Upgrade ./test/operations

# Freezes, fills, fails and swaps ext4 and XFS loop devices under a loaded cluster. Requires root and xfsprogs.
test-devices:
	GOFLAGS="$$GOFLAGS -tags=devices,assertions" go test -count 1 -timeout 20m -v -run Device ./test/operations

# Shows each open bug, and fails if one no longer shows. Requires root, and the packages that .ci/run installs.
test-known: install-clients
	.tools/boto3/bin/ruff check --no-cache test/known/testdata
	for directory in test/known/testdata/*/; do \
		MYPYPATH=test/known/testdata/processes .tools/boto3/bin/mypy --ignore-missing-imports --cache-dir .tools/mypy-cache $$directory || exit 1; \
	done
	go test -tags known -count 1 -timeout 60m -parallel $$(($$(nproc) / 3 + 1)) -v ./test/known
	go test -tags known,assertions -count 1 -v -run '^TestKnownIssue' ./client ./internal/gateway ./test/access ./test/metadata ./internal/metadata/multiraft ./internal/mirror ./internal/admission ./internal/mount ./internal/mount/namespace \
		./internal/base/localfile ./internal/cluster/routing
	go test -tags known,clients -count 1 -v -run '^TestKnownIssue' ./test/clients

# go vet covers the files that the build tags in .golangci.yml exclude: !assertions and !linux.
lint:
	go vet ./...
	go vet -C tools ./...
	for system in darwin windows; do GOOS=$$system go vet -trimpath ./cmd/cpstore ./internal/base/localfile || exit 1; done
	$(GOLANGCI_LINT) run
	cd tools && $(GOLANGCI_LINT) run

# Requires protoc.
generate:
	go generate ./client
	for directory in $$(find internal -name '*.proto' -printf '%h\n' | sort -u); do \
		protoc -I $$directory -I internal/protocol \
			--plugin=protoc-gen-go=$$(go tool -n protoc-gen-go) \
			--plugin=protoc-gen-go-vtproto=$$(go tool -n protoc-gen-go-vtproto) \
			--go_out=$$directory --go_opt=paths=source_relative \
			--go-vtproto_out=$$directory --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+size+clone+equal \
			$$directory/*.proto || exit 1; \
	done
	go run ./internal/protocol/typeids $$(find internal -name "*.pb.go")
