// Package runfence orders the deletes of a run's files against the commit of its manifest, although each key may
// belong to another shard. docs/internals/formats/manifest.md has the safety argument.
//
// A committer opens an intent on the manifest's key, then writes or renews each file, and then commits the manifest on
// the condition that the intent is still open. A Deleter observes an object, then fences each manifest key that could
// list it, and then deletes it on the condition that it was neither written nor renewed since it was observed.
package runfence

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ManifestName is the last path element of a manifest's key.
const ManifestName = "manifest.json"

// Object is a key's current version, as a listing or a fence has shown it.
type Object struct {
	Key                   string
	Version, RenewalIndex uint64
	ModifiedAt            time.Time
	// Size is set only by a listing.
	Size int64
	// FenceMapEpoch is set by a Deleter, to the epoch of its map before it fenced the manifests above the object.
	FenceMapEpoch uint64
}

// NewCondition returns the condition that o was neither replaced nor renewed, and that no recovery has undone a fence.
func (o Object) NewCondition() *protocol.Condition {
	return &protocol.Condition{IfVersion: o.Version, IfRenewalIndex: &o.RenewalIndex, FenceMapEpoch: o.FenceMapEpoch}
}

// IsManifestKey reports whether key has the name of a manifest.
func IsManifestKey(key string) bool {
	return (key == ManifestName) || strings.HasSuffix(key, "/"+ManifestName)
}

// ListDirectories yields the prefixes of key that can have a manifest, the outermost first.
// The first is empty, and the others end with a slash.
func ListDirectories(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := range min(len(key), protocol.MaxKeyBytes-len(ManifestName)) + 1 {
			isDirectory := (end == 0) || (key[end-1] == '/')
			if isDirectory && !yield(key[:end]) {
				return
			}
		}
	}
}

// Action is what a Deleter does with a current manifest.
type Action int

const (
	// KeepRun keeps the manifest and every object below its directory.
	KeepRun Action = iota
	// DeleteManifest deletes the manifest before the objects below its directory.
	DeleteManifest
	// IgnoreManifest keeps only the manifest, which must list no object that is to be deleted.
	IgnoreManifest
)

// Fencer proposes a FenceManifest for each of some distinct keys, in any order.
type Fencer func(ctx context.Context, manifestKeys []string) ([]*protocol.FenceResult, error)

// NewSingleFencer returns a Fencer that calls fence for up to concurrency keys at a time.
func NewSingleFencer(
	concurrency int, fence func(ctx context.Context, manifestKey string) (*protocol.FenceResult, error),
) Fencer {
	return func(ctx context.Context, manifestKeys []string) ([]*protocol.FenceResult, error) {
		results := make([]*protocol.FenceResult, len(manifestKeys))
		err := forEach(ctx, concurrency, len(manifestKeys), func(ctx context.Context, index int) (err error) {
			results[index], err = fence(ctx, manifestKeys[index])
			return err
		})
		return results, err
	}
}

// Deleter deletes objects so that no current manifest lacks a file. It calls its functions concurrently.
type Deleter struct {
	// Concurrency bounds the calls in flight.
	Concurrency int
	// GetMapEpoch returns the epoch of the caller's map. The deletes fail if that predates a recovery of a shard.
	GetMapEpoch func() uint64
	// An intent that Fence leaves open keeps the run.
	Fence Fencer
	// SelectAction is called for a manifest only if no enclosing run is kept.
	SelectAction func(ctx context.Context, manifest Object) (Action, error)
	// HasObservedManifests means that SelectAction returns DeleteManifest only for a version and a renewal index that
	// the caller has observed before the call. The fences then need no order, and take one call of Fence.
	HasObservedManifests bool
	// Delete removes object on the condition Object.NewCondition, and reports whether the key was then absent.
	Delete func(ctx context.Context, object Object) (isAbsent bool, err error)
	// OnKept receives each of the given objects that the run of manifestKey has kept.
	OnKept func(object Object, manifestKey string)
}

// directory is the state of one manifest key during a FenceObjects.
type directory struct {
	prefix string
	parent *directory
	fence  *protocol.FenceResult
	// keptBy is this directory or an enclosing one whose run stays, or nil.
	keptBy *directory
}

// DeleteObjects deletes objects that were observed before the call, after the manifests that enclose them.
// A manifest among them is deleted only if SelectAction says so.
func (d *Deleter) DeleteObjects(ctx context.Context, objects []Object) error {
	released, err := d.ReleaseFiles(ctx, objects)
	if err != nil {
		return err
	}
	return forEach(ctx, d.Concurrency, len(released), func(ctx context.Context, index int) error {
		_, err := d.Delete(ctx, released[index])
		return err
	})
}

// ReleaseFiles is DeleteObjects for a caller that deletes the returned objects itself. None of them is a manifest.
func (d *Deleter) ReleaseFiles(ctx context.Context, objects []Object) ([]Object, error) {
	released, err := d.FenceObjects(ctx, objects)
	return slices.DeleteFunc(released, func(object Object) bool { return IsManifestKey(object.Key) }), err
}

// FenceObjects is the part of DeleteObjects that concerns the manifests.
// It returns the objects that may be removed on the condition Object.NewCondition.
func (d *Deleter) FenceObjects(ctx context.Context, objects []Object) (released []Object, _ error) {
	mapEpoch := d.GetMapEpoch()
	levels, parents := groupDirectories(objects)
	fenceRounds := levels
	if d.HasObservedManifests && (len(levels) > 0) {
		fenceRounds = [][]*directory{slices.Concat(levels...)}
	}
	// A nested manifest may be a file of an enclosing run, so it must be observed before that run's fence.
	for _, round := range slices.Backward(fenceRounds) {
		err := d.fenceDirectories(ctx, round)
		if err != nil {
			return nil, err
		}
	}
	for _, level := range levels {
		err := forEach(ctx, d.Concurrency, len(level), func(ctx context.Context, index int) error {
			return d.releaseDirectory(ctx, level[index], mapEpoch)
		})
		if err != nil {
			return nil, err
		}
	}
	released = make([]Object, 0, len(objects))
	for index, object := range objects {
		keptBy := parents[index].keptBy
		if keptBy == nil {
			object.FenceMapEpoch = mapEpoch
			released = append(released, object)
		} else {
			d.OnKept(object, keptBy.prefix+ManifestName)
		}
	}
	return released, nil
}

// groupDirectories returns the directories that enclose objects by depth, and the innermost one of each object.
func groupDirectories(objects []Object) (levels [][]*directory, parents []*directory) {
	var byDepth []map[string]*directory
	parents = make([]*directory, len(objects))
	for index, object := range objects {
		if (index > 0) && (parents[index-1].prefix == object.Key[:strings.LastIndexByte(object.Key, '/')+1]) {
			parents[index] = parents[index-1]
			continue
		}
		var parent *directory
		for depth, prefix := range slices.Collect(ListDirectories(object.Key)) {
			if depth == len(byDepth) {
				byDepth = append(byDepth, map[string]*directory{})
			}
			if byDepth[depth][prefix] == nil {
				byDepth[depth][prefix] = &directory{prefix: prefix, parent: parent}
			}
			parent = byDepth[depth][prefix]
		}
		parents[index] = parent
	}
	for _, level := range byDepth {
		levels = append(levels, slices.Collect(maps.Values(level)))
	}
	return levels, parents
}

func (d *Deleter) fenceDirectories(ctx context.Context, targets []*directory) error {
	keys := make([]string, len(targets))
	for index, target := range targets {
		keys[index] = target.prefix + ManifestName
	}
	fences, err := d.Fence(ctx, keys)
	for index, fence := range fences {
		targets[index].fence = fence
	}
	return err
}

// releaseDirectory deletes or ignores the manifest of target, or else sets keptBy. Its parent is already decided.
func (d *Deleter) releaseDirectory(ctx context.Context, target *directory, mapEpoch uint64) error {
	if (target.parent != nil) && (target.parent.keptBy != nil) {
		target.keptBy = target.parent.keptBy
		return nil
	}
	isReleased, err := d.releaseManifest(ctx, target.prefix+ManifestName, target.fence, mapEpoch)
	if !isReleased {
		target.keptBy = target
	}
	return err
}

func (d *Deleter) releaseManifest(
	ctx context.Context, key string, fence *protocol.FenceResult, mapEpoch uint64,
) (bool, error) {
	if fence.HasIntent {
		return false, nil
	}
	if fence.Version == 0 {
		return true, nil
	}
	manifest := Object{
		Key: key, Version: fence.Version, RenewalIndex: fence.RenewalIndex,
		ModifiedAt: time.UnixMilli(fence.ModifiedUnixMs), FenceMapEpoch: mapEpoch,
	}
	action, err := d.SelectAction(ctx, manifest)
	if (err != nil) || (action != DeleteManifest) {
		return action == IgnoreManifest, err
	}
	return d.Delete(ctx, manifest)
}

// forEach calls process for the indexes below count concurrently, and starts no call after an error.
func forEach(parent context.Context, concurrency, count int, process func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error {
			err := ctx.Err()
			if err != nil {
				return err
			}
			return process(ctx, index)
		})
	}
	return group.Wait()
}
