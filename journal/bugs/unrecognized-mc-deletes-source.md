# An unrecognized `mc mv` deleted a source that it had truncated

Found by a tester (a model), with mc under the name `mc-mirror`, and with the product `mcli/2025.08.13`.

**Cause.** [The gateway](mc-under-other-name-deletes-source.md) exempted each product that starts with `mc-mirror`, and needed the name `mc` or a release tag.

**Fix.** The exemption is gone: `mc mirror --remove` lists its target first, which reopens the keys. With any other product of minio-go, a request is mc's if it has mc's `Accept-Encoding`.
In traces of mc 2025-08-13, that is `identity` on a GET, and `zstd,gzip` on a listing or a delete. Its HEAD has none, so such a build uses the reader without a tool's name.

**Rejected.** mc's rules for every program on minio-go that names a product. Its own put would no longer reopen a key, and its delete after two GETs would get 412. Those programs exist, and no such build of mc was found.

**Cost.** A lookup for each delete of `mc mirror --remove`. With `--watch`, which lists nothing, that delete can get 412 after a lost session.

**Limits.** A `User-Agent` without minio-go, or another product behind a proxy that rewrites `Accept-Encoding`: `TestKnownIssueUnrecognizedMcDeletesTruncatedSource`. An upload by the same reader reopens the key for such a build.

**Tests.** `TestMoveOfMcKeepsChangedSourceUnderAnyProgramName`, `TestMoveOfMcKeepsChangedSourceUnderAnyVersion`.

**Review.** A model that had not written the change found that it also matched the MinIO SDK for Python, whose `User-Agent` starts with `MinIO` too, and which sends `identity` with every request.
With the real SDK, a delete after two GETs got 412, and a listing let a later range continue in another version. The rule now needs the product `minio-go`: `TestMinIOPythonSDKIsNotClassifiedAsMc`.
