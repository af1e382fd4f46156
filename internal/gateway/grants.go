package gateway

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// keyGrants checks what an authenticated access key may do, in the latest cached map.
type keyGrants struct {
	router *routing.Router
	keyID  string
}

// authorize checks the grants by bucket name.
func (g keyGrants) authorize(bucket string, permission clustermap.Permission, target clustermap.Target) error {
	_, err := g.router.View().AuthorizeName(g.keyID, bucket, permission, target)
	if err != nil {
		return apierror.AccessDenied.Errorf("%v", err)
	}
	return nil
}

// authorizeAny passes a caller with any grant in bucket.
func (g keyGrants) authorizeAny(bucket string) error {
	return g.authorize(bucket, clustermap.AnyPermission, clustermap.RequireAnyKey(""))
}

// authorizeBucketChange passes a caller that may create, configure and delete buckets.
func (g keyGrants) authorizeBucketChange() error {
	return g.authorize(clustermap.AllBuckets, clustermap.Write, clustermap.RequireAllKeys(""))
}

// checkRevocation stops a transfer in progress. A key's grants never change, so only revocation matters.
func (g keyGrants) checkRevocation() error {
	key := g.router.View().Key(g.keyID)
	if key == nil || key.IsRevoked {
		return errInvalidAccessKey
	}
	return nil
}
