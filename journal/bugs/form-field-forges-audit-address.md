# A form's field forged the audited address

**Found by** the tester of data protection, a model. Behind a trusted proxy, a field `x-forwarded-for` became the audit record's `client_address`.

**Cause.** A form's fields replace the request's headers, and did so for the proxy's header too.

**Fix.** No field sets `X-Forwarded-For` or `User-Agent`, whether or not the request has that header. This has no cost.
A presigned URL's parameters become only `x-amz-*`, `Content-Type` and `Content-MD5`.

**Test.** `TestFormFieldDoesNotSetAuditedAddress`.
