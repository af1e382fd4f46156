package control

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
)

// earlierClusterTimeout is many times the interval at which a node retries the metadata servers.
const earlierClusterTimeout = 30 * time.Second

// isGenerationUnconfirmed returns ClusterMap.is_generation_unconfirmed for a reply with view.
func (s *Service) isGenerationUnconfirmed(view *clustermap.View) bool {
	return (s.options.CheckGenerationLease() != nil) || (len(s.listEarlierClusterHosts(view)) > 0)
}

// listEarlierClusterHosts returns the hosts that still call this server with another genesis, unless the cluster has
// had a bucket. Its metadata servers may then have started without their data, and must deny no bucket.
func (s *Service) listEarlierClusterHosts(view *clustermap.View) []string {
	if len(view.Buckets()) > 0 {
		return nil
	}
	return s.options.Server.ListHostsOfOtherGenesis(earlierClusterTimeout)
}
