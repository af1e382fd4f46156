# A recovery trusted a minority of the clocks

The tester of clocks and procedures, a model, set the three metadata machines of 11 nine hours off, and recovered the groups. With clocks ahead, every
striped put failed with "staged data expired". With clocks behind, an acknowledged write that was lost resolved as aborted.

**Cause.** A shard recorded its server's time at the activation. Without a control leader, that time comes from a poll of five machines, three of them metadata servers.

**Fix.** The coordinator takes the median over the machines in its survey, which has a quorum and follows the fence. It carries that time forward on its
monotonic clock, and sends it with `ACTIVATE_REPLICA`.

**Cost.** One field. A server refuses an activation without it.

**Test.** `TestRecoveryIgnoresTheWrongClocksOfAllMetadataServers`.
