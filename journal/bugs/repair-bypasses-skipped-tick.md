# A command of repair cost an idle shard up to 7 s of its time

- **Found by** a model that read the code, and reproduced in simulation.
- **Symptom.** After a drain had started, 256 idle shards were behind by about 3 s on average. Their timers, and so reclamation, ran that much later.
- **Cause.** A command ends the period in which a tick may claim 8 s, so a skipped tick must precede it. Repair proposes directly, and omitted that tick.
- **Fix.** Repair proposes it too. It is the same tick as before a client's command, so shard time still cannot outrun real time.
- **Cost.** At most one log entry for each command of repair in an idle shard.
- **Test.** `TestIdleShardsLoseNoTimeToRepairCommands`.

A reviewer (a model) has read this, and found no fault.
