# An upload that outlasted `write_id_retention` failed

Found by the tester of the S3 gateway, a model. An SDK's PutObject got 500 after its last byte, on its first try.

**Cause.** The write ID that the gateway derives from the invocation ID was dated by the request's signature.

**Fix.** During the upload of a write with an `IdempotencyKey` and an `IssuedAt`, the client queries its outcome every quarter of the retention.
If there is none, the issue time moves to the start of that query.

**Safety.** The query fails if an outcome may have been dropped. One that is recorded later is kept for the retention from then,
so the commit finds it or gets `ErrWriteIDExpired`. Dating the commit by the present time would instead let a slow retry commit a second time.

**Limit.** A retry of a committed write that itself outlasts the retention still gets 500, as does such an upload with `x-cpstore-write-id`.

**Cost.** One timer per put with an invocation ID.

**Test.** `TestUploadOutlastsWriteIDRetention`.
