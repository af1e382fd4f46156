package metadata

import (
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/quota"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// quotaPolicies reads the policies of a quota.Ledger from the cached map.
type quotaPolicies struct {
	router *routing.Router
	// counted spares each command a scan of all nodes.
	counted atomic.Pointer[countedView]
}

type countedView struct {
	view                *clustermap.View
	metadataServerCount int
}

func newQuotaLedger(router *routing.Router) *quota.Ledger {
	policies := &quotaPolicies{router: router}
	return quota.New(quota.Options{GetPolicy: policies.getPolicy, FetchUsage: router.FetchBucketUsage})
}

func (p *quotaPolicies) getPolicy(bucketID protocol.BucketID) quota.Policy {
	view := p.router.View()
	bucket := view.Bucket(bucketID)
	if (bucket.GetQuotaBytes() == 0) || bucket.IsDeleted {
		return quota.Policy{}
	}
	counted := p.counted.Load()
	if (counted == nil) || (counted.view != view) {
		counted = &countedView{view: view}
		for _, node := range view.Nodes() {
			if (node.Role == protocol.Role_ROLE_METADATA) && (node.State != protocol.State_STATE_REMOVED) {
				counted.metadataServerCount++
			}
		}
		p.counted.Store(counted)
	}
	return quota.Policy{QuotaBytes: bucket.QuotaBytes, ServerCount: max(counted.metadataServerCount, 1)}
}
