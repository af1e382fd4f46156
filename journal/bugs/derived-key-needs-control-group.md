# A storage server that restarted without the control group refused derived keys

Found by the tester of expiring keys, a model. Two of seven metadata servers were killed, which stopped the control group, and three of eight storage servers restarted.
The parent key still read 11 of 12 objects. A derived key read 5, and 9 in a second run, until the control group was back.

**Cause.** A node admits no derived key before it has the cluster's time. Only metadata servers and gateways polled other clocks, so a storage server needed the control leader's reply to a heartbeat.

**Fix.** The handshake of a derived key waits for one poll if the node has never had a time. Concurrent handshakes share it, and after one success there is no other.
Polling in the background, as the other roles do, would make 1,000 storage servers send 1,000 requests a second throughout such an outage.

**Safety.** A storage server's clock otherwise only schedules scrubs and the collector's questions to the shards, which decide each deletion in their logs.

**Test.** `TestStorageServerAdmitsDerivedKeyAfterRestartWithoutControlGroup`.
