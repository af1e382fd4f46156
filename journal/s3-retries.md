# Recognizing a retried S3 write

## Invocation IDs repeat

The gateway derived a write ID from every `amz-sdk-invocation-id`. Two processes forked from one pyarrow parent send the
same IDs, so the second put or delete got the first one's result and did nothing. `check_pyarrow.py` reproduces both.

| SDK | Source | Generator | Trusted |
|---|---|---|---|
| botocore, and so boto3, aiobotocore and the AWS CLI | `botocore/endpoint.py` | `uuid.uuid4` | yes |
| Go v2 | `aws/middleware/middleware.go` | `crypto/rand` | yes |
| JavaScript v3 | the retry middleware, `packages/uuid/src/v4.ts` | `crypto.randomUUID` | yes |
| Java v2 | `ApplyTransactionIdStage.java` | `java.util.Random`; the JVM forks only to execute another program | yes |
| C++ | `source/utils/UUID.cpp` | a thread-local Mersenne Twister | no |
| Rust | `aws-runtime/src/invocation_id.rs` | a `fastrand` generator for each client | no |

Java is the weakest entry: two JVMs that are restored from one memory snapshot could repeat IDs. It stays because v0.1.0
promised it. The list allows instead of denying, because the two errors differ: wrong trust loses a write, and wrong
distrust makes a retry a new write.

Rejected: trusting the ID only if `amz-sdk-request` says that the attempt is not the first. If a child's first attempt is
lost, its retry still finds its sibling's outcome.

## Copies and completions

The shard compares a retry's content with the first try's. A copy's content is its source, which may have changed, so a
retry with `x-cpstore-write-id` got 400 although it had committed. A copy onto itself always did, since its implicit
condition names the version that it replaces.

Returning the recorded outcome after every conflict would have been one line, but reports success for a write ID that the
caller reused with another source. The test for that showed that v0.1.0 already did so when the source or the upload was
absent. Retries also lost their ETag or checksum once the destination was overwritten.

So the commit carries a receipt, which the shard stores with the outcome: a digest of the request, the ETag and the checksum.
Ordinary puts have none, so their outcome rows do not grow. An outcome from before the upgrade has none either. The gateway
then consults the object if it is still current; otherwise an explicit write ID gets 500, which claims nothing.

A completion's write ID hashed `%#v` of a struct, so a new field would have changed every ID in mid-upgrade. A tidier
encoding would have done the same. The old bytes are now written out field by field, and a test holds their digests.

## A refusal must be final

A retried copy got 412 because its source had changed, while the first try's commit was still in transit. The gateway had only
read the outcome, found none, and refused. The first try then replaced a put that followed the 412. Now a 4xx status of a copy
is preceded by a resolve, which either finds the first result or records an abort. That costs one log entry per refused copy.

The other writes, checked for the same fault:

| Write | Finding |
|---|---|
| Put, delete | A condition fails inside the log, under the same write ID. `BadDigest` and `RequestTimeout` concern one try, and SDKs retry them, so they must not abort |
| Completion | The commit checks the parts again. An explicit write ID is now aborted. A derived one must not be: the client may send the missing part and repeat the same request |
| Part | A late try can replace a part, but the completion compares ETags |
| DeleteObjects | It listed the codes that fail the whole call and had missed `SlowDown`; it now lists those that concern one key. It also cancelled its other deletes after a failure, which left them unsettled |
