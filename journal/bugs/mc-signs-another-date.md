# `mc cp --checksum` sometimes sends an invalid signature

`TestClients/http/mc` failed once in CI with SignatureDoesNotMatch. Six loops of that command each failed within 120 repetitions, always on a request with a trailer.

**Cause.** For such a request, minio-go's `signV4` signs one `X-Amz-Date`, and then passes a new `time.Now()` to `StreamingUnsignedV4`, which overwrites the header.
If the second has changed, the signature is invalid, and the gateway rightly refuses it.

**Change.** None in the gateway. A user repeats the command, or omits `--checksum`.

**Test.** It first repeated the command after that error, which would also have hidden an intermittent fault of the gateway. Now a proxy restores the date
for which the AWS SDK computes the request's signature, and the command runs once. 120 of 120 runs passed, and the proxy corrected three requests, each by 1 s.
