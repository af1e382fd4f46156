package segment

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A fragment is unconfirmed from its write until Confirm or its delete. The index lists the unconfirmed
// fragments in a table of their own, so listing them reads no segment and does not depend on the store's size.
// Invariant: every unconfirmed fragment has an entry.

const uptimeSize = 8

// Uptime is the time in milliseconds for which a store has been open, summed over its runs. A crash sets it back to
// the last checkpoint, and no write time is later than that, so an age that is measured in it never exceeds the
// real age. It is positive; in the index, zero means that a fragment is confirmed or absent.
type Uptime int64

// Sub returns the duration from earlier to u.
func (u Uptime) Sub(earlier Uptime) time.Duration { return time.Duration(u-earlier) * time.Millisecond }

func (u Uptime) isPresent() bool { return u > 0 }

func appendUptime(encoded []byte, u Uptime) []byte { return byteOrder.AppendUint64(encoded, uint64(u)) }

func parseUptime(encoded []byte) (Uptime, bool) {
	if len(encoded) != uptimeSize {
		return 0, false
	}
	parsed := Uptime(byteOrder.Uint64(encoded))
	return parsed, parsed.isPresent()
}

// GetUptime returns the present Uptime.
func (s *Store) GetUptime() Uptime { return s.index.getUptime() }

// RecordUptime schedules a checkpoint, which saves the Uptime, even if nothing else changes.
func (s *Store) RecordUptime() { s.index.apply(nil, 0) }

func (x *index) getUptime() Uptime {
	return x.uptimeAtOpen + Uptime(time.Since(x.openedAt).Milliseconds())
}

// UnconfirmedFragment is an element of ScanUnconfirmed's result.
type UnconfirmedFragment struct {
	ID protocol.FragmentID
	// Since is when the fragment was written, recovered or passed to Unconfirm.
	Since Uptime
}

// ScanUnconfirmed is ScanFragments for the unconfirmed fragments. After a rebuild of the index, that is all of them.
func (s *Store) ScanUnconfirmed(cursor []byte, limit int) (fragments []UnconfirmedFragment, next []byte, err error) {
	rows, next, err := s.index.scanUnconfirmed(cursor, limit)
	fragments = make([]UnconfirmedFragment, len(rows))
	for i, scanned := range rows {
		fragments[i] = UnconfirmedFragment{ID: scanned.id, Since: scanned.value}
	}
	return fragments, next, err
}

// Confirm removes fragments from the unconfirmed ones. A crash before the next checkpoint undoes it.
// requestedAt precedes the request for their verdicts. A fragment that was written since then stays unconfirmed: it may
// be a duplicate write that followed the delete of the judged copy, and no shard repeats that delete.
func (s *Store) Confirm(ids []protocol.FragmentID, requestedAt Uptime) error {
	return s.updateFragments(ids, func(id protocol.FragmentID) error {
		return s.index.confirmFragment(id, requestedAt)
	})
}

// updateFragments runs update on the maintainer, so that no delete comes between its check and its change.
func (s *Store) updateFragments(ids []protocol.FragmentID, update func(protocol.FragmentID) error) error {
	if len(ids) == 0 {
		return nil
	}
	s.waitForUnconfirmedBacklog()
	return s.submit(task{action: func() error {
		if s.index.isUnconfirmedBacklogFull() {
			return s.newBacklogError()
		}
		for _, id := range ids {
			err := update(id)
			if err != nil {
				return err
			}
		}
		return nil
	}})
}

// waitForUnconfirmedBacklog paces the confirmation of a rebuilt index. Each refusal would end the collector's round,
// and each round scans all remaining rows. On a full disk it returns, as the checkpoint may need the round's deletes.
func (s *Store) waitForUnconfirmedBacklog() {
	const pollInterval, timeout = 100 * time.Millisecond, time.Minute
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	for (ctx.Err() == nil) && s.index.isUnconfirmedBacklogFull() && (s.GetStats().FreeBytes > 0) {
		time.Sleep(pollInterval)
	}
}

func (x *index) isUnconfirmedBacklogFull() bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.recentUnconfirmed.countChanges() >= maxRecentEntryCount
}

func (x *index) confirmFragment(id protocol.FragmentID, requestedAt Uptime) error {
	since, err := x.getUnconfirmedSince(id)
	if (err != nil) || !since.isPresent() || (since >= requestedAt) {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.recentUnconfirmed.setRow(id, 0)
	x.markChangedLocked()
	return nil
}

// Unconfirm undoes Confirm, and is no more durable. It ignores the fragments that are absent or already unconfirmed.
func (s *Store) Unconfirm(ids []protocol.FragmentID) error {
	return s.updateFragments(ids, s.index.unconfirmFragment)
}

func (x *index) unconfirmFragment(id protocol.FragmentID) error {
	current, err := x.get(id)
	if err != nil || !current.isPresent() {
		return err
	}
	since, err := x.getUnconfirmedSince(id)
	if err != nil || since.isPresent() {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.recentUnconfirmed.setRow(id, x.getUptime())
	x.markChangedLocked()
	return nil
}

// getUnconfirmedSince returns zero for a fragment that is confirmed or absent.
func (x *index) getUnconfirmedSince(id protocol.FragmentID) (Uptime, error) {
	x.mutex.RLock()
	since, isKnown := x.recentUnconfirmed.getRow(id)
	if !isKnown {
		since, isKnown = x.frozenUnconfirmed.getRow(id)
	}
	x.mutex.RUnlock()
	if isKnown {
		return since, nil
	}
	since, _, err := readRow(x.getDatabase(), unconfirmedKeyPrefix, id, parseUptime)
	return since, err
}

// upgradeVersion builds the unconfirmed table of a version 0 index from its ConfirmedPosition, in one sequential
// scan. It runs before anything else uses the index, and can be repeated after a crash.
func (x *index) upgradeVersion() error {
	if (x.state.Version == indexVersion) || x.store.options.IsReadOnly {
		return nil
	}
	isNew := x.state.Position == 0
	if !isNew {
		// v0.1.0 may have reused the number of a segment that has a summary.
		err := x.store.removeStaleSummaries(nil)
		if err != nil {
			return err
		}
	}
	// After a downgrade, the table has rows that the earlier release did not maintain.
	err := visitRows(x.scanUnconfirmed, func(stale indexRow[Uptime]) error {
		return x.setUpgradedRow(stale.id, 0)
	})
	if err != nil {
		return err
	}
	err = visitRows(x.scanEntries, func(scanned indexRow[entry]) error {
		if scanned.value.getPosition() < x.state.Progress.ConfirmedPosition {
			return nil
		}
		return x.setUpgradedRow(scanned.id, x.uptimeAtOpen)
	})
	if err != nil {
		return err
	}
	x.state.Version = indexVersion
	return nil
}

func (x *index) setUpgradedRow(id protocol.FragmentID, since Uptime) error {
	x.recentUnconfirmed.setRow(id, since)
	if x.recentUnconfirmed.countChanges() < checkpointEntryCount {
		return nil
	}
	return x.writeCheckpoint(x.beginCheckpoint())
}
