package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// deleteConcurrency lets each shard commit many deletes with one sync.
const deleteConcurrency = 512

// DeletePrefixOptions are the options of DeletePrefix.
type DeletePrefixOptions struct {
	// Progress is never called concurrently. The totals grow until every key has been listed.
	Progress func(Progress)
}

// DeletedObjects counts what DeletePrefix has deleted.
type DeletedObjects struct {
	ObjectCount int
	TotalBytes  int64
}

// prefixDeletion is the state of one DeletePrefix call.
type prefixDeletion struct {
	client *Client
	// prefix ends with a slash.
	bucket, prefix string
	incarnation    objectio.Incarnation
	report         func(Progress)
	// manifests holds those of the first listing by key. No other manifest is deleted.
	manifests map[string]runfence.Object
	// maxVersions holds the highest version of the first listing by shard. A higher one was written later, and stays.
	maxVersions map[protocol.ShardID]uint64
	// ignoredVersions maps the key of a manifest above prefix to a version that lists nothing below prefix.
	ignoredVersions sync.Map

	mutex    sync.Mutex
	progress Progress
	// keptCount counts the objects that a concurrent committer or a recovery has kept. keptKey is one of them.
	keptCount int
	keptKey   string
}

// DeletePrefix deletes every object below PREFIX/. It deletes all manifests before any other object, so that no run
// appears published while it lacks files. It is not atomic: after an error, it returns what it has deleted, and
// may be repeated. An object that is written meanwhile may remain. The prefix must not be empty.
//
// It fails with ErrPreconditionFailed, before any delete, if a run above the prefix has files below it. It keeps a
// run that is published or restored during the call, and fails likewise if that includes earlier objects.
// It needs a read grant on the whole prefix. No later Publish finishes an interrupted commit within the prefix.
func (c *Client) DeletePrefix(
	ctx context.Context, bucket, prefix string, options DeletePrefixOptions,
) (DeletedObjects, error) {
	d := &prefixDeletion{client: c, bucket: bucket, prefix: joinKey(prefix, ""), report: options.Progress}
	err := d.deleteAll(admission.WithoutQueueBound(ctx))
	deleted := DeletedObjects{ObjectCount: d.progress.DoneFileCount, TotalBytes: d.progress.DoneBytes}
	return deleted, objectio.WrapError("delete", bucket, prefix, err)
}

// deleteAll lists the pages after the first one twice, so that its memory grows only with the number of manifests.
func (d *prefixDeletion) deleteAll(ctx context.Context) error {
	if d.prefix == "" {
		return fmt.Errorf("%w: the prefix is empty, which would select the whole bucket", objectio.ErrInvalidArgument)
	}
	d.client.refreshFenceEpoch(ctx)
	var err error
	d.incarnation, err = d.client.objects.ResolveBucket(ctx, d.bucket, objectio.Incarnation{})
	if err != nil {
		return err
	}
	deleter := &runfence.Deleter{
		Concurrency: deleteConcurrency, Fence: d.fenceManifests, SelectAction: d.selectAction,
		HasObservedManifests: true, Delete: d.deleteManifest, GetMapEpoch: d.client.getMapEpoch,
		OnKept: func(object runfence.Object, _ string) { d.recordKept(object.Key) },
	}
	firstPage, err := d.listManifests(ctx)
	// The fences of a single page cover all manifests, which the deleter removes before it releases a file.
	if (err == nil) && firstPage.IsTruncated {
		err = deleter.DeleteObjects(ctx, slices.Collect(maps.Values(d.manifests)))
	}
	if err != nil {
		return err
	}
	// The pages have the kept manifests again.
	d.keptCount = 0
	var recordIDs []objectio.CommitRecordID
	waitForRecords, cancelRecords := startStep(ctx, func(ctx context.Context) (err error) {
		recordIDs, err = d.listCommitRecords(ctx)
		return err
	})
	defer cancelRecords()
	err = d.deletePages(ctx, deleter, firstPage)
	if err == nil {
		err = waitForRecords()
	}
	if err != nil {
		return err
	}
	if d.keptCount > 0 {
		return fmt.Errorf("%w: %d objects, such as %q, were kept for a run that was being published or restored, "+
			"or because of a recovery; repeat the removal to delete them too",
			objectio.ErrPreconditionFailed, d.keptCount, d.keptKey)
	}
	for index := 0; (err == nil) && (index < len(recordIDs)); index++ {
		err = d.client.objects.DiscardCommitRecord(ctx, recordIDs[index])
	}
	return err
}

// listCommitRecords finds the interrupted commits at and below the prefix, which a later publisher would finish.
func (d *prefixDeletion) listCommitRecords(ctx context.Context) ([]objectio.CommitRecordID, error) {
	ids, err := d.client.objects.ListCommitRecords(ctx, d.bucket, d.prefix)
	if errors.Is(err, objectio.ErrPermissionDenied) || errors.Is(err, objectio.ErrInvalidArgument) {
		// The caller may not write below the prefix, or no key can begin with it.
		return nil, nil
	}
	return ids, err
}

// listManifests lists the whole prefix, and sets d.manifests, d.maxVersions and the totals.
func (d *prefixDeletion) listManifests(ctx context.Context) (firstPage objectio.ObservedPage, err error) {
	d.manifests = map[string]runfence.Object{}
	d.maxVersions = map[protocol.ShardID]uint64{}
	page := objectio.ObservedPage{IsTruncated: true}
	for isFirst := true; page.IsTruncated; isFirst = false {
		page, err = d.client.objects.ListObserved(ctx, d.bucket, d.prefix, page.LastKey)
		if err != nil {
			return objectio.ObservedPage{}, err
		}
		var pageBytes int64
		for _, object := range page.Objects {
			pageBytes += object.Size
			shardID := d.getShardID(object.Key)
			d.maxVersions[shardID] = max(d.maxVersions[shardID], object.Version)
			if runfence.IsManifestKey(object.Key) {
				d.manifests[object.Key] = object
			}
		}
		d.updateProgress(func(progress *Progress) {
			progress.TotalFileCount += len(page.Objects)
			progress.TotalBytes += pageBytes
		})
		if isFirst {
			firstPage = page
		}
	}
	return firstPage, nil
}

// deletePages deletes page and those of a second listing after it, each while it fetches the next.
func (d *prefixDeletion) deletePages(
	parent context.Context, deleter *runfence.Deleter, page objectio.ObservedPage,
) error {
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(1)
	firstObjects := page.Objects
	group.Go(func() error { return d.deleteFiles(ctx, deleter, firstObjects) })
	for page.IsTruncated {
		var err error
		page, err = d.client.objects.ListObserved(ctx, d.bucket, d.prefix, page.LastKey)
		objects := slices.DeleteFunc(page.Objects, func(object runfence.Object) bool {
			return object.Version > d.maxVersions[d.getShardID(object.Key)]
		})
		group.Go(func() error {
			if err != nil {
				return err
			}
			return d.deleteFiles(ctx, deleter, objects)
		})
	}
	return group.Wait()
}

// deleteFiles fences the manifests above objects, which have been listed, and deletes those that no run keeps.
func (d *prefixDeletion) deleteFiles(ctx context.Context, deleter *runfence.Deleter, objects []runfence.Object) error {
	released, err := deleter.ReleaseFiles(ctx, objects)
	if err == nil {
		_, err = d.deleteObjects(ctx, released, d.recordKept)
	}
	return err
}

func (d *prefixDeletion) getShardID(key string) protocol.ShardID {
	return d.client.objects.GetShardID(objectio.Target{Key: key, Incarnation: d.incarnation})
}

func (d *prefixDeletion) fenceManifests(ctx context.Context, keys []string) ([]*protocol.FenceResult, error) {
	members := make([]*protocol.FenceMember, len(keys))
	for index, key := range keys {
		members[index] = &protocol.FenceMember{Key: key, Fence: newRemovalFence(key, d.prefix)}
	}
	return d.client.objects.FenceBatch(ctx, d.bucket, members)
}

func (d *prefixDeletion) selectAction(ctx context.Context, manifest runfence.Object) (runfence.Action, error) {
	if !strings.HasPrefix(manifest.Key, d.prefix) {
		return runfence.IgnoreManifest, d.checkEnclosingRun(ctx, manifest)
	}
	listed := d.manifests[manifest.Key]
	if (listed.Version != manifest.Version) || (listed.RenewalIndex != manifest.RenewalIndex) {
		return runfence.KeepRun, nil
	}
	return runfence.DeleteManifest, nil
}

// checkEnclosingRun fails unless a manifest above the prefix is known to list nothing below it.
func (d *prefixDeletion) checkEnclosingRun(ctx context.Context, manifest runfence.Object) error {
	ignoredVersion, _ := d.ignoredVersions.Load(manifest.Key)
	if ignoredVersion == manifest.Version {
		return nil
	}
	isListed, err := d.client.HasListedKey(ctx, d.bucket, manifest.Key, func(key string) bool {
		return strings.HasPrefix(key, d.prefix)
	})
	if err != nil {
		return fmt.Errorf("the prefix may hold files of the run of %q: %w", manifest.Key, err)
	}
	if isListed {
		return fmt.Errorf("%w: the prefix holds files of the published run of %q; "+
			"remove the whole run, or delete that manifest first", objectio.ErrPreconditionFailed, manifest.Key)
	}
	d.ignoredVersions.Store(manifest.Key, manifest.Version)
	return nil
}

func (d *prefixDeletion) deleteManifest(ctx context.Context, manifest runfence.Object) (isAbsent bool, _ error) {
	// The deleter reports a manifest that stays.
	absentCount, err := d.deleteObjects(ctx, []runfence.Object{manifest}, func(string) {})
	return absentCount == 1, err
}

// deleteObjects deletes the objects that are unchanged, and counts the keys that were then absent.
// onKept receives each key whose delete has failed although it has the observed version.
func (d *prefixDeletion) deleteObjects(
	ctx context.Context, objects []runfence.Object, onKept func(key string),
) (absentCount int, _ error) {
	requests := make([]objectio.DeleteRequest, len(objects))
	for index, object := range objects {
		requests[index] = objectio.DeleteRequest{Key: object.Key, Condition: objectio.NewUnchangedCondition(object)}
	}
	results, err := d.client.objects.DeleteBatch(ctx, d.bucket, requests)
	for index, result := range results {
		object := objects[index]
		failure, isWrapped := errors.AsType[*objectio.Error](result.Err)
		switch {
		case result.Err == nil:
			absentCount++
			d.updateProgress(func(progress *Progress) {
				progress.DoneFileCount++
				progress.DoneBytes += max(object.Size, d.manifests[object.Key].Size)
			})
		case !isWrapped || !errors.Is(result.Err, objectio.ErrPreconditionFailed):
			err = cmp.Or(err, result.Err)
		case failure.CurrentVersion == 0:
			absentCount++
		case failure.CurrentVersion == object.Version:
			onKept(object.Key)
		}
	}
	if (err != nil) && (ctx.Err() != nil) {
		// A delete that arrives late fails once its object has been written or renewed.
		err = ctx.Err()
	}
	return absentCount, err
}

func (d *prefixDeletion) recordKept(key string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keptCount++
	d.keptKey = key
}

func (d *prefixDeletion) updateProgress(update func(*Progress)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update(&d.progress)
	if d.report != nil {
		d.report(d.progress)
	}
}
