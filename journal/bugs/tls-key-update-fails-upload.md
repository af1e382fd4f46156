# A TLS key update failed an upload that had lasted 10 s

Found by the tester of the gateway, a model.

**Symptom.** The client got the alert "bad record mac". Java requests an update after 128 GiB on one connection.

**Cause.** TLS answers the update during a read, but reads did not renew the write deadline that the request's header had set.

**Fix.** Authentication and each read of the body renew it.

**Cost.** One more timer update for each request and each read.

**Tests.** `TestSocketStaysWritableDuringSlowUpload`. Go's TLS client cannot request an update, so the test writes to the socket itself.
