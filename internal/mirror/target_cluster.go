package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxAbsenceAge is the duration of a transfer after which targetObject.ifStillAbsent is renewed, since that expires.
// A single put to an S3 store then confirms its source.
const maxAbsenceAge = time.Minute

// clusterTarget is another cpstore cluster.
type clusterTarget struct {
	objects    *objectio.Client
	runs       *runs.Client
	clusterID  string
	bucket     objectio.BucketInfo
	packWindow objectio.PackWindow
}

// NewClusterTarget returns a Target that uses the native protocol.
func NewClusterTarget(config objectio.Config) (Target, error) {
	objects, err := newClient(config)
	if err != nil {
		return nil, err
	}
	return &clusterTarget{objects: objects, runs: runs.New(objects), clusterID: config.ClusterID}, nil
}

func (t *clusterTarget) Close() error { return t.objects.Close() }

func (t *clusterTarget) openBucket(
	ctx context.Context, source objectio.BucketInfo, _ string,
) (_ targetBucket, err error) {
	t.bucket, err = t.objects.GetBucket(ctx, source.Name)
	if errors.Is(err, objectio.ErrBucketNotFound) {
		err = t.objects.CreateBucket(ctx, source.Name, objectio.BucketOptions{
			IsWriteOnce: source.IsWriteOnce, IsRangeGuardDisabled: source.IsRangeGuardDisabled,
			Retention: source.Retention, Versioning: source.Versioning, AuditsReads: source.AuditsReads,
		})
		if (err == nil) || errors.Is(err, objectio.ErrBucketExists) {
			t.bucket, err = t.objects.GetBucket(ctx, source.Name)
		}
	}
	origin := computeOrigin(t.clusterID, t.bucket)
	return targetBucket{location: t.clusterID, origin: origin, isWriteOnce: t.bucket.IsWriteOnce}, err
}

func (t *clusterTarget) listKeys(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for entry, err := range t.objects.List(ctx, t.bucket.Name, objectio.NewCompleteListOptions(prefix)) {
			if !yield(entry.Key, err) {
				return
			}
		}
	}
}

func (t *clusterTarget) lookUpObjects(ctx context.Context, keys []string) ([]targetObject, error) {
	return t.lookUpBatch(ctx, keys, objectio.LookupBatchOptions{IncludesMetadata: true})
}

func (t *clusterTarget) lookUpContents(ctx context.Context, keys []string) ([]targetObject, error) {
	return t.lookUpBatch(ctx, keys, objectio.LookupBatchOptions{})
}

func (t *clusterTarget) lookUpBatch(
	ctx context.Context, keys []string, options objectio.LookupBatchOptions,
) ([]targetObject, error) {
	objects := make([]targetObject, len(keys))
	err := t.objects.LookUpBatch(ctx, t.bucket.Name, keys, options, func(index int, state objectio.KeyState) {
		state.Info.IsImmutable = state.Info.IsImmutable || (t.bucket.IsWriteOnce && (state.Info.Version != 0))
		objects[index] = targetObject{
			ObjectInfo: state.Info, renewalIndex: state.RenewalIndex, stamp: decodeStamp(state.Info),
			ifStillAbsent: state.IfStillAbsent,
			mayBeReclaimed: (state.Info.Size > 0) &&
				objectio.MayPredateRecovery(t.objects.GetRouter().View(), state.Info),
		}
	})
	return objects, err
}

func (t *clusterTarget) openObject(ctx context.Context, object targetObject) (io.ReadCloser, error) {
	return t.objects.Get(ctx, t.bucket.Name, object.Key, objectio.GetOptions{IfVersion: object.Version})
}

func (t *clusterTarget) isReclaimed(ctx context.Context, object targetObject) (bool, error) {
	options := objectio.GetOptions{IfVersion: object.Version, Range: &objectio.Range{Length: 1}}
	err := t.objects.ReadAndDiscard(ctx, t.bucket.Name, object.Key, options)
	if errors.Is(err, objectio.ErrUnreadable) {
		return true, nil
	}
	return false, err
}

func (t *clusterTarget) openManifest(ctx context.Context, key string) (io.ReadCloser, objectio.ObjectInfo, error) {
	reader, err := t.objects.Get(ctx, t.bucket.Name, key, objectio.GetOptions{})
	if err == nil {
		return reader, reader.Info(), nil
	}
	if errors.Is(err, objectio.ErrPermissionDenied) {
		// A grant below the manifest's directory suffices to learn that it is absent.
		member := &protocol.FenceMember{Key: key, Fence: &protocol.FenceManifest{KeepsIntent: true}}
		fences, fenceErr := t.objects.FenceBatch(ctx, t.bucket.Name, []*protocol.FenceMember{member})
		if fenceErr != nil {
			err = fenceErr
		} else if fences[0].GetVersion() == 0 {
			err = objectio.ErrNotFound
		}
	}
	return nil, objectio.ObjectInfo{}, err
}

func (t *clusterTarget) fetchView(ctx context.Context) (*clustermap.View, error) {
	return t.objects.RefreshView(ctx)
}

func buildPutOptions(w *write) objectio.PutOptions {
	options := objectio.PutOptions{
		Condition: w.condition, Size: w.source.Size, HasSize: true, Tags: w.source.Tags,
		IsImmutable: w.stamp.isImmutable,
	}
	// An intent also ends with each delete of its key, and does not expire.
	if w.condition == (objectio.Condition{}) {
		options.Condition = w.previous.ifStillAbsent
	}
	options.IfAbsent = w.previous.isAbsent()
	options.IfVersion = w.previous.Version
	options.UserMetadata, options.SystemMetadata = w.copyMetadata()
	objectio.SetMirrorStamp(&options, w.stamp.encode(w.source))
	hasDefaultETag := hasContentChecksum(w.source) && strings.HasPrefix(w.source.ETag, w.source.Checksum.String())
	if !hasDefaultETag {
		options.ETag = w.source.ETag
	}
	return options
}

func checkCopy(w *write, checksum objectio.Checksum) error {
	if hasContentChecksum(w.source) && (checksum != w.source.Checksum) {
		return fmt.Errorf("%w: the copy has checksum %s, expected %s",
			objectio.ErrChecksumMismatch, checksum, w.source.Checksum)
	}
	return nil
}

func (t *clusterTarget) putObject(ctx context.Context, w *write, source io.Reader) error {
	options := buildPutOptions(w)
	startTime := time.Now()
	options.BeforeCommit = func(staged *objectio.StagedObject) error {
		if w.previous.isAbsent() && (w.condition == objectio.Condition{}) && (time.Since(startTime) > maxAbsenceAge) {
			t.renewAbsence(ctx, w, staged)
		}
		return checkCopy(w, staged.Checksum())
	}
	_, err := t.objects.Put(ctx, t.bucket.Name, w.key, source, options)
	return err
}

// renewAbsence repeats both lookups of w. Unless they have the same results, staged keeps its older condition.
func (t *clusterTarget) renewAbsence(ctx context.Context, w *write, staged *objectio.StagedObject) {
	objects, err := t.lookUpObjects(ctx, []string{w.key})
	if (err == nil) && objects[0].ifStillAbsent.IfAbsent && (w.confirmSource(ctx, w.source) == nil) {
		objectio.ReplaceCondition(staged, objects[0].ifStillAbsent)
	}
}

func (t *clusterTarget) putSmallObjects(ctx context.Context, writes []*write) {
	var group errgroup.Group
	group.SetLimit(maxRequestCount)
	putAlone := func(w *write) {
		group.Go(func() error {
			w.err = t.putObject(ctx, w, bytes.NewReader(w.content))
			return nil
		})
	}
	options := make([]objectio.PutOptions, len(writes))
	var entries []objectio.PackEntry
	for index, w := range writes {
		options[index] = buildPutOptions(w)
		// Only a put can compare its content with immutable one.
		if t.objects.SupportsPacks() && objectio.FitsInPack(options[index]) && !w.previous.IsImmutable {
			entries = append(entries, objectio.PackEntry{Key: w.key, Size: len(w.content), Index: index})
		} else {
			putAlone(w)
		}
	}
	plans, err := t.objects.PlanPacks(ctx, t.bucket.Name, entries)
	for _, entry := range entries {
		writes[entry.Index].err = err
	}
	for _, plan := range plans {
		group.Go(func() error {
			t.putPlan(ctx, plan, writes, options)
			return nil
		})
	}
	_ = group.Wait() // No function fails.
}

// putPlan sets the error of each write of plan.
func (t *clusterTarget) putPlan(
	ctx context.Context, plan objectio.PackPlan, writes []*write, options []objectio.PutOptions,
) {
	read := func(
		_ context.Context, entry objectio.PackEntry, destination []byte, memberOptions *objectio.PutOptions,
	) (objectio.Checksum, error) {
		copy(destination, writes[entry.Index].content)
		*memberOptions = options[entry.Index]
		checksum := xxh3.Hash128(destination).Bytes()
		return checksum, checkCopy(writes[entry.Index], checksum)
	}
	remaining := plan.Entries
	consume := func(entries []objectio.PackEntry, results []objectio.MemberResult) error {
		for position, result := range results {
			w := writes[entries[position].Index]
			w.err = result.Err
			if errors.Is(w.err, objectio.ErrWriteAborted) {
				w.err = t.putObject(ctx, w, bytes.NewReader(w.content))
			}
		}
		remaining = remaining[len(entries):]
		return nil
	}
	err := t.objects.PutPlan(ctx, &t.packWindow, plan, 0, read, consume)
	for _, entry := range remaining {
		writes[entry.Index].err = err
	}
}

func (t *clusterTarget) updateAttributes(ctx context.Context, object targetObject, source objectio.ObjectInfo) error {
	member := &protocol.RenewMember{Key: object.Key, Version: object.Version}
	if needsImmutableCopy(source) {
		// If it is a file of a run, its manifest may still be in transit.
		member.ManifestWait = protocol.ManifestWait_MANIFEST_WAIT_BEGIN
	}
	err := t.renewVersions(ctx, []*protocol.RenewMember{member}, needsImmutableCopy(source))
	if (err != nil) || maps.Equal(object.Tags, source.Tags) {
		return err
	}
	return t.objects.SetTags(ctx, t.bucket.Name, object.Key, source.Tags)
}

func (t *clusterTarget) runWithIntent(
	ctx context.Context, manifest *write, files []runs.ManifestFile, commit func(objectio.Condition, renewer) error,
) error {
	return t.runs.RunWithIntent(ctx, t.bucket.Name, manifest.key, files, func(condition objectio.Condition) error {
		return commit(condition, t.renewObjects)
	})
}

func (*clusterTarget) abortReplacements(context.Context, []string) error { return nil }

func (t *clusterTarget) renewObjects(ctx context.Context, members []*protocol.RenewMember) error {
	return t.renewVersions(ctx, members, true)
}

func (t *clusterTarget) endManifestWait(ctx context.Context, members []*protocol.RenewMember) error {
	if t.objects.GetRouter().View().Settings().Revision < protocol.Revision5 {
		return nil
	}
	_, err := t.objects.RenewBatch(ctx, t.bucket.Name, members, false)
	return err
}

func (t *clusterTarget) renewVersions(ctx context.Context, members []*protocol.RenewMember, makesImmutable bool) error {
	isRenewed, err := t.objects.RenewBatch(ctx, t.bucket.Name, members, makesImmutable)
	if (err == nil) && slices.Contains(isRenewed, false) {
		return fmt.Errorf("%w: %q was replaced or deleted at the target",
			objectio.ErrPreconditionFailed, members[slices.Index(isRenewed, false)].Key)
	}
	return err
}

func (t *clusterTarget) deleteObjects(ctx context.Context, objects []targetObject) (map[string]error, error) {
	observed := make([]runfence.Object, len(objects))
	for index, object := range objects {
		observed[index] = runfence.Object{Key: object.Key, Version: object.Version, RenewalIndex: object.renewalIndex}
	}
	return t.runs.DeleteUnlisted(ctx, t.bucket.Name, observed)
}
