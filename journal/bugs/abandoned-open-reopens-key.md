# An abandoned request reopened a key in mid-read

Found by the tester of the S3 gateway, a model. A HEAD timed out at a paused gateway, and its retry opened the key elsewhere.
After an overwrite the gateway resumed, and the reader's next range had new bytes.

**Cause.** Only reopens of large objects were deferred, and the deferral relied on net/http noticing the disconnect within a round trip.

**Fix.** A lookup never moves a session to other content. It returns the version with `needs_reopen`. The gateway then asks the kernel
whether the client has closed the connection, and otherwise moves the session to exactly that version. Listings do the same.

**Safety.** The version was read while the client still waited, so any retry opens that version or a later one. The higher version wins,
so the second message is harmless however late it is. This needs the client's close to have reached the gateway: a load
balancer must pass it on, and it must not be held up for longer than the retry and the overwrite take.

**Cost.** One more lookup when a reader reads a small key again after an overwrite. Below revision 3, the earlier deferral remains, with the new check.

**Rejected.** Comparing signed dates: they have whole seconds, and the processes behind one address need not share a clock.

**Tests.** `TestAbandonedRequestReopensNoSession`, `TestPeerCloseIsDetectedWithoutRead`.
