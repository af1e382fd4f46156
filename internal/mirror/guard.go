package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// Invariant: what only the target holds is destroyed only by a later version of the source, by the delay of a delete,
// or by Options.ReplacesConflicts, and no whole run becomes partial. checkReplaceable enforces that for every write and
// delete of both kinds of target. The conditions and fences of a Target ensure that its observations still hold.

var (
	errConflict        = errors.New("conflict")
	errForeignObject   = fmt.Errorf("%w: the target has other content, which this mirror has not written", errConflict)
	errOtherAttributes = fmt.Errorf("%w: the target has this content with other metadata or tags", errConflict)
	errImmutableCopy   = fmt.Errorf("%w: the target has an immutable copy of earlier content", errConflict)
	errListedFile      = fmt.Errorf("%w: the target has other content, and %w", errConflict, runs.ErrFileIsListed)
	errWriteOnce       = fmt.Errorf("%w: the target's bucket is write-once, and has other content", errConflict)
	errDeletedOriginal = fmt.Errorf("%w: the target has deleted the original of this copy", errConflict)
	errLaterAtTarget   = fmt.Errorf("%w: the target has a later version than the run lists", errConflict)
	errSourceIsOlder   = fmt.Errorf("%w: the target has a version that a recovery of the source may have lost",
		errConflict)
	errMissingOriginal = fmt.Errorf("%w: the target has deleted the original of this copy, or a recovery has lost it",
		errConflict)
)

// maxManifestReadCount bounds the manifests that one checkReplaceable reads at a time.
const maxManifestReadCount = 16

func isConflict(err error) bool { return errors.Is(err, errConflict) }

// checkReplaceable sets the error of each change whose action is not permitted, or cannot be checked.
// A deleteObject requires that its delay has passed. The result is a lookupError, or nil.
func (m *Mirror) checkReplaceable(ctx context.Context, changes ...*change) error {
	recoveries := m.newRecoveryCheck(ctx)
	var destructive []*change
	for _, c := range changes {
		if (c.action == keepObject) || (c.err != nil) {
			continue
		}
		c.err = m.checkChange(ctx, c, recoveries)
		if selectLookupError(c.err) != nil {
			return c.err
		}
		if (c.err == nil) && c.removesContent() {
			destructive = append(destructive, c)
		}
	}
	m.checkUnlistedFiles(ctx, destructive)
	return nil
}

// removesContent reports whether the bytes of the target's object would no longer be current.
func (c *change) removesContent() bool {
	return (c.action >= writeObject) && !c.object.isAbsent() && (c.difference >= differsInFileVersions)
}

func (m *Mirror) checkChange(ctx context.Context, c *change, recoveries *recoveryCheck) error {
	var objection error
	switch {
	case c.object.isAbsent():
		objection = recoveries.checkOriginalIsLost(c.source)
	case (c.difference == differsInStamp) || m.isCopyOf(c.object, c.source):
		return nil
	case (c.action == updateAttributes) && (c.difference == differsInFileVersions):
		return nil
	case c.removesContent() && (c.source.Version != 0) && m.targetBucket.isWriteOnce:
		// After a delete, the bucket would refuse the source's content too.
		return errWriteOnce
	case m.isOwnCopy(c.object) && (c.source.Version != 0) && (c.object.stamp.version > c.source.Version):
		return errSourceIsOlder
	case c.removesContent() && (c.object.IsImmutable || (c.action == deleteObject)):
		return m.checkRemovable(ctx, c, recoveries)
	default:
		objection = m.checkSuperseded(ctx, c, recoveries)
	}
	if isConflict(objection) && m.options.ReplacesConflicts {
		m.options.Logger.Warn("overwriting in spite of a conflict",
			"key", c.source.Key, "etag", c.object.ETag, "conflict", objection)
		return nil
	}
	return objection
}

// checkSuperseded fails unless the writer of the source's version has replaced what the target holds.
func (m *Mirror) checkSuperseded(ctx context.Context, c *change, recoveries *recoveryCheck) error {
	originalVersion := m.getOriginalVersion(c.source)
	switch {
	case c.object.Version < originalVersion:
		return nil
	case m.isOwnCopy(c.object) && (originalVersion == 0):
		err := recoveries.checkNotLost(c.object)
		if (err != nil) || !c.removesContent() {
			return err
		}
		return m.verifyStamp(ctx, c.object)
	case c.difference == differsInAttributes:
		return errOtherAttributes
	}
	return errForeignObject
}

// checkRemovable decides about a delete, and about the replacement of an immutable object.
func (m *Mirror) checkRemovable(ctx context.Context, c *change, recoveries *recoveryCheck) error {
	isSameRun := (c.difference == differsInFileVersions) && (c.action == writeObject)
	switch {
	// A cluster must delete the manifest first, and the source may lose its own before that is copied.
	case isSameRun && (m.options.ReplacesConflicts || (m.isOwnCopy(c.object) && !m.isTargetCluster())):
		return nil
	case !m.isOwnCopy(c.object):
		return fmt.Errorf("%w, and it is immutable", errForeignObject)
	case c.action == writeObject:
		err := m.checkLeftover(ctx, c)
		if err != nil {
			return err
		}
	}
	err := recoveries.checkNotAtRisk(c.object)
	// Reading each file of a run back would cost as much as its copy.
	if (err != nil) || (c.object.IsImmutable && (c.action == deleteObject)) {
		return err
	}
	return m.verifyStamp(ctx, c.object)
}

// checkLeftover accepts an immutable copy whose key a run needs, as after an interrupted publish, but no manifest.
func (m *Mirror) checkLeftover(ctx context.Context, c *change) error {
	if !c.isRunFile {
		return errImmutableCopy
	}
	if !runfence.IsManifestKey(c.object.Key) {
		return nil
	}
	isManifest, err := m.visitTargetManifest(ctx, c.object.Key, func(runs.ManifestFile) error { return nil })
	if isManifest {
		return errImmutableCopy
	}
	return err
}

// checkUnlistedFiles sets the error of each change that would take a file from a run at the target.
func (m *Mirror) checkUnlistedFiles(ctx context.Context, changes []*change) {
	changesByDirectory := map[string]map[string]*change{}
	for _, c := range changes {
		for directory := range runfence.ListDirectories(c.object.Key) {
			if directory+runs.ManifestName == c.object.Key {
				continue
			}
			if changesByDirectory[directory] == nil {
				changesByDirectory[directory] = map[string]*change{}
			}
			changesByDirectory[directory][c.object.Key[len(directory):]] = c
		}
	}
	var mutex sync.Mutex
	refuseChange := func(c *change, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		c.err = cmp.Or(c.err, err)
	}
	var group errgroup.Group
	group.SetLimit(maxManifestReadCount)
	for directory, changesByPath := range changesByDirectory {
		group.Go(func() error {
			manifestKey := directory + runs.ManifestName
			_, err := m.visitTargetManifest(ctx, manifestKey, func(file runs.ManifestFile) error {
				c := changesByPath[file.Path]
				if (c != nil) && m.removesListedFile(ctx, c, file) {
					refuseChange(c, errListedFile)
				}
				return nil
			})
			if err == nil {
				return nil
			}
			err = fmt.Errorf("cannot check whether %q lists it: %w", manifestKey, err)
			if errors.Is(err, objectio.ErrPermissionDenied) {
				err = fmt.Errorf("%w: %w", errConflict, err)
			}
			for _, c := range changesByPath {
				refuseChange(c, err)
			}
			return nil
		})
	}
	_ = group.Wait() // No function fails.
}

// removesListedFile is false if the target's object is known not to be file, or the source's is known to be.
func (m *Mirror) removesListedFile(ctx context.Context, c *change, file runs.ManifestFile) bool {
	if c.object.matchFile(file) == runs.FileDiffers {
		return false
	}
	if (c.action == deleteObject) || (c.source.Size != file.Size) {
		return true
	}
	checksum, err := m.computeSourceChecksum(ctx, c.source)
	return (err != nil) || (checksum != file.Checksum)
}

// visitTargetManifest is runs.VisitManifestFiles for the target's current object of key, which may be absent.
func (m *Mirror) visitTargetManifest(
	ctx context.Context, key string, visit func(runs.ManifestFile) error,
) (isManifest bool, _ error) {
	reader, info, err := m.target.openManifest(ctx, key)
	if isAbsentKey(err) {
		return false, nil
	}
	if err != nil {
		return false, wrapSiteError("target", err)
	}
	defer reader.Close()
	isManifest, err = runs.VisitManifestFiles(m.limitReader(ctx, reader), info, visit)
	return isManifest, wrapSiteError("target", err)
}

// visitSourceManifest is visitTargetManifest for the source.
func (m *Mirror) visitSourceManifest(ctx context.Context, key string, visit func(runs.ManifestFile) error) error {
	reader, err := m.source.Get(ctx, m.options.Bucket, key, objectio.GetOptions{})
	if isAbsentKey(err) {
		return nil
	}
	if err == nil {
		defer reader.Close()
		_, err = runs.VisitManifestFiles(m.limitReader(ctx, reader), reader.Info(), visit)
	}
	return wrapSiteError("source", err)
}

func isAbsentKey(err error) bool {
	return errors.Is(err, objectio.ErrNotFound) && !errors.Is(err, objectio.ErrBucketNotFound)
}
