package mirror

import (
	"context"
	"maps"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// action is what a comparison requires.
type action int

const (
	keepObject action = iota
	// updateAttributes copies the tags and the immutability. In a cluster, it also fails the deletes in transit.
	updateAttributes
	writeObject
	deleteObject
)

// difference is how the target's object differs from the source's, in ascending order.
type difference int

const (
	// differsInStamp needs no write: the target has everything that the source holds.
	differsInStamp difference = iota
	differsInAttributes
	// differsInFileVersions is that of two manifests of one directory.
	differsInFileVersions
	// differsInContent also applies if either key is absent.
	differsInContent
)

// change is the comparison of one key. checkReplaceable decides whether its action is permitted.
type change struct {
	// source was looked up after object. So it is at least as new as any copy that object is.
	source objectio.ObjectInfo
	object targetObject

	action     action
	difference difference
	// isOptional is set for a write that only renews the stamp. Its refusal is no conflict.
	isOptional bool
	// isRunFile is that of the item.
	isRunFile bool
	// err, if set, cancels the action.
	err error
}

// needsRead reports whether decideAction may read either object.
func (m *Mirror) needsRead(source objectio.ObjectInfo, object targetObject) bool {
	return (source.Version != 0) && !object.isAbsent() && !m.isCopyOf(object, source) &&
		(!hasContentChecksum(source) || !hasContentChecksum(object.ObjectInfo) || object.mayBeReclaimed)
}

func (m *Mirror) isOwnCopy(object targetObject) bool { return object.stamp.origin == m.origin }

func (m *Mirror) isCopyOf(object targetObject, source objectio.ObjectInfo) bool {
	return m.isOwnCopy(object) && (object.stamp.version == source.Version)
}

// getOriginalVersion returns the target's version of which source is a copy, as in a failback, or 0.
func (m *Mirror) getOriginalVersion(source objectio.ObjectInfo) uint64 {
	sourceStamp := decodeStamp(source)
	if !m.isTargetCluster() || (sourceStamp.origin != m.targetBucket.origin) {
		return 0
	}
	return sourceStamp.version
}

// decideAction compares source, which was looked up after object, with object.
func (m *Mirror) decideAction(ctx context.Context, source objectio.ObjectInfo, object targetObject) *change {
	c := &change{source: source, object: object, difference: differsInContent, err: object.err}
	originalVersion := m.getOriginalVersion(source)
	switch {
	case (source.Version == 0) || (c.err != nil):
	case object.isAbsent():
		c.action = writeObject
	case m.isCopyOf(object, source):
		c.difference = differsInStamp
		if !maps.Equal(source.Tags, object.Tags) || m.lacksImmutability(c) {
			c.action, c.difference = updateAttributes, differsInAttributes
		}
	case (originalVersion != 0) && (object.Version >= originalVersion):
		c.err = m.compareWithOriginal(ctx, c, originalVersion)
	default:
		c.err = m.compareVersions(ctx, c, originalVersion != 0)
	}
	isKept := (source.Version != 0) && (c.action == keepObject) && (c.err == nil)
	if isKept && object.mayBeReclaimed && !m.isCopyOf(object, source) {
		c.err = m.restoreReclaimedContent(ctx, c)
	}
	return c
}

// restoreReclaimedContent rewrites an equal object that the target had removed before a recovery.
// It keeps any other, since that may be unreadable only for now.
func (m *Mirror) restoreReclaimedContent(ctx context.Context, c *change) (err error) {
	if c.object.Version == m.getOriginalVersion(c.source) {
		c.difference = differsInStamp
	} else if c.difference == differsInContent {
		c.difference, err = m.findDifference(ctx, c)
	}
	if (err != nil) || (c.difference != differsInStamp) {
		return err
	}
	return m.rewriteIfReclaimed(ctx, c)
}

func (m *Mirror) rewriteIfReclaimed(ctx context.Context, c *change) error {
	if !c.object.mayBeReclaimed {
		return nil
	}
	isReclaimed, err := m.target.isReclaimed(ctx, c.object)
	if isReclaimed {
		c.action = writeObject
	}
	return wrapSiteError("target", err)
}

func (m *Mirror) lacksImmutability(c *change) bool {
	return m.isTargetCluster() && needsImmutableCopy(c.source) && !c.object.IsImmutable
}

// compareWithOriginal decides about a source that is a copy of the target's object, or of an earlier version of it.
func (m *Mirror) compareWithOriginal(ctx context.Context, c *change, originalVersion uint64) (err error) {
	if (c.object.Version == originalVersion) && !maps.Equal(c.source.Tags, c.object.Tags) {
		// Either site may have changed them.
		c.action, c.difference = updateAttributes, differsInAttributes
		return m.rewriteIfReclaimed(ctx, c)
	}
	// A copy from which a failback has restored a lost version must stop counting as the only one.
	needsStamp := m.options.AdoptsEqualObjects
	if m.isOwnCopy(c.object) {
		needsStamp = isLostVersion(m.source.GetRouter().View(), m.options.Bucket, c.source.Key, c.object.stamp.version)
	}
	if needsStamp {
		c.difference, err = m.findDifference(ctx, c)
	}
	switch {
	case err != nil:
	case c.difference == differsInStamp:
		c.action, c.isOptional = writeObject, true
	case (c.object.Version > originalVersion) &&
		((c.object.Checksum != c.source.Checksum) || !m.haveSameAttributes(c)):
		m.status.updateCounters(func(s *Status) { s.LaterAtTargetCount++ })
		m.options.Logger.Warn("the target has a later version than the source, which is kept", "key", c.source.Key)
	}
	return err
}

// compareVersions decides about two versions of which neither is a copy of the other.
// isRecovered means that the target had replaced its object by the original of the source, before a recovery.
func (m *Mirror) compareVersions(ctx context.Context, c *change, isRecovered bool) (err error) {
	c.difference, err = m.findDifference(ctx, c)
	if err != nil {
		return err
	}
	isOwnCopy := m.isOwnCopy(c.object)
	isOlderCopy := isOwnCopy && (c.object.stamp.version < c.source.Version)
	switch c.difference {
	case differsInStamp:
		// The fragments of a version that a recovery has restored may be reclaimed.
		if isRecovered || isOlderCopy || (!isOwnCopy && m.options.AdoptsEqualObjects) {
			c.action, c.isOptional = writeObject, !isRecovered
		}
		return nil
	case differsInFileVersions:
		return m.compareSameRun(ctx, c, isOlderCopy)
	}
	c.action = writeObject
	return nil
}

// compareSameRun accepts the target's manifest, unless an enclosing run needs the bytes of the source's.
func (m *Mirror) compareSameRun(ctx context.Context, c *change, isOlderCopy bool) error {
	isListed, err := m.isListedAtSource(ctx, c.source)
	switch {
	case isListed:
		c.action = writeObject
	case !isOlderCopy:
	// Both cancel a delete that an earlier removal of the run has started.
	case m.isTargetCluster():
		c.action = updateAttributes
	default:
		c.action, c.isOptional = writeObject, maps.Equal(c.source.Tags, c.object.Tags)
	}
	return err
}

func (m *Mirror) findDifference(ctx context.Context, c *change) (difference, error) {
	isEqual, err := m.haveSameContent(ctx, c.source, c.object)
	switch {
	case err != nil:
		return differsInContent, err
	case isEqual && m.haveSameAttributes(c):
		return differsInStamp, nil
	case isEqual:
		return differsInAttributes, nil
	}
	isSameRun, err := m.describeSameRun(ctx, c.source, c.object)
	if isSameRun && (err == nil) {
		return differsInFileVersions, nil
	}
	return differsInContent, err
}

func (m *Mirror) isTargetCluster() bool { return m.targetBucket.origin != 0 }
