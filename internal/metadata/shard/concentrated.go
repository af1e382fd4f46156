package shard

// A row of tableConcentrated marks a stripe that the loss of one zone makes unreadable. The state machine has no map,
// so each command that places fragments carries its leader's verdict. See docs/operations/zones.md.

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// MaxStripeMarks bounds the marks of one MarkStripes.
const MaxStripeMarks = 1024

// setConcentrated reads nothing while the shard has no marks and gains none.
func (t *transaction) setConcentrated(attemptID []byte, isConcentrated bool) {
	if !isConcentrated && (t.state.ConcentratedStripeCount == 0) {
		return
	}
	key := t.makeKey(tableConcentrated).addBytes(attemptID)
	if t.getRow(key, nil) == isConcentrated {
		return
	}
	if isConcentrated {
		t.setBytes(key, nil)
		t.state.ConcentratedStripeCount++
	} else {
		t.deleteRow(key)
		t.state.ConcentratedStripeCount--
	}
	t.saveState()
}

func (t *transaction) applyMarkStripes(request *protocol.MarkStripes) *protocol.Error {
	if t.command.PlacementEpoch < t.state.MinPlacementEpoch {
		return protocol.Errorf(protocol.Code_STALE_MAP, "the marks were computed at epoch %d, expected at least %d",
			t.command.PlacementEpoch, t.state.MinPlacementEpoch)
	}
	for _, mark := range request.Marks {
		stripe := t.getAttempt(mark.AttemptId).GetStripe()
		// The entry that has moved a fragment meanwhile had a later verdict.
		if (stripe != nil) && slices.Equal(stripe.DiskIds, mark.DiskIds) {
			t.setConcentrated(mark.AttemptId, mark.IsConcentrated)
		}
	}
	if request.ScannedZoneEpoch != 0 {
		t.state.ScannedZoneEpoch = request.ScannedZoneEpoch
		t.saveState()
	}
	return nil
}

func validateMarkStripes(command *protocol.Command) error {
	if command.Revision < protocol.Revision4 {
		return newInvalidError("command has revision %d, expected at least %d", command.Revision, protocol.Revision4)
	}
	marks := command.GetMarkStripes().GetMarks()
	for _, mark := range marks {
		_, err := protocol.ParseAttemptID(mark.GetAttemptId())
		if err != nil {
			return err
		}
	}
	return validateLength("mark list", len(marks), MaxStripeMarks)
}

// ScanConcentratedStripes is ScanStripes for the marked stripes.
func (s *Shard) ScanConcentratedStripes(db *pebble.DB, cursor []byte, limit int) (
	records []StripeRecord, nextCursor []byte, err error,
) {
	nextCursor, err = runSnapshotQuery(s, db, func(r *reader) ([]byte, error) {
		end := r.makeKey(tableConcentrated).computeEnd()
		for key := range r.scanRange(r.makeKey(tableConcentrated).addBytes(cursor), end) {
			attemptID := slices.Clone(r.trimTable(key))
			if len(records) == limit {
				return attemptID, nil
			}
			attempt := r.getAttempt(attemptID)
			if attempt.GetStripe() != nil {
				records = append(records, newStripeRecord(attemptID, attempt))
			}
		}
		return nil, nil
	})
	s.scannedRowCount.Add(int64(len(records)))
	return records, nextCursor, err
}
