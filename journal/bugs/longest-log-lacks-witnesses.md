# No leader while the voter with the longest log reached no witness

Found by a tester (a model). A leader crashed when only one follower had its last entries, and that follower's links to the storage servers were down. Gets failed for as long, although a majority of the voters was connected.

**Cause.** An election without all voters needs the witnesses. That follower could not record the votes, and refused its own vote to the shorter log.

**Fix.** The counts, the term starts and the poll that follows their save use the [tunnels of a failed link](failed-link-keeps-aborted-space.md), after 2 s. Tunnels for the counts alone gave a leader that could commit nothing, and so not hand over. The winner [hands](lease-needs-direct-links.md) its shards to the voter with working links.

**Safety.** The witnesses get the same requests from the same process, authenticated end to end, and a quorum still counts members by name. The old-disk rule assumes nothing about delays.

**Cost.** None while the links work. A server without them opens one tunnel to each witness.

**Test.** `TestVoterWithoutLinksToTheWitnessesBlocksNoElection`.

A reviewer (a model) has read the fix and repeated its reproduction, and found no defect.
