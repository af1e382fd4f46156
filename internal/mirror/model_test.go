package mirror_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// The model knows who wrote each version because it has watched the history. It reads no stamp, and shares no code with
// the mirror.

// modelObject is a current version, as a client reads it.
type modelObject struct {
	version uint64
	content string
	// attributes describes the user metadata and the tags.
	attributes [2]string
}

// snapshot maps each key of a site to its current version.
type snapshot map[string]modelObject

// versionKey identifies a version at one site. A recovery repeats no version.
type versionKey struct {
	key     string
	version uint64
}

// modelSite is the history of one site.
type modelSite struct {
	current snapshot
	// originals maps each version that a mirror has written to the other site's version that it has copied.
	originals map[versionKey]uint64
	// isLost holds the versions that a recovery has undone.
	isLost map[versionKey]bool
	// lastHeldAt maps a key and a content to the latest time at which that was current.
	lastHeldAt map[[2]string]time.Time
}

func newModelSite() *modelSite {
	return &modelSite{
		originals: map[versionKey]uint64{}, isLost: map[versionKey]bool{}, lastHeldAt: map[[2]string]time.Time{},
	}
}

// recordChange requires that the site has had its previous snapshot until changedAt.
func (s *modelSite) recordChange(next snapshot, changedAt time.Time) {
	for key, object := range s.current {
		s.lastHeldAt[[2]string{key, object.content}] = changedAt
	}
	s.current = next
}

var versionPattern = regexp.MustCompile(`"version":\d+`)

func removeVersions(content string) string { return versionPattern.ReplaceAllString(content, "") }

// listRunFiles maps the key of each file that an object lists to its checksum. It is empty for any other object.
func listRunFiles(key, content string) map[string]string {
	var manifest struct {
		Files []struct{ Path, Checksum string }
	}
	checksums := map[string]string{}
	if (path.Base(key) == "manifest.json") && (json.Unmarshal([]byte(content), &manifest) == nil) {
		for _, file := range manifest.Files {
			checksums[path.Join(path.Dir(key), file.Path)] = file.Checksum
		}
	}
	return checksums
}

func computeChecksum(content string) string {
	return fmt.Sprintf("%x", xxh3.HashString128(content).Bytes())
}

func (s snapshot) isWholeRun(key string) bool {
	files := listRunFiles(key, s[key].content)
	for fileKey, checksum := range files {
		file, isPresent := s[fileKey]
		if !isPresent || (computeChecksum(file.content) != checksum) {
			return false
		}
	}
	return len(files) > 0
}

func (s snapshot) isListed(key string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(s)), func(manifestKey string) bool {
		return listRunFiles(manifestKey, s[manifestKey].content)[key] == computeChecksum(s[key].content)
	})
}

// modelCommand is one mirror command, with its outcome.
type modelCommand struct {
	source, target *modelSite
	// after is the target's snapshot after the command.
	after snapshot
	// deleteDelay is 0 without --delete-after.
	deleteDelay                                 time.Duration
	overwrites, usesS3, isWriteOnce, isCaughtUp bool
}

// findViolation returns the first broken promise, or nil.
func (c modelCommand) findViolation() error {
	before, source := c.target.current, c.source.current
	for key, object := range c.after {
		isNew := object.content != before[key].content
		isManifest := len(listRunFiles(key, object.content)) > 0
		switch {
		case isNew && (object.content != source[key].content):
			return fmt.Errorf("%q has content that the source lacks", key)
		case !isNew && before.isWholeRun(key) && !c.after.isWholeRun(key):
			return fmt.Errorf("the whole run of %q has become partial", key)
		case isNew && isManifest && !c.after.isWholeRun(key) && (source.isWholeRun(key) || !source.isListed(key)):
			return fmt.Errorf("%q has appeared without its files", key)
		case (before[key].version == 0) && !c.overwrites && c.isDeletedOriginal(key):
			return fmt.Errorf("the deleted key %q has returned", key)
		}
	}
	for key, object := range before {
		next, isPresent := c.after[key]
		if (!isPresent || (next.content != object.content) || (next.attributes != object.attributes)) &&
			!c.mayDestroy(key) {
			return fmt.Errorf("%q was destroyed: it had %+v, and has %+v", key, object, next)
		}
	}
	for key, object := range source {
		if c.isCaughtUp && !c.isMirrored(key) {
			return fmt.Errorf("the command has caught up, but %q has %+v, expected %+v", key, c.after[key], object)
		}
	}
	return nil
}

// findOriginal returns the target's version of which the source's current one is a copy.
func (c modelCommand) findOriginal(key string) (_ versionKey, isCopy bool) {
	version, isCopy := c.source.originals[versionKey{key, c.source.current[key].version}]
	return versionKey{key, version}, isCopy
}

func (c modelCommand) isDeletedOriginal(key string) bool {
	original, isCopy := c.findOriginal(key)
	// A manifest also returns with a lost file.
	for fileKey := range listRunFiles(key, c.source.current[key].content) {
		for lost := range c.target.isLost {
			isCopy = isCopy && (lost.key != fileKey)
		}
	}
	return isCopy && !c.target.isLost[original]
}

func (c modelCommand) isMirrored(key string) bool {
	object, copied := c.source.current[key], c.after[key]
	original, isCopy := c.findOriginal(key)
	hasLaterVersion := isCopy && (copied.version > original.version)
	_, isOwnCopy := c.target.originals[versionKey{key, copied.version}]
	if c.usesS3 && !isOwnCopy && (copied == c.target.current[key]) {
		// Another writer's object in an S3 store may have further attributes.
		for index, attributes := range object.attributes {
			if attributes == "map[]" {
				copied.attributes[index] = attributes
			}
		}
	}
	return hasLaterVersion ||
		((removeVersions(copied.content) == removeVersions(object.content)) && (copied.attributes == object.attributes))
}

// mayDestroy reports whether the command may change or delete what the target had at key.
func (c modelCommand) mayDestroy(key string) bool {
	before, source := c.target.current, c.source.current
	object := before[key]
	next, isPresent := c.after[key]
	_, isAtSource := source[key]
	copiedVersion, isOwnCopy := c.target.originals[versionKey{key, object.version}]
	isOnlyCopy := !isOwnCopy || c.source.isLost[versionKey{key, copiedVersion}]
	hasDelayPassed := (c.deleteDelay > 0) && (source[key].content != object.content) &&
		(time.Since(c.source.lastHeldAt[[2]string{key, object.content}]) >= c.deleteDelay)
	original, isSourceCopy := c.findOriginal(key)
	isSameRun := isPresent && (removeVersions(next.content) == removeVersions(object.content))
	switch {
	case c.isWriteOnce && isAtSource && (next.content != object.content):
		return false
	// An interrupted replacement leaves the key absent, which needs the permission for the replacement.
	case !isPresent && (!isAtSource || c.isCaughtUp):
		return hasDelayPassed && !isOnlyCopy
	case c.overwrites && (!before.isWholeRun(key) || !isOwnCopy || isSameRun ||
		(removeVersions(source[key].content) == removeVersions(object.content))):
		return true
	case isSourceCopy && (object.version < original.version):
		// The target had replaced it before its recovery.
		return true
	case before.isWholeRun(key) && !isSameRun:
		return hasDelayPassed && !isOnlyCopy
	}
	return !isOnlyCopy || (isOwnCopy && isSameRun && (next.attributes == object.attributes))
}

// recordCommand follows findViolation.
func (c modelCommand) recordCommand() {
	for key, object := range c.after {
		if object.version != c.target.current[key].version {
			c.target.originals[versionKey{key, object.version}] = c.source.current[key].version
		}
	}
	c.target.recordChange(c.after, time.Now())
}

func describeAttributes(userMetadata, tags map[string]string) [2]string {
	userMetadata = maps.Clone(userMetadata)
	maps.DeleteFunc(userMetadata, func(name, _ string) bool { return strings.HasPrefix(name, "cpstore-mirror") })
	return [2]string{fmt.Sprint(userMetadata), fmt.Sprint(tags)}
}
