package control

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// setInitialObjectLayout follows the raiseRevision of a genesis. The default is the latest layout that the metadata
// servers support.
func (d *draft) setInitialObjectLayout() {
	d.Settings.ObjectLayout = cmp.Or(d.Settings.ObjectLayout, protocol.LatestObjectLayout)
	d.Settings.ObjectLayout = d.Settings.GetEffectiveObjectLayout()
}

// chooseObjectLayout returns the value of Settings.object_layout after a request for a layout. 0 requests no change.
func (d *draft) chooseObjectLayout(requested uint32) (uint32, error) {
	current := d.Settings.GetEffectiveObjectLayout()
	if (requested == 0) || (requested == current) {
		return min(d.Settings.ObjectLayout, current), nil
	}
	if requested < current {
		return 0, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"object_layout is %d and never decreases, so it cannot become %d", current, requested)
	}
	// A revision counts only metadata servers, but storage servers and gateways must support the layout too.
	index := slices.IndexFunc(d.Nodes, func(node *protocol.Node) bool {
		return (node.State != stateRemoved) && (requested > protocol.ComputeMaxObjectLayout(node.Revision))
	})
	if index >= 0 {
		return 0, protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"object_layout %d needs %s on every node; upgrade or remove node %q",
			requested, protocol.GetObjectLayoutRelease(requested), d.Nodes[index].Name)
	}
	return requested, d.Settings.CheckObjectLayoutRevision(requested)
}

// checkObjectLayout refuses a node that does not support the cluster's object layout.
func (d *draft) checkObjectLayout(node *protocol.Node) error {
	layout := d.Settings.GetEffectiveObjectLayout()
	if layout > protocol.ComputeMaxObjectLayout(node.Revision) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"node %q does not support the cluster's object_layout %d; install %s or later",
			node.Name, layout, protocol.GetObjectLayoutRelease(layout))
	}
	return nil
}
