package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// sweep is the state of one search for obsolete copies. A copy is obsolete if the source lacks its key,
// or if the source has other content and the copy is immutable or a manifest.
type sweep struct {
	*Mirror
	// foundTimes becomes Mirror.absenceTimes.
	foundTimes map[uint64]int64
	// dueManifestKeys and hasDueFiles describe the copies whose delay has passed.
	dueManifestKeys []string
	hasDueFiles     bool
	// atRiskCount counts the due copies whose originals a recovery of the source may have lost.
	pendingCount, atRiskCount int64
	// problems holds up to maxProblemCount due copies that could not be checked or deleted.
	problems []runs.RunProblem
}

// obsoleteCopy is a delete, with the source's latest removal of its content, or 0 if the source has no record of one.
type obsoleteCopy struct {
	*change
	removalIndex uint64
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
	if s.atRiskCount > 0 {
		m.options.Logger.Warn("copies are not deleted, since a recovery of the source may have lost their originals",
			"count", s.atRiskCount)
	}
	if err == nil {
		m.status.recordSweepProblems(s.problems)
	}
	return err
}

// forEachCandidateBatch passes the target's keys that the source lacks, whose immutable copy is a conflict, or that are
// named like a manifest. So the conflicts of a run's files, which are bounded, cannot displace its manifest.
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
			if (states[index].Info.Version == 0) || isBlocked[key] || runfence.IsManifestKey(key) {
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

func (s *sweep) findObsoleteCopies(ctx context.Context, keys []string) (obsolete []obsoleteCopy, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	objects, err := s.target.lookUpObjects(ctx, keys)
	if err != nil {
		return nil, wrapSiteError("target", err)
	}
	options := objectio.LookupBatchOptions{IncludesMetadata: true, IncludesRemovals: true}
	states, err := s.lookUpSource(ctx, keys, options)
	if err != nil {
		return nil, err
	}
	for index, object := range objects {
		if !s.isOwnCopy(object) && (object.err == nil) {
			continue
		}
		source, removal := states[index].Info, states[index].Removal
		c := s.decideAction(ctx, source, object)
		if c.err != nil {
			s.recordKeptCopy(object.Key, c.err)
			continue
		}
		isBlocking := c.removesContent() && !c.isOptional && (object.IsImmutable || runfence.IsManifestKey(object.Key))
		if (source.Version != 0) && !isBlocking {
			continue
		}
		c.action = deleteObject
		checksum, _ := object.getRecordedChecksum()
		// A run that is often published with further changes must still replace its first copy.
		if (source.Version != 0) && (removal.Checksum != checksum) {
			removal.Index = 0
		}
		obsolete = append(obsolete, obsoleteCopy{c, removal.Index})
	}
	return obsolete, nil
}

// hashCopy changes with each write and each renewal of object, which show that the source had its content again.
func hashCopy(object targetObject) uint64 {
	return xxh3.HashString(fmt.Sprintln(object.Key, object.stamp.version, object.Version, object.renewalIndex))
}

func (o obsoleteCopy) hashRemoval() uint64 {
	return xxh3.HashStringSeed(fmt.Sprint(o.removalIndex), hashCopy(o.object))
}

// getFoundTime returns the start of the delay. A removal that no sweep has seen shows that the content had returned.
func (s *sweep) getFoundTime(o obsoleteCopy) (unixMs int64, isFound bool) {
	unixMs, isFound = s.absenceTimes[hashCopy(o.object)]
	_, isRemovalSeen := s.absenceTimes[o.hashRemoval()]
	return unixMs, isFound && (isRemovalSeen || (o.removalIndex == 0))
}

func (s *sweep) isDue(o obsoleteCopy) bool {
	foundTime, isFound := s.getFoundTime(o)
	return isFound && (s.status.readTime().UnixMilli()-foundTime >= s.options.DeleteDelay.Milliseconds())
}

func (s *sweep) recordObsoleteCopies(ctx context.Context, keys []string) error {
	obsolete, err := s.findObsoleteCopies(ctx, keys)
	now := s.status.readTime().UnixMilli()
	for _, o := range obsolete {
		foundTime, isFound := s.getFoundTime(o)
		if !isFound {
			foundTime = now
		}
		if len(s.foundTimes) < maxAbsenceCount {
			s.foundTimes[hashCopy(o.object)] = foundTime
			if o.removalIndex != 0 {
				s.foundTimes[o.hashRemoval()] = foundTime
			}
		}
		switch {
		case !s.isDue(o):
			s.pendingCount++
		case runfence.IsManifestKey(o.object.Key):
			s.dueManifestKeys = append(s.dueManifestKeys, o.object.Key)
		default:
			s.hasDueFiles = true
		}
	}
	return err
}

// deleteDueCopies compares keys again, since a delete must follow its observation.
func (s *sweep) deleteDueCopies(ctx context.Context, keys []string) error {
	obsolete, err := s.findObsoleteCopies(ctx, keys)
	if err != nil {
		return err
	}
	var changes []*change
	for _, o := range obsolete {
		if s.isDue(o) {
			changes = append(changes, o.change)
		}
	}
	err = s.checkReplaceable(ctx, changes...)
	if err != nil {
		return err
	}
	var objects []targetObject
	for _, c := range changes {
		if c.err == nil {
			objects = append(objects, c.object)
		} else {
			s.recordKeptCopy(c.object.Key, c.err)
		}
	}
	if len(objects) == 0 {
		return nil
	}
	errorsByKey, err := s.target.deleteObjects(ctx, objects)
	if errors.Is(err, objectio.ErrPermissionDenied) {
		// A manifest above the keys may not be fenced.
		for _, object := range objects {
			s.recordKeptCopy(object.Key, convertRefusal(err))
		}
		return nil
	}
	err = errors.Join(wrapSiteError("target", err), s.restoreCurrentKeys(ctx, objects))
	if err != nil {
		return err
	}
	for key, err := range errorsByKey {
		if err == nil {
			s.status.recordDelete()
		} else {
			s.recordKeptCopy(key, convertRefusal(err))
		}
	}
	return nil
}

// recordKeptCopy reports a due copy, unless it is kept by design, or the comparison of its key reports the conflict.
func (s *sweep) recordKeptCopy(key string, err error) {
	switch {
	case errors.Is(err, errSourceIsOlder):
		s.atRiskCount++
	case errors.Is(err, runs.ErrFileIsListed), errors.Is(err, errWriteOnce), errors.Is(err, errForeignObject):
	case !isRace(err) && (len(s.problems) < maxProblemCount):
		s.problems = append(s.problems, runs.RunProblem{Path: key, Err: fmt.Errorf("it is not deleted: %w", err)})
	}
}

// restoreCurrentKeys follows the deletes of objects, and copies those keys that the source holds now.
// In an S3 store, a late delete can even remove a newer copy.
func (s *sweep) restoreCurrentKeys(ctx context.Context, objects []targetObject) error {
	d := s.newDispatcher(ctx, s.isFollowing)
	for _, object := range objects {
		d.addItem(&item{key: object.Key})
	}
	return d.finishItems(ctx)
}
