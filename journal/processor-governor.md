# The processor governor on contended machines

## Problem

The first governor ([small operations](small-operations.md)) chose `GOMAXPROCS` from the CPU time that the process received. A process that competes
for its cores receives less than one core for each processor, so it looked unsaturated, fell to one processor and never grew.

## Decision

- The count never falls below 4. On machines with up to 4 cores the governor does not run.
- More than 4 runnable goroutines for each processor count as saturation. Unlike the kernel's run-queue delay, that also shows time stolen by a hypervisor.
- The count falls by at most a quarter in each half second.
