# A mount's memory grew with open files and directories

Found by a tester, a model. With ordinary jobs, the mount or a Go program reached 1.4 to 2.1 GiB, and grew with each further file, reader or handle.

**Cause.** Each limit counted a buffer only while one owner had it, and the buffer outlived that owner.

| Buffer | It was counted until | Now |
|---|---|---|
| The extents of `ReadAt` | A call acquired them. An unaligned call never consumed its extent | At the end of each call, `chargeIdleSequences` charges every extent to the client's budget or to the Reader's allowance, or discards it. 64 Readers have an allowance of 2 MiB, and the others 128 KiB |
| The first 8 MiB of a large file in a walk | The file's first read | The same, since `StartReadAhead` is an ordinary read-ahead |
| A small file's content | Its first read | It is reserved from the walks' 256 MiB until it is freed. A file that stays open for 1 s exchanges it for a Reader |
| A directory handle's listing | It was never counted | The handle refers to the manifest's tree. Other entries are interned in chunks with content-defined bounds, which the handles share |

**Why it is safe.** Nothing waits for memory, so nothing can deadlock: a refused read-ahead is omitted, and a call's own bytes need no reservation. An extent holds its offset and verified bytes, so a discard affects only the speed.
A file gives up its content only once a Reader holds a lease on the same version. If the run is gone by then, the content stays, and stays counted. No message changes, so nothing does for 3,000 clients or 256 shards.

**Cost.** A fetched file that stays open costs the lookup and the lease that any other open file has. A sequence whose read-ahead was discarded reads 128 KiB at a time for 16 MiB, which bounds the bytes fetched twice.
A sequence without a call or a fetch for 30 s is removed, so idle files do not keep the budget. A listing outside runs still takes 160 bytes for each entry while it is being read.

**The cache of manifests.** Twelve jobs on twelve runs of 455,000 entries evicted each other's trees, and each lookup read a manifest again. A tree that is needed within 30 s of its eviction now stays while it is in use,
up to 10 million entries in all, which one manifest may have anyway. Beyond that, they still evict each other. One pass over many runs keeps the limit of 2 million. An evicted tree that a handle refers to is reused.
In one run on a loaded machine, twelve jobs that each listed 100 directories took 21 s and 1.2 GiB. Before, five were unfinished after 60 s, at 2.1 GiB.

**Tests.** `TestIdleSequencesAreChargedToTheMemoryBudget`, `TestSequencesWithoutMemoryFetchFewBytesTwice`, `TestOpenFilesGiveUpTheirContentAndKeepTheirVersion`, `TestOpenFilesCountTowardTheLimitOfWalks`,
`TestListingOfARunCopiesNoEntry`, `TestPackedListingsShareUnchangedChunks`, `TestTreeCacheKeepsTheWorkingSet`.

**Review.** A reviewer, a model, has read this, and found that [small runs were undercounted](mount-review-of-times-and-costs.md).
