package node

import (
	"cmp"
	"math"
)

// descriptorShares divides the process's file descriptors, so that peers cannot take those that a node needs for its
// files. Over a quarter is left for the connections between nodes and for files outside the caches.
// docs/operations/deploy.md states the shares.
type descriptorShares struct {
	// clientCount limits the authenticated connections of access keys. With its reserve it is half of the limit.
	clientCount    int
	handshakeCount int
	// s3Count limits all connections of a gateway's port, with or without credentials.
	s3Count         int
	httpCount       int
	cachedFileCount int
}

func (n *Node) getDescriptorShares() descriptorShares {
	// The lower bound keeps every share above 0, which would select a default.
	const minLimit = 32
	limit := max(cmp.Or(n.environment.DescriptorLimit, math.MaxInt32), minLimit)
	return descriptorShares{
		clientCount: limit / 9 * 4, handshakeCount: limit / 16, s3Count: limit / 8 * 5, httpCount: limit / 32,
		cachedFileCount: limit / 8,
	}
}
