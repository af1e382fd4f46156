# `mc watch` got a signature error instead of 501

Found by a tester (a model). `mc mirror --watch` blamed the secret key, and retried without end.

**Cause.** mc signs the values of its repeated parameter `events` in the order of the request, and Signature Version 4 sorts them.

**Fix.** The gateway refuses that extension of MinIO before it checks the signature. The answer reveals nothing about a bucket or a key.

**Test.** `TestListeningForNotificationsIsNotImplemented`.

A reviewer (a model) tried four forms of `mc watch` and `mc mirror --watch`. Each said that watching is not supported.
