# Neither `status` nor a log said that the witnesses had lost their state

Found by a tester (a model). Empty servers replaced the primary one of two racks, and a metadata server had restarted. Every request failed, and `status` said that the witnesses did not answer, although all did.

**Cause.** The verification logged only its first error, from when the witnesses were down. `status` used one text for a server without the lease and for an unverified one.

**Fix.** The verification logs each new error, at least 10 s apart. `status` says that a server with the lease is not verified, and refers to its log. No decision changes.

**Tests.** `TestVerificationLogsEachCauseOfItsFailureOnce` and `TestStatusSeparatesUnverifiedServerFromSilentWitnesses`, which failed without the fix. The tester's script passes. A second model has read the fix, and found no defect.
