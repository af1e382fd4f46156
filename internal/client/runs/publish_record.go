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
// Without a later one, a CommitResolver does. See journal/commit-records.md.

// markerMetadataName is the key of encodeMarkerID's result in the system metadata of a manifest from a commit record.
const markerMetadataName = "cpstore-marker"

// minRecordedFileBytes is below the size of any entry that has a checksum.
const minRecordedFileBytes = 64

var (
	errRecordIncomplete = errors.New("a recorded file is neither stored nor staged")
	errRecordUnreadable = fmt.Errorf("%w: the commit of an interrupted publish needs files on unreachable disks; "+
		"start their servers, drain destroyed disks, or remove the prefix", objectio.ErrUnavailable)
)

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

// explainRecordedFailure converts callErr to ErrOutcomeUnknown if a commit record that the call has sent or resumed
// may be, or has been, finished. It does not wrap callErr then, whose sentinel may mean that nothing was committed,
// and whose write ID may resolve as aborted although another process commits that key.
func (p *publication) explainRecordedFailure(ctx context.Context, callErr error, isAborted bool) error {
	isRefused := errors.Is(callErr, objectio.ErrPreconditionFailed)
	switch {
	case callErr == nil:
		return nil
	case !p.hasSentCommitRecord && (!p.hasResumedRecord || isRefused):
		return callErr
	case isRefused && (isAborted || p.hasFinishedRecord):
		return callErr
	}
	err := fmt.Errorf("%w: the commit has begun, and is finished or may be finished by the cluster, "+
		"so repeat this publish: %s", objectio.ErrOutcomeUnknown, callErr.Error())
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
	record, err := p.stager.upload.ReadCommitRecord(ctx, nil)
	if record == nil {
		return err
	}
	p.incompleteRecord = &incompleteRecord{id: record.ID, markerID: record.Content.MarkerId}
	recorded, err := p.loadRecordedPublication(ctx, &record.Content)
	if err == nil {
		err = recorded.loadRecordedMembers(ctx, record.Content.Uploads)
	}
	if err != nil {
		return err
	}
	hasStoredFile, err := recorded.checkRecordedFiles(ctx)
	// Until a file is visible, the prefix accepts any directory, so no publisher needs to wait for the disks.
	if errors.Is(err, errRecordIncomplete) || (errors.Is(err, errRecordUnreadable) && !hasStoredFile) {
		return nil
	}
	if err != nil {
		return err
	}
	p.hasResumedRecord = true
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
	p.hasFinishedRecord = true
	if recorded.hasVisibleObjects.Load() {
		err = recorded.finishCommittedRun(ctx, run.ManifestInfo)
	}
	if err != nil {
		return err
	}
	return errCommitInterrupted
}

// discardIncompleteRecord precedes the first upload after finishRecordedCommit. That could complete the record, and so
// let a later try publish a state that was removed.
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

// newRecordedPublication returns a publication to the prefix of p, whose files are stored and verified.
// It resets their versions.
func (p *publication) newRecordedPublication(manifest Manifest) *publication {
	for index := range manifest.Files {
		manifest.Files[index].Version = 0
	}
	return &publication{
		client: p.client, bucket: p.bucket, prefix: p.prefix,
		options: PublishOptions{Concurrency: p.options.Concurrency},
		scan:    localRun{directory: p.directory}.newExpectedScan(manifest), manifest: manifest,
		isRecorded: true, isStored: true, isDirectoryVerified: true,
		writtenVersions: make([]atomic.Uint64, len(manifest.Files)),
	}
}

// loadRecordedPublication returns the publication that has written record. After its loadRecordedMembers, it is as it
// was after verifyStagedFiles.
func (p *publication) loadRecordedPublication(
	ctx context.Context, record *protocol.CommitRecordContent,
) (*publication, error) {
	sizeBytes := int64(min(record.ManifestBytes, maxManifestBytes))
	source := io.LimitReader(flate.NewReader(bytes.NewReader(record.Manifest)), sizeBytes)
	manifest, err := decodeManifest(source, sizeBytes, nil)
	if (err == nil) && (int64(len(manifest.Files)) > sizeBytes/minRecordedFileBytes) {
		// A CommitResolver estimates its memory from sizeBytes.
		err = fmt.Errorf("it has %d files in %d bytes, expected at least %d bytes for each",
			len(manifest.Files), sizeBytes, minRecordedFileBytes)
	}
	if err != nil {
		// No read of source fails for another reason.
		return nil, fmt.Errorf("%w in the commit record: %w", objectio.ErrInvalidManifest, err)
	}
	upload, err := p.client.objects.OpenRunUpload(ctx, p.bucket, joinKey(p.prefix, ""))
	if err != nil {
		return nil, err
	}
	recorded := p.newRecordedPublication(manifest)
	recorded.markerID = record.MarkerId
	recorded.stager = &stager{publication: recorded, upload: upload}
	recorded.stager.setScan(recorded.scan)
	for index := range manifest.Files {
		file := &manifest.Files[index]
		recorded.stager.findFile(file.Path).entry = newTrackedEntry(file)
	}
	// The size of record does not bound the number of other members.
	keyPrefix := joinKey(p.prefix, "")
	upload.SelectMembers(func(key string) bool {
		return recorded.stager.findFile(strings.TrimPrefix(key, keyPrefix)) != nil
	})
	return recorded, nil
}

// loadRecordedMembers begins the try of a result of loadRecordedPublication.
func (p *publication) loadRecordedMembers(ctx context.Context, uploads []*protocol.RecordedUpload) error {
	err := p.loadMembers(ctx)
	if err != nil {
		return err
	}
	p.stager.upload.ForgetUnrecordedMembers()
	p.resetRecoveryView(ctx)
	restoreUpload := func(ctx context.Context, described **protocol.RecordedUpload) error {
		file, isListed := findFile(p.manifest.Files, strings.TrimPrefix((*described).Key, joinKey(p.prefix, "")))
		if !isListed {
			return nil
		}
		return p.stager.upload.RestoreUpload(ctx, *described, file.getContent())
	}
	getWeight := func(**protocol.RecordedUpload) int64 { return 0 }
	return forEachTransfer(ctx, uploads, getWeight, p.options.Concurrency, restoreUpload)
}

// checkRecordedFiles fails with errRecordIncomplete if a file is neither stored nor, under an absent key, a member,
// and otherwise with errRecordUnreadable if such a member awaits its disks. It follows loadRecordedMembers, so it finds
// a file that another process commits meanwhile.
func (p *publication) checkRecordedFiles(ctx context.Context) (hasStoredFile bool, _ error) {
	var awaitsDisks, isAnyStored atomic.Bool
	isIncomplete, err := p.findKeyState(ctx, false, func(file *ManifestFile, state objectio.KeyState) bool {
		switch {
		case state.Info.Version != 0:
			isAnyStored.Store(true)
			return MatchFile(state.Info, *file) == FileDiffers
		case p.stager.upload.AwaitsDisks(p.stager.getKey(*file)):
			awaitsDisks.Store(true)
			return false
		}
		return !p.stager.isStaged(*file)
	})
	switch {
	case isIncomplete:
		err = errRecordIncomplete
	case (err == nil) && awaitsDisks.Load():
		err = errRecordUnreadable
	}
	return isAnyStored.Load(), err
}

// computeMarkerID returns CommitRecordContent.marker_id. The marker of another run has other times.
func (f *follower) computeMarkerID(marker markerTimes) uint64 {
	return xxh3.HashString(fmt.Sprintf("%q %d %d %q %t", f.marker.getMarkerPath(), marker.modifiedAt.UnixNano(),
		marker.changedAt.UnixNano(), f.options.Exclude, f.options.FollowsLinks)) | 1
}

// encodeMarkerID includes the checksum of the manifest, since a program may copy its metadata to other content.
func encodeMarkerID(markerID uint64, manifestChecksum objectio.Checksum) string {
	hash := xxh3.Hash128(binary.BigEndian.AppendUint64(manifestChecksum[:], markerID))
	return objectio.Checksum(hash.Bytes()).String()
}

// resumeRecordedCommit is finishRecordedCommit. If any process has finished a record whose marker the directory still
// has, it returns that run, as the interrupted call would have, and warns of the later changes.
func (f *follower) resumeRecordedCommit(ctx context.Context) (_ RunInfo, isPublished bool, _ error) {
	err := f.client.retryCommit(ctx, func() error { return f.finishRecordedCommit(ctx) })
	if (err != nil) || !f.marker.hasSeenMarker() {
		return RunInfo{}, false, err
	}
	run, err := f.readRecordedRun(ctx)
	if run == nil {
		return RunInfo{}, false, err
	}
	scan, marker, err := f.scanWithMarker(ctx)
	recordedMarker, checksum := run.ManifestInfo.SystemMetadata[markerMetadataName], run.ManifestInfo.Checksum
	if (err != nil) || (recordedMarker != encodeMarkerID(f.computeMarkerID(marker), checksum)) {
		return RunInfo{}, false, err
	}
	err = f.checkPublishedDigests(run.Manifest)
	if err == nil {
		err = f.confirmRecordedRun(ctx, *run)
	}
	if errors.Is(err, objectio.ErrFileChanged) {
		// Only the directory can restore a deleted file.
		return RunInfo{}, false, nil
	}
	if err != nil {
		return RunInfo{}, false, err
	}
	f.reportLaterChanges(scan, *run)
	return *run, true, nil
}

// readRecordedRun returns the published run if that has markerMetadataName, and otherwise nil.
func (f *follower) readRecordedRun(ctx context.Context) (*RunInfo, error) {
	if !f.client.objects.SupportsCommitRecords() {
		return nil, nil
	}
	info, err := f.client.objects.Stat(ctx, f.bucket, joinKey(f.prefix, ManifestName))
	if (err == nil) && (info.SystemMetadata[markerMetadataName] != "") {
		var run RunInfo
		run, err = f.readPublishedRun(ctx)
		if err == nil {
			return &run, nil
		}
	}
	if errors.Is(err, objectio.ErrNotFound) {
		return nil, nil
	}
	return nil, err
}

// confirmRecordedRun renews the files and the manifest of a published run, without the directory.
func (f *follower) confirmRecordedRun(ctx context.Context, run RunInfo) error {
	manifest := run.Manifest
	manifest.Files = slices.Clone(manifest.Files)
	recorded := f.newRecordedPublication(manifest)
	recorded.resetRecoveryView(ctx)
	err := recorded.protectFiles(ctx)
	if err == nil {
		_, err = recorded.confirmManifest(ctx, run)
	}
	if (err == nil) && recorded.hasVisibleObjects.Load() {
		err = recorded.finishCommittedRun(ctx, run.ManifestInfo)
	}
	return err
}

// reportLaterChanges warns of the differences between scan and run.
func (f *follower) reportLaterChanges(scan *directoryScan, run RunInfo) {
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
}
