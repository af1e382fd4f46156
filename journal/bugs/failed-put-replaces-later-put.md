# A put that got 503 replaced a later acknowledged put

- **Found by** the tester of known issues, a model.
- **Symptom.** A gateway's links dropped packets for 60 s, and its put failed. A put through another gateway succeeded. 18 s later the key had the failed put's bytes.
- **Cause.** The gateway closed its silent connection in the ordinary way, so the kernel kept retransmitting the commit, and the server accepted it at any age.
- **Fix.** Every outbound RPC connection has `SO_LINGER` 0 from its start. A close, an exit or a crash then discards the undelivered requests.
  That covers only a connection that fails. [Proposal deadlines](slow-link-put-replaces-later-put.md) remove the cause for gateways, and have the safety argument.
- **Cost.** Servers see a reset where they saw the end of the stream. A one-way message that the kernel has not yet delivered is lost at the close.
- **Test.** `TestAbandonedConnectionIsReset`.
