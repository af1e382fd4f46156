# A literal semicolon in a query got 400

**Found by** the tester of the gateway, a model. A presigned URL failed if an HTTP library sent its `%3B` as `;`, which RFC 3986 allows.

**Cause.** Go's `url.ParseQuery` refuses a semicolon.

**Fix.** The gateway escapes it before parsing, so it is text and never a separator. This has no cost.

**Test.** `TestSemicolonInQueryIsText`.
