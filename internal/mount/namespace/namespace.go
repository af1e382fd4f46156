// Package namespace presents the keys below a prefix as a read-only tree of directories, files and links.
// It knows nothing about FUSE. journal/mount.md has the safety argument, which rests on four rules:
//
//  1. An immutable object is visible only through a committed manifest. Publish writes only immutable objects.
//     An object that awaits the manifest of a PublishInPlace counts as mutable.
//  2. An Entry never changes. One of a run belongs to one version of its manifest, and so do its descendants.
//  3. An ID has one content. Another version of a key or of a manifest has other IDs.
//  4. A directory's Entry shows at most one run of each prefix, also through its descendants.
package namespace

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// An absent name is resolved again from the present state, except as maxSegmentAge allows.
const (
	// maxNameAge bounds the age of the state from which a name is resolved, including the kernel's cache.
	maxNameAge = 200 * time.Millisecond
	// MaxKernelTimeout bounds the kernel's cache of a name that may change.
	MaxKernelTimeout = 100 * time.Millisecond
	// outerKernelTimeout leaves most of maxNameAge to the observations, which the names of one path share.
	outerKernelTimeout = 25 * time.Millisecond
	// MaxObservationAge is the remainder.
	MaxObservationAge = maxNameAge - outerKernelTimeout
)

// kernelTickMargin is two ticks at CONFIG_HZ=100. The kernel rounds a timeout up, and expires it a tick later.
const kernelTickMargin = 20 * time.Millisecond

// ComputeRemainingTimeout returns what the kernel may still get of timeout, for a LookUp that began at startTime.
func ComputeRemainingTimeout(timeout time.Duration, startTime time.Time) time.Duration {
	return max(timeout-time.Since(startTime)-kernelTickMargin, 0)
}

// GetKernelTimeout returns how long the kernel may cache a directory of parent, from the start of its LookUp.
func GetKernelTimeout(parent Entry) time.Duration {
	if parent.run == nil {
		return outerKernelTimeout
	}
	return MaxKernelTimeout
}

const (
	defaultFileMode      fs.FileMode = 0o644
	defaultDirectoryMode             = fs.ModeDir | 0o755
	linkMode                         = fs.ModeSymlink | 0o777
)

// inodeHashBitCount keeps inode numbers exact as doubles, in which JavaScript holds them.
const inodeHashBitCount = 52

// ErrStale means that an Entry's object or run has been replaced or removed. A new lookup shows the present state.
var ErrStale = errors.New("the object or its run has been replaced or removed")

// Namespace is safe for concurrent use.
type Namespace struct {
	// ctx governs all requests and readers.
	ctx     context.Context
	objects *objectio.Client
	runs    *runs.Client
	logger  *slog.Logger
	bucket  string
	root    Entry

	// These three are keyed by prefix. deniedManifests holds the results of MayHaveManifest.
	currentManifests   observationCache[runState]
	deniedManifests    observationCache[bool]
	visibleDirectories observationCache[bool]
	segments           observationCache[segment]
	segmentCost        segmentCost
	// evidenceKeys maps a prefix to the key of a plain object or a manifest that has made it visible.
	evidenceKeys hintTable[string]
	// unshadowedKeys holds the plain objects that had no directory of the same name.
	unshadowedKeys hintTable[bool]
	manifestChecks manifestCheckTable
	views          viewTable
	trees          treeCache
	finds          findCounters
	walks          walkTable
	files          fileTable
}

// ID identifies an Entry.
type ID struct {
	// Path is relative to the bucket. That of a directory is empty or ends with a slash.
	Path string
	// Version is that of the run's manifest or of the plain object. It is 0 for a directory outside of runs.
	Version uint64
	// ManifestKey is empty outside of runs.
	ManifestKey string
	// ViewNumber is that of a directory's view.
	ViewNumber uint64
}

// Entry is a directory, a file or a symbolic link.
type Entry struct {
	ID         ID
	Mode       fs.FileMode
	Size       int64
	ModifiedAt time.Time
	LinkTarget string
	// IsPermanent means that the name in its parent Entry will never resolve to another Entry, except in ViewNumber.
	IsPermanent bool

	// view is nil except for a directory.
	view *view
	// run is nil outside of runs.
	run *runs.StoredRun
	// fileIndex is the index of a run's file in its manifest.
	fileIndex int
	// directoryNumber is 1 more than the index of a directory in its manifest, or 0 if that does not list it.
	directoryNumber int
	// file is a copy of that entry, unless it is in the tree.
	file *runs.ManifestFile
}

// GetName returns the last element of the path.
func (e Entry) GetName() string {
	path := strings.TrimSuffix(e.ID.Path, "/")
	return path[strings.LastIndexByte(path, '/')+1:]
}

// ComputeInodeNumber returns a positive number below 2^53 that is the same on every host. The files of a run
// are numbered in the order of its manifest, and so are its listed directories. So programs that sort by this number,
// such as cp, get its read-ahead.
func (e Entry) ComputeInodeNumber() uint64 {
	// The manifest's own number has no slash.
	path, offset := e.ID.Path, uint64(0)
	switch {
	case e.Mode.IsRegular() && (e.run != nil):
		path, offset = e.ID.ManifestKey+"/", uint64(e.fileIndex)
	case e.directoryNumber > 0:
		path, offset = e.ID.ManifestKey+"//", uint64(e.directoryNumber)
	}
	return xxh3.HashStringSeed(path, e.ID.Version)>>(64-inodeHashBitCount) + offset + 1
}

// BelongsToRun reports whether e is a run's own directory, or is inside it.
func (e Entry) BelongsToRun() bool { return e.run != nil }

// IsInsideRun reports whether a manifest lists e.
func (e Entry) IsInsideRun() bool { return (e.run != nil) && (e.ID.Path != getRunPrefix(e.run)) }

// New returns the tree of the keys below prefix, which need not exist yet. It fails if the client may not list them.
// ctx must not have a deadline, and its end closes all files.
func New(ctx context.Context, objects *objectio.Client, bucket, prefix string) (*Namespace, error) {
	prefix = strings.TrimRight(prefix, "/")
	if prefix != "" {
		prefix += "/"
	}
	_, err := objects.ListPage(ctx, bucket, objectio.ListOptions{Prefix: prefix, Limit: 1})
	if err != nil {
		return nil, err
	}
	root := Entry{ID: ID{Path: prefix}, Mode: defaultDirectoryMode, ModifiedAt: time.Now(), view: newView(nil, "", 0)}
	return &Namespace{
		ctx: admission.WithoutQueueBound(ctx), objects: objects, runs: runs.New(objects), logger: objects.GetLogger(),
		bucket: bucket, root: root,
	}, nil
}

// GetRoot returns the directory of the prefix. It belongs to no run, but shows the entries of the current ones.
func (n *Namespace) GetRoot() Entry { return n.root }

func newPlainFile(info objectio.ObjectInfo) Entry {
	return Entry{
		ID: ID{Path: info.Key, Version: info.Version}, Mode: defaultFileMode, Size: info.Size,
		ModifiedAt: info.ModifiedAt,
	}
}

// isPlainObject implements rule 1. An object that PublishInPlace has made immutable stays plain until its commit.
func isPlainObject(info objectio.ObjectInfo) bool {
	return !info.IsImmutable || objectio.AwaitsManifest(info)
}

// isAbsent reports whether err means that the client can see no such key.
func isAbsent(err error) bool {
	return errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPermissionDenied)
}
