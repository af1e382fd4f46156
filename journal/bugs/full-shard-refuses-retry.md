# A shard that had just become full left puts with an unknown outcome

Found by `TestMetadataDevicesFillUp`, which had failed in 1 of 21 runs without a saved log.

## Symptom

On a loaded machine, 5 of 68 runs failed. In each, 13 to 34 puts to one shard ended with "outcome unknown: the metadata disks are full".

## Cause

A client repeats a try that has no answer, as after a change of leader. If the disks had filled in between, the space check refused the
retry before the log. That says nothing about the first try, which may even be committed.

No failure is needed for such a retry. In 9 traced runs on a loaded machine, all 395 began while the first try was still open, in bursts of up to 40
for one shard. A client sends them 50 ms after it learns of another leader, or when the server leaves a ping unanswered.

## Fix

Such a retry has `follows_unanswered_try`, and a full shard lets the log decide it. A client that resolves the write instead would abort
a write ID that its caller may repeat. The slack alone cannot bound these retries, since one larger memtable can use it up at once.

The refusal of the first try can also arrive while the retry is open, as from a server that was stalled. The client now ignores that one refusal,
since ending the call would cancel the retry without its answer.

## Safety and cost

The flag skips only the space check, and the log applies a write ID once. The writes in progress may use the reserve. A shard that has been
full for 10 s and is low on slack still refuses them, as it does those of older clients. Their outcome is then reported as unknown.

## Tests

`TestFullShardDecidesRetryOfUnansweredPut` and `TestLateSpaceRefusalDoesNotCancelRetry`. `TestMetadataDevicesFillUp` is unchanged.
