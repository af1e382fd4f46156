# Run commands failed in the listing queue

**Found by** a tester (a model), on 240 storage servers.

**Symptom.** With 2,816 publishers, 2,175 `publish` commands and 422 downloads exited with 6, on half-idle machines and without a fault.
With an access key for each of 2,500 listing clients, a metadata server passed its memory bound, and nearly all listings timed out together.

**Cause.** Batched lookups, member lists, listings and watch scans shared one queue, which had been built for background work.

1. It slept for 1 ms after each slice of 0.5 ms, while it held one of its two slots.
2. It started a request for every key, and served them in slices. So all requests slowed down together, each with its iterators open.
3. A command sent it hundreds of requests, and the first one that took 30 s ended the command.
4. A move of one shard's leadership failed the whole request, after its wait.

**Fix.** [Scan queues](../../docs/internals/scan-queues.md) describes the result.
