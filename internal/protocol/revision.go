package protocol

// A revision names a set of behaviours that all metadata servers must share: what log entries do, and
// which messages replicas exchange. A server keeps to Settings.revision, which the control group raises
// once every metadata server supports the next one, so a cluster can be upgraded one node at a time.
// Clients, gateways and storage servers of the previous release work at every revision.
const (
	// Revision0 is the behaviour of v0.1.0. This release replays and migrates its data, but does not run beside it.
	Revision0 uint32 = iota
	// Revision1 is the behaviour of v0.2.0.
	Revision1
	// Revision2 is the behaviour of v0.3.0.
	Revision2
	// Revision3 is the behaviour of v0.4.0.
	Revision3
	// Revision4 is the behaviour of v0.5.0.
	Revision4

	// LatestRevision is the highest revision that this binary supports.
	LatestRevision = Revision4
)

// NewRevision0Error refuses to run beside a node of v0.1.0, which cannot apply this release's log entries,
// and sends neither digests nor read sessions.
func NewRevision0Error(nodeName string) error {
	return Errorf(Code_PRECONDITION_FAILED, "node %q runs v0.1.0, which cannot run beside a release after v0.2.0; "+
		"upgrade every node to v0.2.0 first, or stop all nodes and start them on the new release", nodeName)
}
