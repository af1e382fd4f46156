package protocol

// A revision names a set of behaviours that all metadata servers must share: what log entries do, and
// which messages replicas exchange. A server keeps to Settings.revision, which the control group raises
// once every metadata server supports the next one, so a cluster can be upgraded one node at a time.
// Clients, gateways and storage servers of the previous release work at every revision. Earlier releases are refused,
// so the revisions below MinRevision occur only in stored data.
const (
	// Revision0 is the behaviour of v0.1.0.
	Revision0 uint32 = iota
	// Revision1 is the behaviour of v0.2.0.
	Revision1
	// Revision2 is the behaviour of v0.3.0.
	Revision2
	// Revision3 is the behaviour of v0.4.0.
	Revision3
	// Revision4 is the behaviour of v0.5.0.
	Revision4
	// Revision5 is the behaviour of v0.6.0.
	Revision5

	// MinRevision is that of the earliest release that runs beside this one.
	MinRevision = Revision3
	// LatestRevision is the highest revision that this binary supports.
	LatestRevision = Revision5
)

// UpgradeAdvice ends the error that refuses a node before MinRevision.
const UpgradeAdvice = "upgrade every node to v0.4.0 first, or stop all nodes and start them all on the new release"

// GetEffectiveRevision returns the revision of new log entries and replica messages. It exceeds s.Revision only in a
// map of a release before v0.4.0, which the control group updates with its first change.
func (s *Settings) GetEffectiveRevision() uint32 { return max(s.GetRevision(), MinRevision) }
