# A failback waited 30 s for each 192 unreadable objects

Suspected by a tester, and reproduced in a simulation by a reviewer (both models). The failback of 800 files that a restore had left without fragments took 151 s.

**Cause.** Each read waited a whole request timeout for its fragments, and 192 ran at a time.

**Fix.** The reads of a batch share that timeout, as those of `publish` do.

**Safety.** A read of the target that ends early causes a needless write of equal content. One of the source fails its key, as its own timeout would.

**Test.** `TestFailbackWaitsOnceForManyReclaimedObjects`.

A second reviewer (a model) has read the fix, and found no defect.
