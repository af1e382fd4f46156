package control

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
)

// earlierClusterTimeout is many times the interval at which a node retries the metadata servers.
const earlierClusterTimeout = 30 * time.Second

// isGenerationUnconfirmed returns ClusterMap.is_generation_unconfirmed for a reply with view.
func (s *Service) isGenerationUnconfirmed(view *clustermap.View) bool {
	return (s.options.CheckGenerationLease() != nil) || s.mayShadowEarlierCluster(view)
}

// mayShadowEarlierCluster reports whether the cluster has never had a bucket, while a node or client of another genesis
// still calls this server. Its metadata servers have then started without their data, and must deny no bucket.
func (s *Service) mayShadowEarlierCluster(view *clustermap.View) bool {
	return s.options.Server.HasRefusedOtherGenesis(earlierClusterTimeout) && (len(view.Buckets()) == 0)
}
