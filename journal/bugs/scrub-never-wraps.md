# Under sustained writes, the scrubber never returned to old data

The tester of storage, a model, overwrote a few keys faster than `scrub_rate`. A corrupt old fragment stayed unnoticed for as long as the
load lasted, while `status` was healthy.

A scrub went through the fragment IDs, which grow with time, and ended only at the end of the index. So it followed the new fragments for ever.

A scrub now records the store's position when it begins, and omits the fragments after it. The next scrub covers them, and a moved
fragment was verified when it was copied. A bound on the IDs' issue times was rejected, because it would trust the clocks of the server and the clients.

The index's state row gains one JSON field, which earlier releases ignore. A scrub that an earlier release began gets its bound at its next page.

Test: `TestScrubReturnsToOldFragmentsUnderSustainedWrites`.
