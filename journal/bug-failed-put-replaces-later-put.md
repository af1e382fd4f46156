# A put that got 503 replaced a later acknowledged put

- **Found by** the tester of known issues, a model.
- **Symptom.** A gateway's links dropped packets for 60 s, and its put failed. A put through another gateway succeeded. 18 s later the key had the failed put's bytes.
- **Cause.** The gateway closed its silent connection in the ordinary way, so the kernel kept retransmitting the commit.
- **Fix.** Every outbound RPC connection has `SO_LINGER` 0 from its start. A close, an exit or a crash then discards the undelivered requests.
- **Safety.** A connection fails after 5 s of silence, long before the gateway answers. After that, its request was either discarded or has reached the server.
  One that is in the leader's log precedes every later write, or never commits. One that waits in the leader's queue is dropped at its deadline.
- **Limit.** A TCP proxy, or the socket of a paused server, can still hold a request that it has received. Only `resolve` excludes that.
- **Rejected.** An abort in the background only races with the held request. A deadline in the cluster's time would let clocks decide a commit.
  Making every put conditional on a log index that the client has seen needs no clock, but costs a round trip, and starves the writers of a contended key.
  None of these was built.
- **Cost.** Servers see a reset where they saw the end of the stream. A one-way message that the kernel has not yet delivered is lost at the close.
- **Test.** `TestAbandonedConnectionIsReset`.
