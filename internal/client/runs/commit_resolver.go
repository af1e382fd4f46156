package runs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	resolverPassesPerStageTimeout = 4
	// maxResolverInterval bounds the time until a resolver notices a map, or a shorter stage_timeout.
	maxResolverInterval = time.Minute
	// maxResolvedBytes bounds the commit records and their manifests that one server decodes at a time.
	// Only a publisher finishes a larger one.
	maxResolvedBytes = 128 << 20
	// resolverConcurrency bounds the run uploads in progress, and the requests of each for single files.
	resolverConcurrency = 16
)

// CommitResolver ends the two-phase commits whose publishers have been idle for stage_timeout. It finishes one with
// a commit record on behalf of its access key, and aborts the members of one without. See journal/commit-records.md.
//
// It runs in every metadata server, and stores nothing. A pass may stop at any point, or overlap another server's.
type CommitResolver struct {
	// Client has the node credential.
	Client *Client
	// ListIdleCommits divides the shards among the servers. An outdated result only repeats or delays the work.
	ListIdleCommits func() []protocol.IdleCommit
	Logger          *slog.Logger
}

// idleRunUpload identifies a run upload in all shards.
type idleRunUpload struct{ bucket, prefix, ownerKeyID string }

// RunPasses returns once ctx has ended.
func (r CommitResolver) RunPasses(ctx context.Context) {
	for interval := time.Second; async.Sleep(ctx, interval) == nil; {
		view := r.Client.objects.GetRouter().View()
		if (view != nil) && (view.Settings().StageTimeout() > 0) {
			interval = min(view.Settings().StageTimeout()/resolverPassesPerStageTimeout, maxResolverInterval)
			r.RunPass(ctx)
		}
	}
}

// RunPass tries each idle commit once. It requires a map.
func (r CommitResolver) RunPass(ctx context.Context) {
	ctx = admission.WithoutQueueBound(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	budget := semaphore.NewWeighted(maxResolvedBytes)
	for upload, parts := range r.groupIdleCommits() {
		var record *protocol.CommitRecord
		index := slices.IndexFunc(parts, func(part protocol.IdleCommit) bool { return part.Record != nil })
		if index >= 0 {
			record = parts[index].Record
		}
		recordBytes := int64(record.GetChunkCount())*protocol.RecordChunkBytes +
			int64(min(record.GetManifestBytes(), maxResolvedBytes))
		if recordBytes > maxResolvedBytes {
			continue
		}
		weight := max(recordBytes, maxResolvedBytes/resolverConcurrency)
		err := budget.Acquire(ctx, weight)
		if err != nil {
			return
		}
		workers.Go(func() {
			defer budget.Release(weight)
			r.resolveRunUpload(ctx, upload, record, parts)
		})
	}
}

// groupIdleCommits omits those of deleted buckets.
func (r CommitResolver) groupIdleCommits() map[idleRunUpload][]protocol.IdleCommit {
	view := r.Client.objects.GetRouter().View()
	groups := map[idleRunUpload][]protocol.IdleCommit{}
	for _, part := range r.ListIdleCommits() {
		bucket := view.Bucket(part.BucketID)
		if (bucket != nil) && !bucket.IsDeleted {
			upload := idleRunUpload{bucket: bucket.Name, prefix: part.Prefix, ownerKeyID: part.OwnerKeyID}
			groups[upload] = append(groups[upload], part)
		}
	}
	return groups
}

// resolveRunUpload leaves any failure to the next pass. record is nil unless one of parts has it.
func (r CommitResolver) resolveRunUpload(
	ctx context.Context, upload idleRunUpload, record *protocol.CommitRecord, parts []protocol.IdleCommit,
) {
	logger := r.Logger.With("bucket", upload.bucket, "prefix", upload.prefix, "access_key", upload.ownerKeyID)
	var err error
	if record == nil {
		err = r.abortWithoutRecord(ctx, upload, parts)
	} else {
		err = r.resolveRecord(ctx, upload, record, logger)
	}
	if (err != nil) && !errors.Is(err, errPrefixClaimed) && (ctx.Err() == nil) {
		logger.Warn("cannot end the commit of an interrupted publish, and will try again", "error", err)
	}
}

// abortWithoutRecord aborts parts if no record exists or can follow. A record needs the intent under which its members
// were prepared, so the lookup of the intent comes first. A later publisher renews each part before its own record.
func (r CommitResolver) abortWithoutRecord(
	ctx context.Context, upload idleRunUpload, parts []protocol.IdleCommit,
) error {
	objects := r.Client.objects
	member := &protocol.FenceMember{Key: upload.prefix + ManifestName}
	member.Fence = &protocol.FenceManifest{KeepsIntent: true}
	fences, err := objects.FenceBatch(ctx, upload.bucket, []*protocol.FenceMember{member})
	if (err != nil) || fences[0].GetHasIntent() {
		return err
	}
	recordID, err := objects.FindCommitRecord(ctx, upload.bucket, upload.prefix, upload.ownerKeyID)
	for index := 0; (err == nil) && (recordID == nil) && (index < len(parts)); index++ {
		err = objects.AbortIdleCommit(ctx, upload.bucket, parts[index])
	}
	return err
}

// resolveRecord finishes record, or discards it if that can never succeed. The next pass then aborts its members.
func (r CommitResolver) resolveRecord(
	ctx context.Context, upload idleRunUpload, record *protocol.CommitRecord, logger *slog.Logger,
) error {
	finishErr := r.finishRecord(ctx, upload, record, logger)
	isFinal := slices.ContainsFunc([]error{
		errRecordIncomplete, objectio.ErrPermissionDenied, objectio.ErrPreconditionFailed, objectio.ErrInvalidManifest,
	}, func(sentinel error) bool { return errors.Is(finishErr, sentinel) })
	if !isFinal || errors.Is(finishErr, errLaterFormat) {
		return finishErr
	}
	recordID, err := r.Client.objects.FindCommitRecord(ctx, upload.bucket, upload.prefix, upload.ownerKeyID)
	if !recordID.HasChecksum(record.Checksum) {
		return err
	}
	logger.Warn("discarding the commit of an interrupted publish, which cannot be finished", "error", finishErr)
	return r.Client.objects.DiscardCommitRecord(ctx, *recordID)
}

// finishRecord does nothing if the run upload no longer has record.
func (r CommitResolver) finishRecord(
	nodeContext context.Context, upload idleRunUpload, record *protocol.CommitRecord, logger *slog.Logger,
) error {
	// The shards check the grants of the access key, and the audit log names it.
	ctx := protocol.WithCaller(nodeContext, &protocol.Caller{KeyId: upload.ownerKeyID})
	recorded, uploads, err := r.loadPublication(ctx, upload, record)
	if recorded == nil {
		return err
	}
	finish := func(intent objectio.Condition) error {
		// From here on, the removal of the record aborts the intent.
		recordID, err := r.Client.objects.FindCommitRecord(nodeContext, upload.bucket, upload.prefix, upload.ownerKeyID)
		if !recordID.HasChecksum(record.Checksum) {
			return err
		}
		err = recorded.checkRecordedState(ctx, uploads)
		if err == nil {
			err = recorded.commitRecordedState(ctx, intent)
		}
		if err == nil {
			logger.Info("finished the commit of an interrupted publish")
		}
		return err
	}
	holderID := rand.Uint64() | 1
	err = r.Client.runWithClaimedIntent(ctx, upload.bucket, upload.prefix+ManifestName, recorded.manifest.Files,
		protocol.CommitRecordSourceID, holderID, finish)
	if !errors.Is(err, errPrefixClaimed) {
		recorded.releaseClaim(nodeContext, holderID)
	}
	return err
}

// loadPublication is loadRecordedPublication. It returns nil if the run upload no longer has record.
func (r CommitResolver) loadPublication(
	ctx context.Context, upload idleRunUpload, record *protocol.CommitRecord,
) (*publication, []*protocol.RecordedUpload, error) {
	runUpload, err := r.Client.objects.OpenRunUpload(ctx, upload.bucket, upload.prefix)
	if err != nil {
		return nil, nil, err
	}
	stored, err := runUpload.ReadCommitRecord(ctx, record)
	if stored == nil {
		return nil, nil, err
	}
	// The budget of the pass covers only the size that record declares.
	stored.Content.ManifestBytes = record.ManifestBytes
	p := &publication{client: r.Client, bucket: upload.bucket, prefix: upload.prefix}
	p.options.Concurrency = resolverConcurrency
	recorded, err := p.loadRecordedPublication(ctx, &stored.Content)
	return recorded, stored.Content.Uploads, err
}

// checkRecordedState fails unless the prefix accepts a manifest, and each recorded file is stored or a readable member.
func (p *publication) checkRecordedState(ctx context.Context, uploads []*protocol.RecordedUpload) error {
	_, err := p.client.objects.Stat(ctx, p.bucket, joinKey(p.prefix, ManifestName))
	if err == nil {
		return fmt.Errorf("%w: %s", objectio.ErrPreconditionFailed, publishedAdvice)
	}
	if errors.Is(err, objectio.ErrNotFound) {
		err = p.checkNoRemovedRun(ctx)
	}
	if err == nil {
		err = p.loadRecordedMembers(ctx, uploads)
	}
	if err == nil {
		_, err = p.checkRecordedFiles(ctx)
	}
	return err
}

// commitRecordedState follows checkRecordedState.
func (p *publication) commitRecordedState(ctx context.Context, intent objectio.Condition) error {
	run, err := p.createRun(ctx, intent)
	if (err == nil) && p.hasVisibleObjects.Load() {
		err = p.finishCommittedRun(ctx, run.ManifestInfo)
	}
	if err != nil {
		return err
	}
	// The directory may have lost files that were staged earlier.
	return p.stager.upload.AbortInAllShards(ctx)
}
