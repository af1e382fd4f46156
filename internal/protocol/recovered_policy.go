package protocol

import "cmp"

// MarkRecovered records in p that the recovery at recoveryEpoch may have lost a successor of surviving.
// surviving may be nil, or p itself.
func (p *RetentionPolicy) MarkRecovered(surviving *RetentionPolicy, recoveryEpoch uint64) {
	survivingEpoch := surviving.GetEpoch()
	if surviving.GetIsRecovered() {
		survivingEpoch = surviving.SurvivingEpoch
	}
	p.IsRecovered = true
	p.SurvivingEpoch = survivingEpoch
	p.RecoveryEpoch = recoveryEpoch
}

// MergeLostPolicy returns what a shard stores for the map's policy p, in place of stored, which may be nil.
// If a recovery has lost stored, the result protects every version for as long as either of the two does.
func (p *RetentionPolicy) MergeLostPolicy(stored *RetentionPolicy) *RetentionPolicy {
	merged := &RetentionPolicy{Epoch: p.Epoch, RetentionMs: p.RetentionMs, Versioning: p.Versioning}
	isDifferent := (stored.GetRetentionMs() != p.RetentionMs) || (stored.GetVersioning() != p.Versioning)
	predatesRecovery := stored.GetEpoch() < cmp.Or(p.RecoveryEpoch, p.Epoch)
	mayBeLost := stored.GetIsRecovered() || (isDifferent && predatesRecovery)
	if !p.IsRecovered || !mayBeLost || (stored.GetEpoch() <= p.SurvivingEpoch) {
		return merged
	}
	merged.IsRecovered = true
	merged.Versioning = cmp.Or(p.Versioning, stored.Versioning)
	if max(p.RetentionMs, stored.RetentionMs) > 0 {
		// Versioning alone keeps versions without a limit, but only a retention protects them from deletes.
		merged.RetentionMs = min(max(p.GetLifetimeMs(), stored.GetLifetimeMs()), MaxRetentionMs)
	}
	return merged
}

// MayDifferInShards reports whether the shards may apply a successor of the map's policy p that recovery, the control
// group's latest, has lost. Either may be nil.
func (p *RetentionPolicy) MayDifferInShards(recovery *Recovery) bool {
	return (recovery != nil) && (p.GetIsRecovered() || (p.GetEpoch() <= recovery.Epoch))
}
