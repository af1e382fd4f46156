package simcluster

import (
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// UseMinRevision keeps the cluster at protocol.MinRevision, as during a rolling upgrade.
// It replaces Options.ConfigureEnvironment.
func UseMinRevision(options *Options) {
	options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
		environment.Revision = protocol.MinRevision
	}
}

// UseLatestRevision reverses UseMinRevision for the nodes that start later.
func (c *Cluster) UseLatestRevision() { c.options.ConfigureEnvironment = nil }
