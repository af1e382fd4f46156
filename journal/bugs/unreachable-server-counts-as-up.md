# A server that only sent heartbeats counted as up

Found by the tester of the operator's tools, a model.

**Symptom.** With a wrong `address` or a closed port, no gauge or alert changed, nothing was repaired, and a maintenance made 68 of 200 objects unreadable.

**Cause.** A heartbeat uses a connection that the server opens, and was the only evidence.

**Fix.** The control leader opens a connection to each storage server every 2 s, and calls it. A call alone was not enough: the tester of these fixes showed a firewall that kept established connections. After 10 s of failures during uninterrupted heartbeats, those stop counting: the server
is marked down, and lost after `repair_delay`. If most servers fail, the existing guard against a partitioned leader marks none lost.
`maintenance start` polls the servers itself.

**Cost.** One connection and one call per storage server every 2 s. After a control failover or a restart, such a server counts as up for 10 s again, though not for `status` or `maintenance start`.

**Tests.** `TestServerThatOnlySendsHeartbeatsIsDown`, `TestServerThatAcceptsNoNewConnectionIsDown`.
