package control

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// raiseRevision sets the cluster's revision to the lowest one among the metadata servers. A server that
// is down counts until it is removed, since it may return with its earlier release.
func (d *draft) raiseRevision() {
	revision := protocol.LatestRevision
	for _, node := range d.Nodes {
		if node.Role == protocol.Role_ROLE_METADATA && node.State != stateRemoved {
			revision = min(revision, node.Revision)
		}
	}
	d.Settings.Revision = max(d.Settings.Revision, revision)
}

// checkRevision refuses a metadata server that could not apply the cluster's log entries, and any node that could not
// serve its objects.
func (d *draft) checkRevision(node *protocol.Node) error {
	if node.Role == protocol.Role_ROLE_METADATA && node.Revision < d.Settings.Revision {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"metadata server %q supports revision %d, but the cluster is at revision %d; install a newer release",
			node.Name, node.Revision, d.Settings.Revision)
	}
	return cmp.Or(d.checkObjectLayout(node), d.checkAuditingGateway(node))
}
