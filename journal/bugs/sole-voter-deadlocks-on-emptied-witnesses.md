# A recovery hung when a new server joined before the witnesses were complete

`TestRecoveryRefusesWithoutAnyHolderOfTermStarts` failed in 9 of 240 runs after [the fix for emptied witnesses](emptied-witnesses-pass-old-disk.md). The recovered control group never confirmed a read.

**Cause.** The survivor was the group's only voter. The first Raft batch of a replacement server counts as an interruption, after which the store is verified again.
If that batch preceded the transfer that completes the witnesses, the verification was refused. The transfer needs the control group, so the refusal was permanent.

**Fix.** A store that has passed a verification in this process, and is the only voter of a group, accepts emptied witnesses, unless its count has been refused since. It still fences, and compares its count with what they have.

**Safety.** A start is verified as strictly as before, and an old disk can only enter through a start. A repeated verification guards against a copy that ran while the original was paused.
A sole voter needs no batch to resume, so its guard is the fence that refuses its counts, which emptied witnesses have lost in either case.

**Limit.** The exception covers the store's other groups too. That matters only if it is paused while it has groups of both kinds, a copy runs in its place, and then a quorum of witnesses is emptied.

**Cost.** One command on the event loop for each repeated verification, and no request.

**Test.** `TestOnlyVoterServesAfterInterruptionWithEmptiedWitnesses`, which failed in 3 of 3 runs without the fix. With it, both tests passed 400 runs.

**Review.** A model that had not written the change found that the exception also covered a store whose count had been refused, which proves that a copy has run.
If its fence failed until the witnesses were emptied, it passed, and a get missed the copy's acknowledged put: in 10 of 10 runs, and in none before the change. `TestFencedSoleVoterAcceptsNoEmptiedWitnesses` covers that.
An original that returns only after they were emptied misses that put with and without the change.

## An original that returns among emptied witnesses

The copy's writes are then only on its own disk, and its fence was only on the witnesses. So the original has the same state and gets the same messages as if no copy had run, and the witnesses were emptied during its partition.
No rule can serve in the second case and refuse in the first.

It could refuse in both, as after a restart, once a quorum's answer to its count lacks its start number. That is not built. Where one witness is a quorum, as with 1+1 on two machines, it would turn a tolerated loss of a disk into an outage
until an operator sets `accept_emptied_witnesses`. It would also have to precede the renewal of the lease, or the original answers reads first.

A reviewer (a model) built a variant. A sole voter whose polls had failed for the length of the lease became unverified before its next renewal, and accepted no emptied witnesses.
The known issue's test then lost its symptom in three of three runs, and the tests of sole voters, leases and emptied witnesses passed. But two simulated cases stopped serving, which serve today:

| Case | Cause |
|---|---|
| With 1+1, both storage servers are off for 10 s, and one returns | A verification needs a majority of the witnesses, and the lease only half. |
| The witnesses are off for 10 s and return empty, and no copy has run | It is the case that cannot be distinguished, and needs `accept_emptied_witnesses`. |

The first is a tolerated fault, so the variant was not kept. It could be avoided by a check that needs only a basic quorum of complete witnesses, and no new start number. That is not built.

A second reviewer (a model) agrees that the two cases cannot be distinguished, and that the failed variant does not exclude the check that is not built.
