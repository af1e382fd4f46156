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
	err = current.CheckFixedFields(updated)
	if err != nil {
		return err
	}
	updated.ObjectLayout, err = d.chooseObjectLayout(updated.ObjectLayout)
	if err != nil {
		return err
	}
	updated.Epoch = current.Epoch
	updated.Revision = current.Revision
	updated.ZoneEpoch = current.ZoneEpoch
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
