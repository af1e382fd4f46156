# Claims of publishers

**Problem.** Two publishers of different files to one prefix could each store a key of the other, and both fail. Write-once buckets had
[a claim](bugs/racing-publishers-block-prefix.md) on the manifest's intent, for a hash of the host name, path, device and inode. That left three bugs:
other buckets had none; cloned hosts shared one; and a refused publisher aborted the running one's intent, four times if it ran in a loop.

**Decision.** Every publish claims its prefix, and waits for the claims above and below it. The claim belongs to the files.

| What identifies the source | Result |
|---|---|
| Host, path and directory inode | Clones share it. A retry on another node of a cluster does not, and waits. |
| The call | Not built. It is exact, but each resumption after a kill would wait for the timeout. |
| A hash of the bytes | Not built. It reads the whole run before the first upload. |
| Each file's path, size, modification time and change time, and the directory's inode | Chosen. The scan has these already. A write changes them, and a network file system shows the same on each host. |

A claim in every bucket had been rejected, because an interrupted publish would delay another source for `stage_timeout`. So from revision 4 the
claim has its own timeout: 15 s, renewed four times in that period. A write-once bucket keeps `stage_timeout`, since there a conflict is final.
The timeout ends only the claim. Ending the intent was rejected: a publisher that had stalled for 15 s would renew every file.

**Safety.** A claim only refuses an `OpenIntent` or makes a publisher wait. The intent's index and lifetime, the fence's `has_intent`, and every condition of a
commit or a delete are unchanged. Two sources that are mistaken for one, or a claim that times out, can only make both publishers fail, as before.

**Cost.** One log entry for each directory of the run, two for each directory above it, and one every 3.75 s. None depends on the number of servers.
A shard without a leader delays the start of a publish until its failover.
The change is within the noise of a heavily loaded machine with a local cluster. These are milliseconds per publish of files of 8 KiB, as the median (range) of five alternating runs:

| Run | Before | After |
|---|---|---|
| 1 file | 68 (62–96) | 69 (65–72) |
| 10,000 files in 100 directories | 1,573 (1,382–1,791) | 1,477 (1,300–1,901) |
| 10,000 files in 10,000 directories | 1,470 (1,201–1,729) | 1,557 (1,087–1,994) |

**Limits.** A publisher that stalls for the timeout loses its claim, and does not stop; [a later fix](bugs/stalled-publisher-fails-both.md) lets one of the two succeed. Clients of v0.4.0 claim only in write-once buckets.
Until revision 4, every claim lasts for `stage_timeout`, and so does the intent of a v0.4.0 client afterwards. Without a change time, as on Windows and macOS, equal paths, sizes and modification times may share a claim.

**Reporting the wait.** It was at first only logged, and `cpstore publish` has no logger, so a tester, a model, saw it hang without output.
A logger would also print each slow request. `PublishOptions.OnWait` reports it instead; see `TestPublishReportsItsWaitForAClaim`.

**Tests.** `TestOneOfRacingPublishersWins`, `TestClaimBelongsToTheFiles` and `TestLoopOfConflictingPublishersDoesNotInterruptRunningOne` fail without the change.
`TestInterruptedPublisherDelaysOtherFilesOnlyBriefly` covers the timeout.
