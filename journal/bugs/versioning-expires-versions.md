# A bucket with versioning and no retention lost its earlier versions

Found by a model, with the random `publish`, `rm` and `undelete` commands of the tester of data protection, in four of four runs. No release had it.

**Cause.** The lifetime of such a version is 2⁶⁴ − 1 ms. The [fix for slow commits](slow-commits-stop-shard-time.md) added `commit_margin_ms` to
it, and the sum overflowed. Once a tick had claimed any commit latency, the versions expired after about a second.

**Fix.** The margin and the duration are subtracted one after the other, each down to 0. The result is the same wherever the sum did not overflow.
Every other duration is a bounded setting.

**Test.** `TestCommitMarginExpiresNoVersionWithoutTimeLimit`.
