# A slow metadata server kept the groups of a degraded one

Reported by a tester, a model. Of three metadata servers, one had syncs of 80 ms and was marked slow. Another then lost 20% of its packets, and the slow one led 85 of 257 groups for as long as that lasted.
With six servers and no slow one, all 43 groups of the lossy server went to a single peer.

**Cause.** A degraded server's handover ignored the slow mark. The slow server transfers only to a group's preferred leader, which was the degraded one and was refused.
The successor was chosen by the group's ID modulo the number of candidates, and the IDs of one server's groups have a common stride.

**Fix.** No optional transfer goes to a slow server. A slow server whose preferred leader is degraded chooses another voter. Successors are chosen at random.
Only the target of Raft's ordinary transfer changes, so no safety rule is affected.

**Cost.** One lookup in the map for each candidate. With the two faults, the put p99 is about 160 ms before and after the fix, since every quorum includes one of the two servers.

**Test.** `TestSlowServerKeepsNoGroupOfDegradedServer` and `TestDegradedServerDividesItsGroupsAmongPeers` fail without the three changes.

**Review.** A model that had not written the fix read it, and found it safe: a transfer for a failing disk or a missing lease ignores the slow mark. A degraded server keeps a group whose other voters are all slow. It ran nothing.
