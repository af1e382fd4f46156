# A throttled S3 store was never compared

Found by a tester (a model). At Amazon's 5,500 requests a second, each command exited with 6 within a second.

**Cause.** The SDK tries three times in 0.15 s, and one failure discarded the lookups of 16,000 keys.

**Fix.** A request that gets 503 or 429 is repeated with a growing delay until the timeout. It keeps its slot, which lowers the rate without a window of its own. A delete is repeated together with its confirmation.

**Test.** `TestThrottledS3StoreOnlyDelaysMirror`. [The design](../mirror.md) has the safety argument and the cost.
