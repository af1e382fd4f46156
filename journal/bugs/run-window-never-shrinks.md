# `publish` still timed out at 6 MB/s, and with a high concurrency

Found by the tester of the client's fixes, a model. 14 files of 20 MiB failed in 5 of 8 tries at 6 MB/s. 160 files of 2 MiB with `--concurrency 256` always failed at 7 MB/s.

**Causes.**

- The [run's window](publish-times-out-on-slow-link.md) only grew. A file of 20 MiB ends with a small stripe, which can be prompt while the large ones beside it are slow.
- A put waited for the window while it held admission slots, so others timed out in admission.
- The wait for admission timed out although the run's own transfers were completing. That also failed a download with a concurrency of 512 in a simulated cluster.

**Fix.** The window starts at one stripe, shrinks by each slow transfer, and grows only while it is in use. A put enters it before admission.
An operation of a run times out in admission only if none of those operations was answered within the timeout.

**Measured.** With a shrinking window at 6 MB/s, the slowest stripe of four runs took 16.5 to 22.2 s with an initial window of three stripes, and 8.6 to 8.8 s with one. Every run took 77 or 78 s.

**Cost.** A run needs up to two more round trips to reach its full rate. While transfers take over 3 s, it has 24 MiB in flight, like a single put.
After the last answer, a wait for admission lasts for up to twice the timeout.

**Tests.** `TestTransferWindowFollowsTransferDuration`, `TestRunWithHighConcurrencySucceedsOnASlowLink` and `TestUnboundedQueueTimesOutOnlyWithoutAnswers` fail without the fixes.
