# The steps of .ci/run, which passes --jobs, ON_FIRST_HALF, ON_SECOND_HALF and WITH_LARGE_HEAP on a large machine.
#
# Tests with real timers fail if they wait long for a core. So they are divided between two halves of the cores, and
# each half runs no more than a machine of its size would. The steps without real timers have a lower priority, and use
# what remains of all cores. WITH_LARGE_HEAP saves garbage collections in the steps that start no server process.
# journal/ci-schedule.md has the measurements.

SHELL := bash
.SHELLFLAGS := -o pipefail -c

# $(call run,PREFIX,ARGUMENTS) runs the main Makefile under the command PREFIX, and prints the time that it took.
run = +@echo "=== $@ started at $$(date +%T)"; TIMEFORMAT="=== $@ took %0R s, with %0U s of user and %0S s of system time"; \
	time $(1) $(MAKE) --assume-old=install-clients --assume-old=dist $(2)

LOW_PRIORITY := nice -n 10
IDLE_PRIORITY := chrt --idle 0

# Every test of these packages runs in simulated time, or needs no timer.
SIMULATED_PACKAGES := ./test/metadata ./internal/metadata/repair
FAULT_PACKAGE := ./test/faults
OTHER_PACKAGES = $(filter-out $(SIMULATED_PACKAGES) $(FAULT_PACKAGE),$(subst $(shell go list -m),.,$(shell go list ./...)))
# go test starts the packages in this order, and the slowest are under test/.
ORDERED_PACKAGES = $(FAULT_PACKAGE) $(filter ./test/%,$(OTHER_PACKAGES)) $(filter-out ./test/%,$(OTHER_PACKAGES))
# The tests of SIMULATED_PACKAGES that take about 100 s of one core or more under the race detector.
SLOWEST_TESTS := $(shell paste --serial --delimiters='|' .ci/slowest-tests.txt)

STEPS := lint lint-shell install build-race build race-faults race-slowest known upgrade test simulated race-simulated model \
	archives devices clients release race-other
.PHONY: all $(STEPS)
all: $(STEPS)

# Concurrent go commands would each compile a package that is not cached yet. So each shared variant is built first.

install:
	$(MAKE) install-clients

build-race:
	$(call run,$(WITH_LARGE_HEAP),build-race)

# The second variant is that of package testcluster and of the Linux archive.
build: build-race
	$(WITH_LARGE_HEAP) go list -export -deps -test -tags assertions ./... >/dev/null
	CGO_ENABLED=0 $(WITH_LARGE_HEAP) go list -export -deps -trimpath ./cmd/cpstore >/dev/null

# The first half: the suite that can use every core.

test: build install
	$(call run,$(ON_FIRST_HALF),test TEST_PACKAGES='$(ORDERED_PACKAGES)')

# The second half: the suites that mostly wait, two at a time. Each test reserves its own ports and directories.

known: build install
	$(call run,$(ON_SECOND_HALF),test-known)

clients: known
	$(call run,$(ON_SECOND_HALF),test-clients)

release: clients archives
	$(call run,$(ON_SECOND_HALF),test-release)

upgrade: build
	$(call run,$(ON_SECOND_HALF),test-upgrade)

devices: upgrade install
	$(call run,$(ON_SECOND_HALF),test-devices)

# Both halves, once they are free.

race-other: test devices clients
	$(call run,,test-race RACE_PACKAGES='$(OTHER_PACKAGES)')

# Any core. A test that takes minutes of one core would end last at the idle priority, so it has a higher one.

race-faults: build-race
	$(call run,,test-race RACE_PACKAGES=$(FAULT_PACKAGE))

race-slowest: build-race
	$(call run,TEST_ONLY='$(SLOWEST_TESTS)' $(LOW_PRIORITY),test-race RACE_PACKAGES='$(SIMULATED_PACKAGES)')

race-simulated: build-race
	$(call run,TEST_SKIP='$(SLOWEST_TESTS)' $(IDLE_PRIORITY),test-race RACE_PACKAGES='$(SIMULATED_PACKAGES)')

simulated: build
	$(call run,$(LOW_PRIORITY) $(WITH_LARGE_HEAP),test-packages TEST_PACKAGES='$(SIMULATED_PACKAGES)')

lint:
	$(call run,$(LOW_PRIORITY) $(WITH_LARGE_HEAP),lint)

lint-shell:
	git ls-files -z .ci/run '*.sh' | xargs -0 shellcheck

model:
	$(call run,$(LOW_PRIORITY),test-model)

archives: build
	$(LOW_PRIORITY) $(WITH_LARGE_HEAP) $(MAKE) dist
