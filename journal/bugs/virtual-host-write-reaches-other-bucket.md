# A write reached another bucket than its host named

Found by the tester of failures that other stores have reported, a model. Without `domain`, `aws s3 rm
s3://scratch/runs/42/x` with virtual hosts deleted `42/x` of bucket `runs`. With `public_url` below `domain`, an upload link
wrote to the bucket that is named like its first label.

**Cause.** Every host outside `domain` was taken for path style, and every host below it for a bucket.

**Fix.** The gateway's own names select path style. Another host is refused if it begins with an existing bucket's name and a
dot, or is below one of those names. An own name that is also an existing bucket's virtual host is refused, and a
`public_url` below `domain` is invalid.

**Cost.** Path style through an alias whose first labels are a bucket's name needs that alias as `public_url` or `domain`.

The virtual host of a bucket that does not exist, below a name that the gateway does not know, still cannot be told from a
load balancer's name. Refusing every unknown host would stop all clusters behind a load balancer without `public_url`.

**Tests.** `TestVirtualHostOutsideDomainIsRefused`, `TestOwnHostBelowDomainSelectsNoBucket`, `TestGatewayDomainIsValidated`.
