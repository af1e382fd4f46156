# The steps of .ci/run, which passes --jobs, ON_FIRST_HALF and ON_SECOND_HALF on a large machine.
#
# Tests with real timers fail if they wait long for a core. So they are divided between two halves of the cores, and
# each half runs no more than a machine of its size would. The steps without real timers have a lower priority, and use
# what remains of all cores. journal/ci-schedule.md has the measurements.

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

STEPS := lint lint-shell install build-race build race-faults known upgrade test race-simulated model archives devices clients \
	release race-other
.PHONY: all $(STEPS)
all: $(STEPS)

# Concurrent go commands would each compile a package that is not cached yet. So each shared variant is built first.

install:
	$(MAKE) install-clients

build-race:
	$(MAKE) build-race

# The second variant is that of package testcluster and of the Linux archive.
build: build-race
	go list -export -deps -test -tags assertions ./... >/dev/null
	CGO_ENABLED=0 go list -export -deps -trimpath ./cmd/cpstore >/dev/null

# The first half: the suites that can use every core.

test: build install
	$(call run,$(ON_FIRST_HALF),test)

race-other: test
	$(call run,$(ON_FIRST_HALF),test-race RACE_PACKAGES='$(OTHER_PACKAGES)')

# The second half: the suites that mostly wait, two at a time. Each test reserves its own ports and directories.

known: build install
	$(call run,$(ON_SECOND_HALF),test-known)

clients: known
	$(call run,$(ON_SECOND_HALF),test-clients)

upgrade: build
	$(call run,$(ON_SECOND_HALF),test-upgrade)

devices: upgrade install
	$(call run,$(ON_SECOND_HALF),test-devices)

release: devices archives
	$(call run,$(ON_SECOND_HALF),test-release)

# Any core. Each simulation of race-faults takes minutes of one core, so that step keeps the normal priority.

race-faults: build-race
	$(call run,,test-race RACE_PACKAGES=$(FAULT_PACKAGE))

race-simulated: build-race
	$(call run,$(IDLE_PRIORITY),test-race RACE_PACKAGES='$(SIMULATED_PACKAGES)')

lint:
	$(call run,$(LOW_PRIORITY),lint)

lint-shell:
	git ls-files -z .ci/run '*.sh' | xargs -0 shellcheck

model:
	$(call run,$(LOW_PRIORITY),test-model)

archives: build
	$(LOW_PRIORITY) $(MAKE) dist
