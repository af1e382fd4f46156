package protocol

// HasUnconfirmedRecovery reports whether the group, which may be nil, awaits the operator's confirmation of a recovery.
func (g *Group) HasUnconfirmedRecovery() bool {
	return g.GetRecovery() != nil && !g.Recovery.IsConfirmed
}
