# A gateway stayed lost after a restore onto new addresses

Found by a tester (a model). It answered 503 until its restart. A storage server that was cut off during `recover` stayed lost in the same way.

**Cause.** A node asked only the metadata servers of its old map and of its configuration at the start. `recover` sends its map only to the native servers that it reaches.

**Fix.** While no metadata server answers, a node polls the witnesses, of which a quorum has every recovered map. Reloading the addresses on SIGHUP would have needed a step that the manual does not have.

**Safety.** A witness has only decided maps, and the router installs only a later one of its own genesis.

**Cost.** In an outage of all metadata servers, each of about ten witnesses gets one small request from each node every 5 s. Clients do not poll: they lack the node credential, and need a new configuration.

**Test.** `TestRunningNodesFindMetadataServersThatARestoreHasMoved`.

A reviewer (a model) has read the fix and repeated its reproduction, and found no defect.
