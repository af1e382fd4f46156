# A presigned download mixed versions across a gateway's upgrade

Found by the tester of operations, a model. A read that opened through a gateway of v0.2.0 continued in new content through a newer one.

**Cause.** v0.3.0 added the query to the reader's ID, so the two gateways named different readers.

**Fix.** While a gateway of v0.2.0 is active, newer ones use its ID. Afterwards, a presigned continuation without a session adopts the session with that ID.

**Cost.** During such an upgrade the URLs of one signer are one reader, as in v0.2.0. The earlier ID is also that of requests which are signed in their
header, so a URL's first request can be refused if it is a later range, and the same tool on the same host has opened older content with the signer's key.
Gateways of v0.3.0 still differ from those of v0.2.0.

The fix and its test were removed in v0.5.0, which runs beside no gateway of v0.2.0.
