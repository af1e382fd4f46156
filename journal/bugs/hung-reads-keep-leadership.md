# A leader whose disk reads hung kept its shards

The tester of metadata, a model, delayed each `pread` of one server. A third of the reads and puts timed out, for as long as it lasted.

## Cause

Only the log write was watched.

## Fix

A table read or an applier's commit that takes 1.5 s also makes the host hand over. It refuses leadership and forwarded lookups until
5 s after the call has returned. This only starts Raft's own transfers, so it cannot affect safety.

## Cost

Three atomic operations for each table read. A write stall of Pebble that lasts 1.5 s moves leaderships too. Reads that are slow but
take under 1.5 s move none.

## Tests

`TestHungTableReadGivesUpLeadership`.
