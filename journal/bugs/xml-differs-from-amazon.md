# Valid XML that differed from Amazon's broke three clients

Found by a tester of S3 tools, a model.

| Client | Symptom | Cause | Fix |
|---|---|---|---|
| MinIO SDK for JavaScript | A listing of 1,200 keys never ended, or ended after 1,000 | It does not decode `NextMarker`, which Amazon sends only with a delimiter | Likewise |
| AWS CRT (awscrt 0.31.2) | The ETag of a multipart upload kept `&#34;`, so conditions on it got 412 | It decodes only `&quot;` | The five named entities |
| boto3 | It could not parse the error for an STS request | The query protocol has the root element `ErrorResponse` | Such a request gets 501 in that form |

With a delimiter, the S3 API requires an encoded `NextMarker`, so the MinIO SDK's defect remains there. `TestKnownIssueUndecodedNextMarkerRepeatsPage` sends its requests.
A reviewer (a model) agrees: a marker that is not encoded would be wrong for each client that decodes it. Only a rule for that SDK's `User-Agent` could serve both, which was not tried.

**The other elements.** The six listings were compared with the model of S3 in botocore 1.43.107. ListParts had an `Initiated` that the API lacks, and ListBuckets lacked `BucketRegion` and the parameter `bucket-region`.
Both are corrected. Object listings omit the optional `ChecksumAlgorithm` and `ChecksumType`, since a listing reads no attributes. Two listings send their next markers on the last page too, where the API gives them no meaning.

**Tests.** `internal/gateway/wire_format_test.go`.
