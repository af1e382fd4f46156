# A call in a mount failed with another job's timeout

Found by a tester (a model).

**Symptom.** A call that began 18 s into an outage got `EIO` after 2 s, with a timeout of 20 s.

**Cause.** It had joined another call's lookup of a manifest, and returned that error.

**Fix.** After the failure of an older request, a call waits for another one until it has waited as long as the failed one took.

**Cost.** A request may outlast its caller by one timeout.

**Test.** `TestLateCallGetsAWholeTimeout`.

A reviewer (a model) started twelve reads, listings and stats 1.7 s apart in an outage. Each got its whole timeout, and no more.
