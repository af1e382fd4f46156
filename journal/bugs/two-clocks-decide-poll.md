# Two wrong clocks set a cluster's time while two metadata servers were down

`TestTieredCluster` failed once. Two of four metadata servers were killed, and the clocks of two of eight storage servers were 202 hours behind. Clients then issued write IDs with that time, which `Resolve` could only answer with "expired". The checker's further reports followed from those unresolved writes.

**Cause,** inferred from the IDs' times and the code. Without a control leader, a server polls three metadata and two storage servers, and takes the majority of those that answer. With two of them down, the two storage servers were that majority.

**Fix.** A further storage server replaces each peer that fails, so five answer wherever five can.

**Limit.** A peer that is paused or cut off fails only when the poll ends, after 1 s. Two equal wrong clocks can then still decide, which costs refusals and unknown outcomes until the control leader returns.

**Test.** `TestPollReplacesPeersThatAreDown`.

**Review.** A model that had not written the change read it, and found no flaw.
