# On a slow link, a put that got 503 still replaced a later put

Found by the tester of the fixes to S3 writes, a model. With a gateway's link limited to 64 kbit/s, up to 12 of 400 keys lost an acknowledged put.

**Cause.** An RPC's timeout counts from its arrival, so a request of any age could enter the log. The [reset](failed-put-replaces-later-put.md)
needs a silent connection, and a slow one is not silent.

**Fix.** A gateway's write carries a deadline on the receiving server's monotonic clock. The server refuses a deadline that is empty, has passed or
belongs to another process, and returns its clock's reading. From a reading R, received at local time L, the gateway sends R + 0.99 (D - L) for its own deadline D.
After an unanswered write, it sends no 5xx status before D.

**Safety.** The server took R before L, so its clock has reached the deadline by D, however long any message took. The Raft event loop checks the deadline
just before it appends, and it alone orders that server's log. So a write P that got a 5xx status was appended before the response, or never is.
A write Q that starts later cannot commit in an earlier term than P's. It follows P in the same log, or commits in a later term, whose log has P before Q or never.

**Assumption.** While a reading is in use, at most 90 s, the server's monotonic clock runs at least 99% as fast as the gateway's.
A server whose clock stops, as in a suspended VM, violates that. Wall clocks and the delays of networks, proxies and paused processes do not matter.

**Why an assumption remains.** A leader without a clock cannot tell an abandoned request from a slow one. Neither alternative was built:
- Refusing a write whose key has changed since a log index that its sender saw starves a distant writer of a busy key.
- Withholding the 503 until the log has resolved the write has no bound in an outage. The client's own timeout then replaces the 503, with the same loss.

**Limits.** A client that gives up before the response has no such guarantee: its write can enter the log until D. Metadata servers before v0.4.0 ignore the deadline.
Native clients send none; they get `ErrOutcomeUnknown`, and have `Resolve`.

**Cost.** One more round trip for the writes in progress, per gateway, server and minute. A 5xx status after an unanswered write can come up to 30 s later.

**Test.** `TestFailedPutOnSlowLinkLeavesLaterPut`.
