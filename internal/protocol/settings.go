package protocol

import (
	"errors"
	"time"
)

// ReadLease returns how long a lookup protects its version from reclamation.
func (s *Settings) ReadLease() time.Duration { return time.Duration(s.ReadLeaseMs) * time.Millisecond }

// StageTimeout returns how long staged fragments may wait for their commit.
func (s *Settings) StageTimeout() time.Duration {
	return time.Duration(s.StageTimeoutMs) * time.Millisecond
}

// RepairDelay returns how long a server may be silent before its contents are rebuilt.
func (s *Settings) RepairDelay() time.Duration {
	return time.Duration(s.RepairDelayMs) * time.Millisecond
}

// ComputeIndexAge returns the age at which attempts are indexed by disk. A version that was
// superseded within a read lease of its commit has been reclaimed by then.
func (s *Settings) ComputeIndexAge() time.Duration { return 2*s.ReadLease() + s.StageTimeout() }

// ComputeDigestAge returns the age from which digests cover a fragment. It leaves time for the indexing.
func (s *Settings) ComputeDigestAge() time.Duration { return s.ComputeIndexAge() + s.StageTimeout() }

// ComputeRecentAge returns the age up to which the fragments of a reopened disk are checked one by one.
// It overlaps the ages that digests cover.
func (s *Settings) ComputeRecentAge() time.Duration { return s.ComputeDigestAge() + s.StageTimeout() }

// Validate checks each setting's range.
func (s *Settings) Validate() error {
	const minTimerMs = 1000
	switch {
	case s.GetShardCount() < 1 || s.ShardCount > MaxShardCount:
		return Errorf(Code_INVALID_ARGUMENT, "shard_count is %d, expected 1 to %d", s.GetShardCount(), MaxShardCount)
	case s.ReplicaCount != 1 && s.ReplicaCount != 3 && s.ReplicaCount != 5:
		return Errorf(Code_INVALID_ARGUMENT, "replica_count is %d, expected 1, 3 or 5", s.ReplicaCount)
	case s.DataFragmentCount < 1 || s.ParityFragmentCount < 1 ||
		uint64(s.DataFragmentCount)+uint64(s.ParityFragmentCount) > MaxStripeFragments:
		return Errorf(Code_INVALID_ARGUMENT,
			"data_fragments is %d and parity_fragments is %d, expected at least 1 each and at most %d together",
			s.DataFragmentCount, s.ParityFragmentCount, MaxStripeFragments)
	case min(s.ReadLeaseMs, s.StageTimeoutMs, s.MultipartTimeoutMs, s.RepairDelayMs) < minTimerMs:
		return Errorf(Code_INVALID_ARGUMENT,
			"read_lease (%d ms), stage_timeout (%d ms), multipart_timeout (%d ms) and repair_delay (%d ms) must "+
				"each be at least 1s",
			s.ReadLeaseMs, s.StageTimeoutMs, s.MultipartTimeoutMs, s.RepairDelayMs)
	case s.WriteIdRetentionMs < 2*s.StageTimeoutMs:
		return Errorf(
			Code_INVALID_ARGUMENT, "write_id_retention (%d ms) must be at least twice stage_timeout (%d ms)",
			s.WriteIdRetentionMs, s.StageTimeoutMs,
		)
	case s.InlineLimitBytes > MaxInlineBytes:
		return Errorf(
			Code_INVALID_ARGUMENT, "inline_limit is %d bytes, the limit is %d", s.InlineLimitBytes, MaxInlineBytes,
		)
	case s.MinFragmentBytes < 1 || s.MinFragmentBytes > MaxFragmentBytes/2:
		return Errorf(
			Code_INVALID_ARGUMENT, "min_fragment_size is %d bytes, expected 1 to %d", s.MinFragmentBytes,
			MaxFragmentBytes/2,
		)
	case s.ObjectLayout > LatestObjectLayout:
		return Errorf(
			Code_INVALID_ARGUMENT, "object_layout is %d, expected 1 to %d", s.ObjectLayout, LatestObjectLayout,
		)
	case s.RepairBytesPerSecond == 0 || s.ScrubBytesPerSecond == 0:
		return Errorf(
			Code_INVALID_ARGUMENT, "repair_rate (%d) and scrub_rate (%d) must be positive", s.RepairBytesPerSecond,
			s.ScrubBytesPerSecond,
		)
	}
	return nil
}

// CheckFixedFields returns an error that names each field of updated that differs from s, although it cannot change
// once the cluster exists.
func (s *Settings) CheckFixedFields(updated *Settings) error {
	var errs []error
	for _, fixed := range []struct {
		name             string
		current, updated uint64
	}{
		{"shard_count", uint64(s.ShardCount), uint64(updated.ShardCount)},
		{"read_lease_ms", s.ReadLeaseMs, updated.ReadLeaseMs},
		{"write_id_retention_ms", s.WriteIdRetentionMs, updated.WriteIdRetentionMs},
	} {
		if fixed.current != fixed.updated {
			errs = append(errs, Errorf(Code_INVALID_ARGUMENT,
				"%s was fixed at %d when the cluster was created, so it cannot become %d",
				fixed.name, fixed.current, fixed.updated))
		}
	}
	return errors.Join(errs...)
}
