package shard

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A pass over lifecycle rules selects its targets by wall-clock times, any of which may be wrong.
// The shard therefore also requires the rule's age in shard time, which never runs faster than real time.

// newTimeStamp returns the shard time for a new row, or nil below Revision3.
func (t *transaction) newTimeStamp() *uint64 {
	if t.getRevision() < protocol.Revision3 {
		return nil
	}
	return new(t.state.ShardTimeMs)
}

// recordAgeOrigin follows advanceClock. No later change of a clock affects the ages of the rows without a stamp.
func (t *transaction) recordAgeOrigin() {
	if (t.state.AgeOrigin == nil) && !t.command.IsClockUnconfirmed && (t.getRevision() >= protocol.Revision3) {
		t.state.AgeOrigin = &row.AgeOrigin{ShardTimeMs: t.state.ShardTimeMs, UnixMs: t.computeSlowestUnixMs()}
	}
}

// computeAgeMs returns the shard time since a row's stamp or, if stampMs is nil, since its wall-clock time.
func (t *transaction) computeAgeMs(stampMs *uint64, unixMs int64) uint64 {
	origin := t.state.AgeOrigin
	switch {
	case stampMs != nil:
		return t.state.ShardTimeMs - *stampMs
	case origin == nil:
		return 0
	}
	return t.state.ShardTimeMs - origin.ShardTimeMs + uint64(max(origin.UnixMs-unixMs, 0))
}

// findTargetAgeMs returns the age of what the command would remove. isFound is false if there is no such row.
func (t *transaction) findTargetAgeMs() (ageMs uint64, isFound bool) {
	bucketID := t.command.BucketId
	key := t.command.Key
	switch operation := t.command.Operation.(type) {
	case *protocol.Command_Delete:
		current := t.getVersion(bucketID, key)
		if current != nil {
			return t.computeAgeMs(current.ModifiedMs, current.Object.ModifiedUnixMs), true
		}
	case *protocol.Command_DeleteVersion:
		retained := t.findRetained(bucketID, key, operation.DeleteVersion.VersionId)
		if retained != nil {
			return t.state.ShardTimeMs - retained.RetiredMs, true
		}
	case *protocol.Command_AbortUpload:
		upload := t.getUpload(bucketID, key, operation.AbortUpload.UploadId)
		if upload != nil {
			return t.computeAgeMs(upload.CreatedMs, upload.Upload.CreatedUnixMs), true
		}
	}
	return 0, false
}

// checkMinAge precedes the command's operation.
func (t *transaction) checkMinAge() *protocol.Error {
	if (t.command.MinAgeMs == 0) || (t.getRevision() < protocol.Revision3) {
		return nil
	}
	ageMs, isFound := t.findTargetAgeMs()
	// The first tick after a stamp may claim time from before it.
	ageMs -= min(ageMs, MaxTickElapsedMs+t.state.CommitMarginMs)
	if isFound && (ageMs < t.command.MinAgeMs) {
		return protocol.Errorf(protocol.Code_NOT_FOUND,
			"the target has an age of %d ms in shard time, expected at least %d ms", ageMs, t.command.MinAgeMs)
	}
	return nil
}
