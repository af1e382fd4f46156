# Forms and links committed a body that failed its digest

Found by the tester of the S3 gateway, a model. A form with a `Content-MD5` or `x-amz-content-sha256` field, and a presigned
PUT with that header or lowercase parameter, stored a damaged body.

**Cause.** Forms bypassed the code that reads the digests, and a link's payload hash came only from what its signature names.

**Fix.** Both verify the digests wherever they are declared. A digest in a form's headers, which would cover its encoding, is
refused.

**Cost.** One SHA-256 pass for the uploads that declare one.

**Tests.** `TestFormUploadVerifiesDigestFields`, `TestPresignedPutVerifiesPayloadHash`.
