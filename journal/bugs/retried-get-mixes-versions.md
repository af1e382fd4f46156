# A retry after a cut body mixed two versions

Found by the tester of the S3 gateway, a model. boto3, AWS CLI 2.9 and s5cmd repeat a cut GET into the same file. After an overwrite by a shorter
object, the old tail remained.

**Cause.** The repeated GET reopened the key.

**Fix.** A whole GET of `aws s3`, or of boto3's transfer manager (feature ID `G`), continues if the opened object is above 256 KiB. Both tools
send a HEAD or a listing before each download, so one that starts after the overwrite is served.

**Cost.** An overwrite between that request and the first GET now fails the download. Smaller objects are exempt, and so not protected: downloads of a
manifest with many writers would nearly always fail.

**Open for s5cmd.** It has the `User-Agent` of the Go SDK's downloader, which needs no HEAD. The gateway need not see the cut. These two are the same to it:

| Client | Requests | Right answer to the last |
|---|---|---|
| `s5cmd cp` | HEAD; `bytes=0-52428799`, cut on the way; an overwrite; `bytes=0-52428799` | 412 |
| A program on that SDK with 50 MiB parts | HEAD; `bytes=0-52428799`; an overwrite; `bytes=0-52428799` of a new download | 206 |

**Tests.** `TestRepeatedGetOfTransferManagerDoesNotReopenKey`, and the known issue `s3/retried_get_mixes_versions`.
