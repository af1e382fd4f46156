# Commands on runs timed out on a link that kept delivering bytes

Found by a tester (a model). `publish` of 40 MiB at 4 Mbit/s exited with 6, as did `download` at 3 Mbit/s, the manifest of 60,000 files at 5 Mbit/s, and `rm --recursive` at 0.7 Mbit/s.

**Cause.** Only a complete answer or a server's report counted as progress. Requests that share a link end together, and a report waits behind a large reply.

**Fix.** The connection reports progress itself, to every call that asks for it, so stripes, listings, lookups and commits share one mechanism.
A server names a request that has been arriving for 300 ms in its keep-alive pongs. A client notices a frame that has been arriving as long. Fast frames do not count, so a hung disk beside a busy connection still times out.
Over TLS, the timeout of a write now bounds a pause, as on plain TCP, and not a batch of 272 KiB.

**Limits.** A server of v0.5.0 names no request. A request must still arrive within 2 minutes. At first, any slow reply also [postponed the timeout of a hung call](slow-replies-hide-hung-call.md).

**Cost.** One atomic increment for each frame, and one allocation for each fragment request of a job. No packet is added.

**Test.** `TestJobWaitsWhileSlowLinkTransfersBytes`. All four cases of the tester's script pass.

**Review.** A reviewer (a model) found in simulations that this fix removed the timeout of a refused request. On a slow link each retry is a slow transfer, so a stripe for full or overloaded disks,
or a large commit to a shard without a leader, was resent without end. Now only 64 calls of one operation get such progress (`rpc.SlowCallBudget`), and a listing's answer refills that.
It costs one allocation for each commit or lookup of a job. Tests: `TestJobTimesOutOnSlowLinkIfServersKeepRefusing` and `TestRetriesOnSlowLinkDoNotCountAsProgressForEver`.

Another model has read the budget and each query that uses it, and found no defect. Only the listing of commit records fetches several pages without a refill, which matters above 64,000 records on a slow link.
