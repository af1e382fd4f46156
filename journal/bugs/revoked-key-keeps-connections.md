# A revoked key kept its S3 connections

Found by the tester of S3 tools, a model. 135 s after `key revoke` had succeeded, the key still held 908 idle connections of a gateway with 2,048
descriptors, and another key got `SlowDown` on 86 of 100 connections. CORS preflights, which need no key, renewed them.

**Cause.** The agent closed only the connections of the native server.

**Fix.** A gateway also closes each S3 connection whose latest authenticated request had the key, before it confirms the revocation.
A request checks the key again after it has recorded it in its connection, so none escapes between the two.

**Cost.** An upload in progress ends with a closed connection instead of 403. A load balancer's pooled connection is closed too, if the key used it last.

**Tests.** `TestRevocationClosesIdleConnections`. `TestRevocationStopsTransfersInProgress` now expects the closed connection.
