# The control leader's own faults marked healthy servers as lost

Found by a tester, a model.

**Symptom.** Puts stopped when only the control leader could not open connections to three of eight storage servers, and also while the DNS server
answered SERVFAIL. Heartbeats arrived, and clients reached every server.

**Cause.** A storage server counted as silent once the leader's probes had failed for 10 s, wherever the fault was.

**Fix.** A probe that has not succeeded after 1 s is repeated by up to two other metadata servers (`PROBE_SERVER`). One answer clears the server. It
counts as silent only if two probes fail, or the leader's if no other metadata server is up. `status` polls such a server through the peer that reached it.

A second server does not help with a resolver that all share. So a failed lookup, like a lack of descriptors, is no evidence, and the established
connection decides. The answer that a name does not exist still counts, since no new client could reach that server.

Heartbeats that cannot reach the leader take a [tunnel](../tunnels.md).

**Rejected.** Moving the control leadership would not end a fault that each candidate has with another server. Asking the peers only after the leader's
own timeout would double the time to detect a real failure.

**Cost.** None while probes succeed. A server that is down sends no heartbeats and is not probed, so one down among 1,000 adds at most one round of two
calls. A leader that reaches none of 1,000 makes 2,000 more calls per round. Peers of v0.4.0 refuse the method, so a server that only sends heartbeats is
not marked down until a second metadata server is upgraded.

**Tests.** `TestFailedDialsOfControlLeaderMarkNoServerDown`, `TestResolverOutageMarksNoServerDown`, `TestServerWhoseNameDoesNotExistIsDown`,
`TestHeartbeatsReachControlLeaderThroughReplica`.
