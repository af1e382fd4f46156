package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

var (
	errConflict      = errors.New("conflict")
	errForeignObject = fmt.Errorf("%w: the target has other content, which this mirror has not written", errConflict)
	errImmutableCopy = fmt.Errorf("%w: the target has an immutable copy of earlier content", errConflict)
	errOtherTags     = fmt.Errorf("%w: the target has the original of this copy, with other tags", errConflict)
	errSourceIsOlder = fmt.Errorf("%w: the target has a version that a recovery of the source may have lost",
		errConflict)
)

func isConflict(err error) bool { return errors.Is(err, errConflict) }

// action is what a comparison requires.
type action int

const (
	keepObject action = iota
	updateAttributes
	// rewriteObject writes the same content again, with a new stamp and new metadata.
	rewriteObject
	writeObject
)

// needsRead reports whether decideAction may read either object.
func (m *Mirror) needsRead(source objectio.ObjectInfo, object targetObject) bool {
	return (source.Version != 0) && !object.isAbsent() && !m.isCopyOf(object, source) &&
		(!hasContentChecksum(source) || !hasContentChecksum(object.ObjectInfo))
}

func (m *Mirror) isCopyOf(object targetObject, source objectio.ObjectInfo) bool {
	return (object.stamp.origin == m.origin) && (object.stamp.version == source.Version)
}

// decideAction requires that source was looked up after object. So it is at least as new as any copy that object is.
func (m *Mirror) decideAction(ctx context.Context, source objectio.ObjectInfo, object targetObject) (action, error) {
	switch {
	case (source.Version == 0) || (object.err != nil):
		return keepObject, object.err
	case object.isAbsent():
		return writeObject, nil
	case m.isCopyOf(object, source):
		if maps.Equal(source.Tags, object.Tags) && (object.IsImmutable || !source.IsImmutable || !m.isTargetCluster()) {
			return keepObject, nil
		}
		return updateAttributes, nil
	}
	// In a failback, the source holds copies of the target's own versions.
	sourceStamp := decodeStamp(source)
	isFromTarget := m.isTargetCluster() && (sourceStamp.origin == m.targetBucket.origin)
	isTargetCurrent := isFromTarget && (object.Version >= sourceStamp.version)
	isOwnCopy := object.stamp.origin == m.origin
	if isTargetCurrent && (object.Version == sourceStamp.version) && !maps.Equal(source.Tags, object.Tags) {
		// Either site may have changed them.
		if m.options.ReplacesConflicts {
			m.options.Logger.Warn("overwriting other tags at the target", "key", source.Key)
			return updateAttributes, nil
		}
		return keepObject, errOtherTags
	}
	if isTargetCurrent && (isOwnCopy || !m.options.AdoptsEqualObjects) {
		m.reportLaterVersion(source, object, sourceStamp)
		return keepObject, nil
	}
	isEqual, err := m.haveSameContent(ctx, source, object)
	isOlderCopy := isOwnCopy && (object.stamp.version < source.Version)
	switch {
	case err != nil:
		return keepObject, err
	case isEqual && (isOlderCopy || (!isOwnCopy && m.options.AdoptsEqualObjects)):
		return rewriteObject, nil
	case isEqual:
		return keepObject, nil
	case isTargetCurrent:
		m.reportLaterVersion(source, object, sourceStamp)
		return keepObject, nil
	}
	isSameRun, err := m.describeSameRun(ctx, source, object)
	switch {
	case isSameRun || (err != nil):
		return keepObject, err
	case isOwnCopy && !isOlderCopy:
		return keepObject, errSourceIsOlder
	case isOwnCopy:
		err = m.verifyStamp(ctx, object)
	case !isFromTarget:
		err = errForeignObject
	}
	if errors.Is(err, errForeignObject) && m.options.ReplacesConflicts && !object.IsImmutable {
		m.options.Logger.Warn("overwriting other content at the target", "key", source.Key, "etag", object.ETag)
		return writeObject, nil
	}
	if (err == nil) && object.IsImmutable {
		err = errImmutableCopy
	}
	if err != nil {
		return keepObject, err
	}
	return writeObject, nil
}

// reportLaterVersion reports an object of the target that has replaced the original of source with other content.
func (m *Mirror) reportLaterVersion(source objectio.ObjectInfo, object targetObject, sourceStamp stamp) {
	if (object.Version > sourceStamp.version) && (object.Checksum != source.Checksum) {
		m.status.updateCounters(func(s *Status) { s.LaterAtTargetCount++ })
		m.options.Logger.Warn("the target has a later version than the source, which is kept", "key", source.Key)
	}
}

func (m *Mirror) isTargetCluster() bool { return m.targetBucket.origin != 0 }

// verifyStamp fails with errForeignObject if a tool has changed the content of a copy and kept its metadata.
func (m *Mirror) verifyStamp(ctx context.Context, object targetObject) error {
	if hasContentChecksum(object.ObjectInfo) {
		return nil
	}
	checksum, err := m.hashTargetObject(ctx, object)
	if (err == nil) && (checksum != object.stamp.checksum) {
		return errForeignObject
	}
	return err
}

func (m *Mirror) haveSameContent(ctx context.Context, source objectio.ObjectInfo, object targetObject) (bool, error) {
	if source.Size != object.Size {
		return false, nil
	}
	checksum, err := m.computeSourceChecksum(ctx, source)
	if err != nil {
		return false, err
	}
	return m.hasContent(ctx, object, source.Size, checksum)
}

// hasContent reads object if its metadata does not decide.
func (m *Mirror) hasContent(
	ctx context.Context, object targetObject, size int64, expected objectio.Checksum,
) (_ bool, err error) {
	if object.isAbsent() || (object.Size != size) {
		return false, object.err
	}
	checksum, isKnown := object.getRecordedChecksum()
	if !isKnown {
		checksum, err = m.hashTargetObject(ctx, object)
	}
	return (err == nil) && (checksum == expected), err
}

func (m *Mirror) hashTargetObject(ctx context.Context, object targetObject) (objectio.Checksum, error) {
	reader, err := m.target.openObject(ctx, object)
	if err != nil {
		return objectio.Checksum{}, wrapSiteError("target", err)
	}
	defer reader.Close()
	return objectio.ComputeChecksum(ctx, m.limitReader(ctx, reader))
}

// computeSourceChecksum reads a multipart object, whose stored checksum is not that of its content.
func (m *Mirror) computeSourceChecksum(ctx context.Context, source objectio.ObjectInfo) (objectio.Checksum, error) {
	if hasContentChecksum(source) {
		return source.Checksum, nil
	}
	reader, err := m.openSourceObject(ctx, source)
	if err != nil {
		return objectio.Checksum{}, err
	}
	defer reader.Close()
	return objectio.ComputeChecksum(ctx, m.limitReader(ctx, reader))
}

func (m *Mirror) openSourceObject(ctx context.Context, source objectio.ObjectInfo) (*objectio.Reader, error) {
	reader, err := m.source.Get(ctx, source.Bucket, source.Key, objectio.GetOptions{IfVersion: source.Version})
	return reader, wrapSiteError("source", err)
}
