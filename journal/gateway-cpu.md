# The gateway's CPU time per operation

## Problem

The target is 0.67 of v0.4.0's CPU time for a `peak` operation, counted in the gateway alone. Encryption has since added to it.

## Shared fetches

A popular key's GETs overlap: under `peak`, one key gets a seventh of them. A GET that finds a fetch of the same bytes in flight now waits for it.

**Safety.** Each GET does its own lookup, grant check and range guard step, and sends the headers of its own row. It shares only a fetch for the same access key, bucket, key, version,
write ID, checksum and range, and those name fixed bytes. The owner's reader verifies them as for any get, and they are handed over only if it ends without an error. Otherwise each waiter reads
with its own reader and lease. The handover precedes the owner's write to its socket, so a slow client delays nobody. A revoked key is checked before each write, as before.

**Cost.** A map entry for each small GET, and one copy if somebody has joined. It is local to a gateway, so nothing changes at 1,000 servers. A stalled fetch delays its waiters by at most 1 s.
