# A start on the wrong machine destroyed a healthy metadata store

Found by the tester of operations, a model. A metadata server's file was started on another machine, and failed to bind its address.
Its empty store had already registered, so the real server quarantined its own. Two such starts cost every group its majority.

**Cause.** The registration began before the listeners opened, and any store could take over a name.

**Fix.** No node registers until its start has succeeded. A metadata store also [waits for its name](returned-disks-quarantined.md#rules),
which covers a wrong machine that can bind, as with a wildcard `listen_address`.

Binding first was rejected: during a long start, peers would see a silent server in place of a refused connection.

**Limit.** A storage server that does start on a wrong machine still registers its empty disks. That is reversible, and deletes nothing.

Tests: `TestFailedStartRegistersNothing`, `TestOtherMachineDoesNotTakeOverName`.
