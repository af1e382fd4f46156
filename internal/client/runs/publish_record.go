package runs

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The members of a run become visible shard by shard, and then accept no other content. So a publisher first stores
// the verified manifest as a commit record, and a later one finishes that commit before it replaces any member.
// See journal/commit-records.md.

// finishedCommit is the result of finishRecordedCommit.
type finishedCommit struct {
	run      RunInfo
	markerID uint64
}

// incompleteRecord describes a commit record that finishRecordedCommit could not finish.
type incompleteRecord struct {
	id       objectio.CommitRecordID
	markerID uint64
}

// recordCommit follows the verification of the directory. It fails like objectio.RunUpload.RecordCommit.
func (p *publication) recordCommit(ctx context.Context, intent objectio.Condition) error {
	hasMembers := slices.ContainsFunc(p.manifest.Files, func(file ManifestFile) bool { return file.Version == 0 })
	if !hasMembers || !p.client.objects.SupportsCommitRecords() {
		return nil
	}
	var compressed bytes.Buffer
	compressor, _ := flate.NewWriter(&compressed, flate.BestSpeed) // The level is valid.
	sizeBytes, err := io.Copy(compressor, &manifestEncoder{manifest: p.manifest, fixedVersion: 1})
	if err != nil {
		return err
	}
	_ = compressor.Close() // Its buffer never fails.
	content := &protocol.CommitRecordContent{
		Manifest: compressed.Bytes(), ManifestBytes: uint64(sizeBytes), MarkerId: p.markerID,
	}
	p.hasSentCommitRecord = true
	return p.stager.upload.RecordCommit(ctx, content, hashFiles(p.manifest.Files), intent)
}

// explainRecordedFailure converts callErr to ErrOutcomeUnknown if the call's commit record may be, or has been,
// finished. It does not wrap callErr then, whose sentinel means that the run will never be committed.
func (p *publication) explainRecordedFailure(ctx context.Context, callErr error, isAborted bool) error {
	isFinished := p.finishedCommit != nil
	switch {
	case (callErr == nil) || !p.hasSentCommitRecord || errors.Is(callErr, objectio.ErrOutcomeUnknown):
		return callErr
	case errors.Is(callErr, objectio.ErrPreconditionFailed) && (isAborted || isFinished):
		return callErr
	case errors.Is(callErr, objectio.ErrFileChanged) && !isFinished:
		// The call has needed a local file again, so the record lacks that one.
		return callErr
	}
	err := fmt.Errorf("%w: the commit has begun, and the next publish with this access key may finish it, "+
		"so repeat this one: %s", objectio.ErrOutcomeUnknown, callErr.Error())
	if ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	return err
}

// hashFiles returns CommitRecord.files_hash.
func hashFiles(files []ManifestFile) uint64 {
	hasher := xxh3.New()
	var encoded []byte
	for _, file := range files {
		encoded = binary.AppendUvarint(encoded[:0], uint64(len(file.Path)))
		encoded = append(append(encoded, file.Path...), file.Checksum[:]...)
		_, _ = hasher.Write(encoded) // It never fails.
	}
	return hasher.Sum64()
}

// finishRecordedCommit publishes the state of the run upload's commit record, and then fails with errCommitInterrupted,
// so that the next try compares the directory with that run. It does nothing without a record whose files all exist.
func (p *publication) finishRecordedCommit(ctx context.Context) error {
	if (p.stager == nil) || !p.client.objects.SupportsCommitRecords() {
		return nil
	}
	p.incompleteRecord = nil
	record, err := p.stager.upload.ReadCommitRecord(ctx)
	if record == nil {
		return err
	}
	p.incompleteRecord = &incompleteRecord{id: record.ID, markerID: record.Content.MarkerId}
	recorded, err := p.loadRecordedPublication(ctx, &record.Content)
	if err != nil {
		return err
	}
	recorded.resetRecoveryView(ctx)
	isIncomplete, err := recorded.lacksRecordedFile(ctx)
	if isIncomplete || (err != nil) {
		return err
	}
	var run RunInfo
	key := joinKey(p.prefix, ManifestName)
	err = p.client.runWithIntent(ctx, p.bucket, key, recorded.manifest.Files, func(intent objectio.Condition) error {
		run, err = recorded.createRun(ctx, intent)
		return err
	})
	if recorded.hasLostRace {
		p.releaseClaim(ctx, 0)
	}
	switch {
	case errors.Is(err, objectio.ErrFileChanged):
		// A file was lost meanwhile, and only the directory can replace it.
		return nil
	case err != nil:
		return err
	}
	p.incompleteRecord = nil
	p.finishedCommit = &finishedCommit{run: run, markerID: record.Content.MarkerId}
	if recorded.hasVisibleObjects.Load() {
		err = recorded.finishCommittedRun(ctx, run.ManifestInfo)
	}
	if err != nil {
		return err
	}
	return errCommitInterrupted
}

// discardIncompleteRecord precedes the first upload after finishRecordedCommit. That could complete the record, and so
// let a later try publish a state that was removed. Until then, the return of a storage server may still complete it.
func (p *publication) discardIncompleteRecord(ctx context.Context) error {
	if p.incompleteRecord == nil {
		return nil
	}
	err := p.client.objects.DiscardCommitRecord(ctx, p.incompleteRecord.id)
	if err == nil {
		p.incompleteRecord = nil
	}
	return err
}

// discardRecordOfOtherMarker is discardIncompleteRecord before uploads that were not compared with the visible files.
// Those may match only the record, so it stays if the directory still has its marker.
func (f *follower) discardRecordOfOtherMarker(ctx context.Context) error {
	if (f.incompleteRecord != nil) && (f.markerID != 0) && (f.markerID == f.incompleteRecord.markerID) {
		return nil
	}
	return f.discardIncompleteRecord(ctx)
}

// loadRecordedPublication returns the publication that has written record, as it was after verifyStagedFiles.
// Its scan has no states, so it accepts no local file.
func (p *publication) loadRecordedPublication(
	ctx context.Context, record *protocol.CommitRecordContent,
) (*publication, error) {
	manifest, err := decodeManifest(flate.NewReader(bytes.NewReader(record.Manifest)), int64(record.ManifestBytes), nil)
	if err != nil {
		return nil, err
	}
	upload, err := p.client.objects.OpenRunUpload(ctx, p.bucket, joinKey(p.prefix, ""))
	if err != nil {
		return nil, err
	}
	recorded := &publication{
		client: p.client, bucket: p.bucket, prefix: p.prefix,
		options: PublishOptions{Concurrency: p.options.Concurrency},
		scan:    localRun{directory: p.directory}.newExpectedScan(manifest), manifest: manifest,
		isStored: true, isDirectoryVerified: true, writtenVersions: make([]atomic.Uint64, len(manifest.Files)),
	}
	recorded.stager = &stager{publication: recorded, upload: upload}
	recorded.stager.setScan(recorded.scan)
	for index := range manifest.Files {
		file := &manifest.Files[index]
		file.Version = 0
		recorded.stager.findFile(file.Path).entry = newTrackedEntry(file)
	}
	err = recorded.loadMembers(ctx)
	if err != nil {
		return nil, err
	}
	restoreUpload := func(ctx context.Context, described **protocol.RecordedUpload) error {
		file, isListed := findFile(manifest.Files, strings.TrimPrefix((*described).Key, joinKey(p.prefix, "")))
		if !isListed {
			return nil
		}
		return upload.RestoreUpload(ctx, *described, file.getContent())
	}
	getWeight := func(**protocol.RecordedUpload) int64 { return 0 }
	return recorded, forEachTransfer(ctx, record.Uploads, getWeight, p.options.Concurrency, restoreUpload)
}

// lacksRecordedFile reports whether a file is neither stored nor, under an absent key, a member. It follows
// loadMembers, so it finds a file that another process commits meanwhile.
func (p *publication) lacksRecordedFile(ctx context.Context) (bool, error) {
	return p.findKeyState(ctx, false, func(file *ManifestFile, state objectio.KeyState) bool {
		if state.Info.Version == 0 {
			return !p.stager.isStaged(*file)
		}
		return MatchFile(state.Info, *file) == FileDiffers
	})
}

// computeMarkerID returns CommitRecordContent.marker_id. The marker of another run has other times.
func (f *follower) computeMarkerID(marker markerTimes) uint64 {
	return xxh3.HashString(fmt.Sprintf("%q %d %d %q %t", f.marker.getMarkerPath(), marker.modifiedAt.UnixNano(),
		marker.changedAt.UnixNano(), f.options.Exclude, f.options.FollowsLinks)) | 1
}

// resumeRecordedCommit is finishRecordedCommit. If the directory still has the marker of the record, it returns that
// run, as the interrupted call would have, and warns of the later changes.
func (f *follower) resumeRecordedCommit(ctx context.Context) (_ RunInfo, isPublished bool, _ error) {
	err := f.client.retryCommit(ctx, func() error { return f.finishRecordedCommit(ctx) })
	if (err != nil) || (f.finishedCommit == nil) || !f.marker.hasSeenMarker() {
		return RunInfo{}, false, err
	}
	run := f.finishedCommit.run
	scan, marker, err := f.scanWithMarker(ctx)
	if (err != nil) || (f.computeMarkerID(marker) != f.finishedCommit.markerID) {
		return RunInfo{}, false, err
	}
	err = f.checkPublishedDigests(run.Manifest)
	if err != nil {
		return RunInfo{}, false, err
	}
	changes := compareStructure(scan.manifest, run.Manifest)
	for _, local := range scan.manifest.Files {
		listed, isListed := findFile(run.Manifest.Files, local.Path)
		if isListed && ((listed.Size != local.Size) || !listed.ModifiedAt.Equal(local.ModifiedAt)) {
			changes = append(changes, RunProblem{Path: local.GetLocalPath(), Err: errors.New("it was modified")})
		}
	}
	if len(changes) > 0 {
		const summary = "the run holds the state that an interrupted publish had verified, without these later changes"
		f.nextWarningAt = time.Time{}
		f.reportWarning(newRunError(objectio.ErrFileChanged, summary, changes))
	}
	return run, true, nil
}
