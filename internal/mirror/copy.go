package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

const (
	// batchBudgetBytes bounds the batches in progress: their small objects, and keyWeightBytes for each key.
	batchBudgetBytes = 384 << 20
	keyWeightBytes   = 3 << 10
	// readBudgetBytes bounds the reads of small objects in flight. Each weighs at least minReadWeightBytes.
	readBudgetBytes    = 48 << 20
	minReadWeightBytes = 32 << 10
	// An object that is copied alone weighs its size, within these bounds. maxStreamCount large ones fit a budget.
	minStreamWeightBytes = 1 << 20
	maxStreamWeightBytes = 16 << 20
	maxStreamCount       = 12
	// maxRequestCount bounds the puts that one batch has in flight.
	maxRequestCount = 256
)

// copyObjects is the processor of keys that are no manifests.
func (m *Mirror) copyObjects(ctx context.Context, items []*item) error {
	return m.locks.runLocked(ctx, items, func(items []*item) error {
		var oldestTime time.Time
		singles, err := m.copyBatch(ctx, items)
		if err != nil {
			return err
		}
		isSingle := make(map[*item]bool, len(singles))
		for _, it := range singles {
			isSingle[it] = true
			oldestTime = selectEarlier(oldestTime, it.committedAt)
		}
		m.locks.unlockItems(slices.DeleteFunc(slices.Clone(items), func(it *item) bool { return isSingle[it] })...)
		defer m.status.trackWork(oldestTime)()
		return m.copySingles(ctx, singles)
	})
}

// lookupError is a failure that the other keys of a batch would meet too.
type lookupError struct{ error }

func (e lookupError) Unwrap() error { return e.error }

// selectLookupError returns nil for an error that concerns one key.
func selectLookupError(err error) error {
	_, isLookupError := errors.AsType[lookupError](err)
	if !isLookupError {
		return nil
	}
	return err
}

// lookUpBothSites reads the target first; see decideAction.
// isChangeExpected locates the contents even if the target has every key.
func (m *Mirror) lookUpBothSites(
	ctx context.Context, keys []string, isChangeExpected bool,
) ([]objectio.KeyState, []targetObject, error) {
	startTime := time.Now()
	objects, err := m.target.lookUpObjects(ctx, keys)
	if err != nil {
		return nil, nil, lookupError{wrapSiteError("target", err)}
	}
	for index := range objects {
		objects[index].observedAt = startTime
	}
	// A comparison of keys that are all mirrored needs no inline data.
	options := objectio.LookupBatchOptions{
		IncludesMetadata: true, LocatesContent: isChangeExpected || slices.ContainsFunc(objects, targetObject.isAbsent),
	}
	states, err := m.lookUpSource(ctx, keys, options)
	return states, objects, err
}

func (m *Mirror) lookUpSource(
	ctx context.Context, keys []string, options objectio.LookupBatchOptions,
) ([]objectio.KeyState, error) {
	states := make([]objectio.KeyState, len(keys))
	saveState := func(index int, state objectio.KeyState) { states[index] = state }
	err := m.source.LookUpBatch(ctx, m.options.Bucket, keys, options, saveState)
	if err != nil {
		return nil, lookupError{wrapSiteError("source", err)}
	}
	return states, nil
}

func (m *Mirror) newWrite(it *item, source objectio.ObjectInfo, previous targetObject) *write {
	s := stamp{origin: m.origin, version: source.Version, isImmutable: source.IsImmutable}
	if !m.isTargetCluster() && hasContentChecksum(source) {
		s.checksum = source.Checksum
	}
	return &write{
		item: it, source: source, previous: previous, stamp: s, confirmSource: m.confirmSource,
		// MinIO refuses an upload of a directory marker.
		isFenced: runfence.IsManifestKey(it.key) || ((m.options.DeleteDelay > 0) && !strings.HasSuffix(it.key, "/")),
	}
}

func (m *Mirror) confirmSource(ctx context.Context, source objectio.ObjectInfo) error {
	current, err := m.source.Stat(ctx, m.options.Bucket, source.Key)
	if (err == nil) && (current.Version != source.Version) {
		err = fmt.Errorf("%w: the object was replaced", objectio.ErrPreconditionFailed)
	}
	return wrapSiteError("source", err)
}

// copyBatch compares items, and copies the small objects that need no more than that. It returns the undecided items.
func (m *Mirror) copyBatch(ctx context.Context, items []*item) (singles []*item, _ error) {
	var weight int64
	for _, it := range items {
		weight += keyWeightBytes + it.getSmallBytes()
	}
	err := m.batchBudget.Acquire(ctx, weight)
	if err != nil {
		return nil, err
	}
	defer m.batchBudget.Release(weight)
	isReportedByWatch := !items[0].committedAt.IsZero()
	states, objects, err := m.lookUpBothSites(ctx, listKeys(items), isReportedByWatch)
	if err != nil {
		return nil, err
	}
	writes := make([]*write, len(items))
	var readIndexes []int
	var oldestTime time.Time
	for index, it := range items {
		source := states[index].Info
		it.committedAt = selectEarlier(it.committedAt, source.ModifiedAt)
		if m.needsRead(source, objects[index]) {
			singles = append(singles, it)
			continue
		}
		var required action
		required, it.err = m.decideAction(ctx, source, objects[index])
		// The weight does not cover an object that has grown.
		isReadable := states[index].IsReadableInBatch() && (source.Size <= it.size)
		switch {
		case (required == writeObject) && isReadable:
			writes[index] = m.newWrite(it, source, objects[index])
			readIndexes = append(readIndexes, index)
			oldestTime = selectEarlier(oldestTime, it.committedAt)
		case (required != keepObject) || it.replacesLeftover():
			singles = append(singles, it)
		}
	}
	defer m.status.trackWork(oldestTime)()
	err = m.readSmallObjects(ctx, states, readIndexes, writes)
	if err != nil {
		return nil, err
	}
	writes = slices.DeleteFunc(writes, func(w *write) bool {
		if (w != nil) && (w.content == nil) {
			singles = append(singles, w.item)
		}
		return (w == nil) || (w.content == nil)
	})
	m.target.putSmallObjects(ctx, writes)
	for _, w := range writes {
		w.err = m.finishWrite(w, w.err)
	}
	return singles, nil
}

// replacesLeftover reports whether a run needs the key of an immutable copy, as after an interrupted publish.
func (it *item) replacesLeftover() bool { return it.isRunFile && errors.Is(it.err, errImmutableCopy) }

// readSmallObjects sets the content of each selected write, unless its read fails.
func (m *Mirror) readSmallObjects(
	parent context.Context, states []objectio.KeyState, selectedIndexes []int, writes []*write,
) error {
	reads := objectio.PlanBatchReads(states, selectedIndexes)
	if len(reads) == 0 {
		return nil
	}
	err := m.readTurn.Acquire(parent, 1)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(parent)
	for _, read := range reads {
		read.Window = &m.readWindow
		weight := max(read.ByteCount, minReadWeightBytes)
		if m.readBudget.Acquire(ctx, weight) != nil {
			break
		}
		group.Go(func() error {
			defer m.readBudget.Release(weight)
			err := m.waitForBandwidth(ctx, read.ByteCount)
			if err != nil {
				return err
			}
			contents := make([]byte, 0, read.ByteCount)
			return m.source.ReadBatch(ctx, read, func(index int, content []byte, isRead bool) error {
				if isRead {
					contents = append(contents, content...)
					writes[index].content = contents[len(contents)-len(content):]
				}
				return nil
			})
		})
	}
	m.readTurn.Release(1)
	return cmp.Or(group.Wait(), parent.Err())
}

// finishWrite counts a write, and returns the error of its item.
func (m *Mirror) finishWrite(w *write, err error) error {
	if err == nil {
		m.status.updateCounters(func(s *Status) {
			s.CopiedObjectCount++
			s.CopiedBytes += w.source.Size
		})
	}
	if errors.Is(err, objectio.ErrPermissionDenied) && !w.previous.isAbsent() {
		return fmt.Errorf("%w: the access key may not replace the target's object: %w", errConflict, err)
	}
	return err
}

func (it *item) getStreamWeight() int64 {
	return min(max(it.size, minStreamWeightBytes), maxStreamWeightBytes)
}

// copySingles sets the error of each item. After a lookupError it starts no copy, but finishes those in progress.
func (m *Mirror) copySingles(ctx context.Context, items []*item) error {
	// The short copies come first, and have their own budget, so that they never wait for a long one.
	slices.SortStableFunc(items, func(a, b *item) int { return cmp.Compare(a.getStreamWeight(), b.getStreamWeight()) })
	group, startContext := errgroup.WithContext(ctx)
	for _, it := range items {
		weight, budget := it.getStreamWeight(), m.shortStreamBudget
		if weight == maxStreamWeightBytes {
			budget = m.longStreamBudget
		}
		if budget.Acquire(startContext, weight) != nil {
			break
		}
		group.Go(func() error {
			defer budget.Release(weight)
			defer m.locks.unlockItems(it)
			it.err = m.copySingle(ctx, it, func(w *write) error { return m.streamObject(ctx, w) })
			return selectLookupError(it.err)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// copySingle compares one key, and calls transfer if it must be written.
func (m *Mirror) copySingle(ctx context.Context, it *item, transfer func(*write) error) error {
	states, objects, err := m.lookUpBothSites(ctx, []string{it.key}, false)
	if err != nil {
		return err
	}
	source, object := states[0].Info, objects[0]
	it.committedAt = selectEarlier(it.committedAt, source.ModifiedAt)
	var required action
	required, it.err = m.decideAction(ctx, source, object)
	if it.replacesLeftover() && (object.stamp.origin == m.origin) {
		isDeleted, err := m.releaseLeftover(ctx, object)
		if err != nil {
			return err
		}
		if isDeleted {
			return m.copySingle(ctx, it, transfer)
		}
		required = writeObject
	}
	switch required {
	case keepObject:
		return it.err
	case updateAttributes:
		err = m.target.updateAttributes(ctx, object, source)
	default:
		w := m.newWrite(it, source, object)
		err = m.finishWrite(w, transfer(w))
	}
	// With a create grant, the target keeps the metadata and the tags of its first copy.
	if (required != writeObject) && errors.Is(err, objectio.ErrPermissionDenied) {
		return nil
	}
	return err
}

// releaseLeftover prepares the replacement of an earlier copy of a run's file. Its delete, or else its overwrite,
// fails if a run at the target lists it.
func (m *Mirror) releaseLeftover(ctx context.Context, object targetObject) (isDeleted bool, _ error) {
	isAtRisk, err := m.newRecoveryCheck(ctx)
	if err != nil {
		return false, err
	}
	if isAtRisk(object) {
		return false, errSourceIsOlder
	}
	if m.targetBucket.isWriteOnce {
		return false, errImmutableCopy
	}
	// In an S3 store, an absent key would admit the late put of an earlier version. A manifest has no such put.
	if !m.isTargetCluster() && !runfence.IsManifestKey(object.Key) {
		return false, nil
	}
	errorsByKey, err := m.target.deleteObjects(ctx, []targetObject{object})
	if err == nil {
		err = errorsByKey[object.Key]
	}
	if errors.Is(err, runs.ErrFileIsListed) || errors.Is(err, objectio.ErrPermissionDenied) {
		return false, fmt.Errorf("%w: %w", errImmutableCopy, err)
	}
	if err == nil {
		m.options.Logger.Info("replacing a file of a publish that never completed", "key", object.Key)
	}
	return true, err
}

func (m *Mirror) streamObject(ctx context.Context, w *write) error {
	return m.putContent(ctx, w, func() (io.ReadCloser, error) { return m.openLimitedObject(ctx, w.source) })
}

func (m *Mirror) openLimitedObject(ctx context.Context, source objectio.ObjectInfo) (io.ReadCloser, error) {
	reader, err := m.openSourceObject(ctx, source)
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{m.limitReader(ctx, reader), reader}, nil
}

// completeStamp adds the checksum that an S3 store needs, if the source has not stored it.
func (m *Mirror) completeStamp(ctx context.Context, w *write) (err error) {
	if !m.isTargetCluster() && (w.stamp.checksum == objectio.Checksum{}) {
		w.stamp.checksum, err = m.computeSourceChecksum(ctx, w.source)
	}
	return err
}

// putContent writes what open returns.
func (m *Mirror) putContent(ctx context.Context, w *write, open func() (io.ReadCloser, error)) error {
	err := m.completeStamp(ctx, w)
	if err != nil {
		return err
	}
	content, err := open()
	if err != nil {
		return err
	}
	defer content.Close()
	return m.target.putObject(ctx, w, content)
}
