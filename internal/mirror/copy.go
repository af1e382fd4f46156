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

// needsImmutableCopy leaves a file of an unfinished publish in place to the commit of its run, since a mount hides
// any other immutable object that no manifest lists.
func needsImmutableCopy(source objectio.ObjectInfo) bool {
	return source.IsImmutable && !objectio.AwaitsManifest(source)
}

func (m *Mirror) newWrite(it *item, c *change) *write {
	source := c.source
	s := stamp{origin: m.origin, version: source.Version, isImmutable: needsImmutableCopy(source)}
	if !m.isTargetCluster() && hasContentChecksum(source) {
		s.checksum = source.Checksum
	}
	return &write{
		item: it, source: source, previous: c.object, stamp: s, confirmSource: m.confirmSource,
		keepsContent: !c.removesContent(),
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
	changes := make([]*change, len(items))
	for index, it := range items {
		source := states[index].Info
		it.committedAt = selectEarlier(it.committedAt, source.ModifiedAt)
		if m.needsRead(source, objects[index]) {
			singles = append(singles, it)
			continue
		}
		c := m.decideAction(ctx, source, objects[index])
		it.err = c.err
		// The weight does not cover an object that has grown.
		isReadable := states[index].IsReadableInBatch() && (source.Size <= it.size)
		// A leftover is deleted first. Any other immutable copy is a conflict, which needs no further lookup.
		isPlainWrite := (c.action == writeObject) && (c.difference == differsInContent) &&
			(!c.object.IsImmutable || !it.isRunFile)
		switch {
		case (c.err != nil) || (c.action == keepObject):
		case isPlainWrite && (isReadable || c.object.IsImmutable):
			changes[index] = c
		default:
			singles = append(singles, it)
		}
	}
	err = m.checkReplaceable(ctx, slices.DeleteFunc(slices.Clone(changes), func(c *change) bool { return c == nil })...)
	if err != nil {
		return nil, err
	}
	writes := make([]*write, len(items))
	var readIndexes []int
	var oldestTime time.Time
	for index, c := range changes {
		if c != nil {
			items[index].err = c.err
		}
		if (c != nil) && (c.err == nil) {
			writes[index] = m.newWrite(items[index], c)
			readIndexes = append(readIndexes, index)
			oldestTime = selectEarlier(oldestTime, items[index].committedAt)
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
	if w.previous.isAbsent() {
		return err
	}
	return convertRefusal(err)
}

// convertRefusal makes a conflict of the refused change of an existing object, as with a create grant.
func convertRefusal(err error) error {
	if errors.Is(err, objectio.ErrPermissionDenied) {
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
	// A recovery of the target can leave every item unreadable there.
	ctx = objectio.WithSharedReadTimeout(ctx)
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
	it.committedAt = selectEarlier(it.committedAt, states[0].Info.ModifiedAt)
	c := m.decideAction(ctx, states[0].Info, objects[0])
	c.isRunFile = it.isRunFile
	err = m.checkReplaceable(ctx, c)
	if err != nil {
		return err
	}
	switch {
	case (c.err != nil) || (c.action == keepObject):
		err = c.err
	case c.action == updateAttributes:
		err = convertRefusal(m.target.updateAttributes(ctx, c.object, c.source))
	// An S3 store overwrites any object. There, an absent key would admit the late put of an earlier version.
	case c.removesContent() && c.object.IsImmutable && m.isTargetCluster():
		err = m.deleteImmutableObject(ctx, c.object)
		if err == nil {
			return m.copySingle(ctx, it, transfer)
		}
	default:
		w := m.newWrite(it, c)
		err = m.finishWrite(w, transfer(w))
	}
	if c.isOptional && isConflict(err) {
		// The renewal fails a delete in transit, as the write would have.
		return convertRefusal(m.target.updateAttributes(ctx, c.object, c.source))
	}
	return err
}

// deleteImmutableObject prepares the replacement of an object that checkReplaceable has released.
func (m *Mirror) deleteImmutableObject(ctx context.Context, object targetObject) error {
	errorsByKey, err := m.target.deleteObjects(ctx, []targetObject{object})
	err = cmp.Or(err, errorsByKey[object.Key])
	if errors.Is(err, runs.ErrFileIsListed) {
		return errListedFile
	}
	if err == nil {
		m.options.Logger.Info("replacing an immutable object whose key a run needs", "key", object.Key)
	}
	return convertRefusal(err)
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
