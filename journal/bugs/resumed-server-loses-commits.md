# A server that resumed after its copy had run lost commits

Found by the tester of the operator's procedures, a model. A metadata server hung, and a copy of its directory took over its address. The copy
committed puts with one other server. When both had stopped, the original resumed and elected a leader with the third, and the puts were gone.

**Cause.** The original was a rolled-back store, but only a start ran the rollback check. A partition has the same effect as the pause.

**Fix.** After a second without any Raft batch, a server drops incoming batches until it has repeated the check (`membership/interruption.go`).

**Safety.** Dropping is loss. A server that receives no batch grants no vote, acknowledges no entry, and confirms no read of a group with other voters.
A copy takes over the address, so the original receives nothing while the copy runs. The check uses answers that were requested after the
interruption, and reads the store's count after them. No process but a copy can have announced a higher count, so no intact store is quarantined.

**Cost.** One clock reading and one lock per batch. After an interruption, one round of calls, and 250 ms while a witness is silent. While a co-voter
is down, that server needs a majority of all metadata and storage servers, as at a start. No format or message changes.

**Limits.** Those of the [check at a start](short-rollback-loses-commits.md). It also misses a copy that synced less often than the original did
between the copying and the check, a pause that neither clock shows unless no batch arrives for a second afterwards, and a group with one replica.

Test: `TestOriginalDoesNotVoteAfterItsCopyHasRun`.

The limits above ended with [start numbers](../old-disks.md): a copy takes a new one, so the original fails its verification whatever their frame counts.
