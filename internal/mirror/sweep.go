package mirror

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

const (
	// maxAbsenceCount bounds Mirror.absenceTimes. The delay of a further copy starts once there is room.
	maxAbsenceCount = 12_000_000
	// absenceRecordBytes is the size of an element in the state file: its key and its value, little-endian.
	absenceRecordBytes = 16
)

// sweep is the state of one search for obsolete copies. A copy is obsolete if the source lacks its key,
// or if it is immutable and the source has other content.
type sweep struct {
	*Mirror
	// foundTimes becomes Mirror.absenceTimes.
	foundTimes map[uint64]int64
	// dueManifestKeys and hasDueFiles describe the copies whose delay has passed.
	dueManifestKeys         []string
	hasDueFiles             bool
	pendingCount, keptCount int64
}

// sweepTarget deletes the copies that have been obsolete for the delay: the manifests first, the outermost first.
func (m *Mirror) sweepTarget(ctx context.Context) error {
	err := m.loadAbsenceTimes()
	if err != nil {
		return err
	}
	s := &sweep{Mirror: m, foundTimes: map[uint64]int64{}}
	err = s.forEachCandidateBatch(ctx, s.recordObsoleteCopies)
	if err != nil {
		return err
	}
	m.absenceTimes = s.foundTimes
	m.status.updateCounters(func(status *Status) { status.PendingDeleteCount = s.pendingCount })
	if s.keptCount > 0 {
		m.options.Logger.Warn("copies are not deleted, since a recovery of the source may have lost their originals",
			"count", s.keptCount)
	}
	err = m.saveAbsenceTimes(ctx)
	slices.SortFunc(s.dueManifestKeys, func(a, b string) int {
		return cmp.Compare(strings.Count(a, "/"), strings.Count(b, "/"))
	})
	for index := 0; (err == nil) && (index < len(s.dueManifestKeys)); index++ {
		err = s.deleteDueCopies(ctx, s.dueManifestKeys[index:index+1])
	}
	if (err == nil) && s.hasDueFiles {
		err = s.forEachCandidateBatch(ctx, func(ctx context.Context, keys []string) error {
			return s.deleteDueCopies(ctx, slices.DeleteFunc(keys, runfence.IsManifestKey))
		})
	}
	return err
}

// forEachCandidateBatch passes the target's keys that the source lacks, or whose immutable copy is a conflict.
func (s *sweep) forEachCandidateBatch(ctx context.Context, process func(context.Context, []string) error) error {
	isBlocked := map[string]bool{}
	for _, it := range s.status.selectProblems(func(p *problem) bool { return errors.Is(p.err, errImmutableCopy) }) {
		isBlocked[it.key] = true
	}
	for keys, err := range s.listTargetBatches(ctx) {
		var states []objectio.KeyState
		if err == nil {
			states, err = s.lookUpSource(ctx, keys, objectio.LookupBatchOptions{})
		}
		if err != nil {
			return err
		}
		var candidates []string
		for index, key := range keys {
			if (states[index].Info.Version == 0) || isBlocked[key] {
				candidates = append(candidates, key)
			}
		}
		err = process(ctx, candidates)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sweep) listTargetBatches(ctx context.Context) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		var keys []string
		for key, err := range s.target.listKeys(ctx, s.options.Prefix) {
			if err != nil {
				yield(nil, wrapSiteError("target", err))
				return
			}
			if s.isOwnKey(key) {
				keys = append(keys, key)
			}
			if len(keys) == maxBatchKeyCount {
				if !yield(keys, nil) {
					return
				}
				keys = nil
			}
		}
		yield(keys, nil)
	}
}

// findObsoleteCopies counts a copy instead, if the source may have lost it.
func (s *sweep) findObsoleteCopies(ctx context.Context, keys []string) (obsolete []targetObject, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	states, objects, err := s.lookUpBothSites(ctx, keys, false)
	if err != nil {
		return nil, err
	}
	isAtRisk, err := s.newRecoveryCheck(ctx)
	if err != nil {
		return nil, err
	}
	for index, object := range objects {
		if object.stamp.origin != s.origin {
			continue
		}
		if states[index].Info.Version != 0 {
			_, err := s.decideAction(ctx, states[index].Info, object)
			if !errors.Is(err, errImmutableCopy) {
				continue
			}
		}
		if isAtRisk(object) {
			s.keptCount++
		} else {
			obsolete = append(obsolete, object)
		}
	}
	return obsolete, nil
}

// newRecoveryCheck follows a lookup at the source. isAtRisk reports whether a recovery of the source may be the
// reason why that lookup did not find the version of which an object is a copy.
func (m *Mirror) newRecoveryCheck(ctx context.Context) (isAtRisk func(targetObject) bool, _ error) {
	view, err := m.source.RefreshView(ctx)
	if err != nil {
		return nil, wrapSiteError("source", err)
	}
	bucket, err := m.source.GetBucket(ctx, m.options.Bucket)
	if err != nil {
		return nil, wrapSiteError("source", err)
	}
	return func(object targetObject) bool {
		version := object.stamp.version
		copied := objectio.ObjectInfo{
			Bucket: m.options.Bucket, Key: object.Key, Version: version, VersionID: objectio.VersionID(version),
		}
		return (computeOrigin(m.clusterID, bucket) != m.origin) || objectio.MayPredateRecovery(view, copied)
	}, nil
}

func hashCopy(object targetObject) uint64 {
	return xxh3.HashStringSeed(object.Key, object.stamp.version)
}

func (s *sweep) isDue(object targetObject) bool {
	foundTime, isFound := s.absenceTimes[hashCopy(object)]
	return isFound && (s.status.readTime().UnixMilli()-foundTime >= s.options.DeleteDelay.Milliseconds())
}

func (s *sweep) recordObsoleteCopies(ctx context.Context, keys []string) error {
	obsolete, err := s.findObsoleteCopies(ctx, keys)
	now := s.status.readTime().UnixMilli()
	for _, object := range obsolete {
		hash := hashCopy(object)
		if len(s.foundTimes) < maxAbsenceCount {
			s.foundTimes[hash] = cmp.Or(s.absenceTimes[hash], now)
		}
		switch {
		case !s.isDue(object):
			s.pendingCount++
		case runfence.IsManifestKey(object.Key):
			s.dueManifestKeys = append(s.dueManifestKeys, object.Key)
		default:
			s.hasDueFiles = true
		}
	}
	return err
}

// deleteDueCopies compares keys again, since a delete must follow its observation.
func (s *sweep) deleteDueCopies(ctx context.Context, keys []string) error {
	objects, err := s.findObsoleteCopies(ctx, keys)
	objects = slices.DeleteFunc(objects, func(object targetObject) bool {
		// Reading each file of a run back would cost as much as its copy.
		return !s.isDue(object) || (!object.IsImmutable && (s.verifyStamp(ctx, object) != nil))
	})
	if len(objects) == 0 {
		return err
	}
	errorsByKey, err := s.target.deleteObjects(ctx, objects)
	err = errors.Join(wrapSiteError("target", err), s.restoreCurrentKeys(ctx, objects))
	if err != nil {
		return err
	}
	for key, deleteErr := range errorsByKey {
		switch {
		case deleteErr == nil:
			s.status.recordDelete()
		case !errors.Is(deleteErr, runs.ErrFileIsListed) && !isRace(deleteErr):
			err = fmt.Errorf("delete %q at the target: %w", key, deleteErr)
		}
	}
	return err
}

// restoreCurrentKeys follows the deletes of objects in an S3 store, where a late one can remove a newer copy.
// It compares their keys, and so copies those that the source holds now.
func (s *sweep) restoreCurrentKeys(ctx context.Context, objects []targetObject) error {
	if s.isTargetCluster() {
		return nil
	}
	d := s.newDispatcher(ctx, s.isFollowing)
	for _, object := range objects {
		d.addItem(&item{key: object.Key})
	}
	return d.finishItems(ctx)
}

func (m *Mirror) getStatePath() string {
	identity := fmt.Sprintln(m.origin, m.targetBucket, m.options.Prefix, m.options.ShareIndex, m.options.ShareCount)
	return filepath.Join(m.options.StateDirectory, fmt.Sprintf("%016x.deletes", xxh3.HashString(identity)))
}

func (m *Mirror) loadAbsenceTimes() error {
	if (m.absenceTimes != nil) || (m.options.StateDirectory == "") {
		return nil
	}
	encoded, err := os.ReadFile(m.getStatePath())
	if (err != nil) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.absenceTimes = map[uint64]int64{}
	// A damaged file only restarts the delays.
	records, sum := encoded[:max(len(encoded)-8, 0)], encoded[max(len(encoded)-8, 0):]
	if (len(encoded)%absenceRecordBytes != 8) || (binary.LittleEndian.Uint64(sum) != xxh3.Hash(records)) {
		return nil
	}
	for record := range slices.Chunk(records, absenceRecordBytes) {
		m.absenceTimes[binary.LittleEndian.Uint64(record)] = int64(binary.LittleEndian.Uint64(record[8:]))
	}
	return nil
}

// saveAbsenceTimes writes the records, and then their checksum.
func (m *Mirror) saveAbsenceTimes(ctx context.Context) error {
	if m.options.StateDirectory == "" {
		return nil
	}
	var encoded []byte
	for hash, foundTime := range m.absenceTimes {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, hash), uint64(foundTime))
	}
	encoded = binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
	err := os.MkdirAll(m.options.StateDirectory, 0o700)
	if err != nil {
		return err
	}
	return localfile.WriteFile(ctx, m.getStatePath(), func(file *os.File, _ bool) error {
		_, err := file.Write(encoded)
		return err
	})
}
