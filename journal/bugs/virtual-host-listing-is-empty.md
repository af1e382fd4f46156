# A virtual-host listing was empty

Found by the tester of failures that other stores have reported, a model. Through a gateway without `domain`, a listing of
`BUCKET.host` got status 200 and no keys, so `aws s3 sync --delete` deleted the local files.

**Cause.** The request named no bucket in its path, so it was ListBuckets, which ignored the listing's parameters. Nothing
validated `domain`, and a final dot in the host defeated it.

**Fix.** ListBuckets refuses the parameters of an object listing, and [a host that seems to name a bucket is
refused](virtual-host-write-reaches-other-bucket.md). `domain` must be a host name, and a final dot is ignored.

**Cost.** A gateway with a port or a wildcard in `domain`, which never selected a bucket, no longer starts.

**Tests.** `TestVirtualHostOutsideDomainIsRefused`, `TestVirtualHostMayEndInDot`, `TestGatewayDomainIsValidated`.
