package control

import "github.com/curlew-genomics/cpstore/internal/protocol"

// updateSettings replaces the settings that had the epoch settings.Epoch.
// Their epoch advances even if no value changes, so that a delayed earlier update is refused.
func (d *draft) updateSettings(settings *protocol.Settings) error {
	err := settings.Validate()
	if err != nil {
		return err
	}
	current := d.Settings
	updated := settings.CloneVT()
	for _, fixed := range []struct {
		name             string
		current, updated uint64
	}{
		{"shard_count", uint64(current.ShardCount), uint64(updated.ShardCount)},
		{"replica_count", uint64(current.ReplicaCount), uint64(updated.ReplicaCount)},
		{"data_fragments", uint64(current.DataFragmentCount), uint64(updated.DataFragmentCount)},
		{"parity_fragments", uint64(current.ParityFragmentCount), uint64(updated.ParityFragmentCount)},
		{"read_lease_ms", current.ReadLeaseMs, updated.ReadLeaseMs},
		{"write_id_retention_ms", current.WriteIdRetentionMs, updated.WriteIdRetentionMs},
		{"max_fragments_per_rack", uint64(current.MaxFragmentsPerRack), uint64(updated.MaxFragmentsPerRack)},
	} {
		if fixed.current != fixed.updated {
			return protocol.Errorf(
				protocol.Code_INVALID_ARGUMENT,
				"%s was fixed at %d when the cluster was created, so it cannot become %d", fixed.name, fixed.current,
				fixed.updated,
			)
		}
	}
	updated.Epoch = current.Epoch
	updated.Revision = current.Revision
	if updated.EqualVT(current) && (settings.Epoch != current.Epoch) {
		return nil
	}
	if settings.Epoch != current.Epoch {
		return protocol.Errorf(
			protocol.Code_PRECONDITION_FAILED, "the settings changed at epoch %d, but the request is based on epoch %d",
			current.Epoch, settings.Epoch,
		)
	}
	updated.Epoch = d.Epoch
	d.Settings = updated
	return nil
}
