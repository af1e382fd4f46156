package runs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// A publisher that cannot replace a stale file must not show one. So it stages all files, checks that the directory
// is unchanged, and only then commits them. See journal/publish-until.md.

// abortTimeout bounds the delay of a call that has already succeeded.
const abortTimeout = 5 * time.Second

// openStagerIfFinal sets p.stager if the caller could not delete a file that it has committed.
func (p *publication) openStagerIfFinal(ctx context.Context) error {
	if (p.stager != nil) || p.isStored || !p.client.objects.SupportsRunUploads() {
		return nil
	}
	upload, err := p.client.objects.OpenRunUpload(ctx, p.bucket, joinKey(p.prefix, ""))
	if err != nil {
		return err
	}
	mayDelete, err := upload.MayDelete(ctx, joinKey(p.prefix, ManifestName))
	switch {
	case errors.Is(err, objectio.ErrPermissionDenied):
		// The grants name single keys, and not the prefix that a run upload needs.
		return nil
	case (err == nil) && (!mayDelete || p.isWriteOnce()):
		upload.UseStageTimeout()
		p.startStager(ctx, upload)
	}
	return err
}

// startStager sets p.stager, and renews upload until closeStager.
func (p *publication) startStager(ctx context.Context, upload *objectio.RunUpload) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var renewer sync.WaitGroup
	renewer.Go(func() { upload.RenewUntilDone(ctx) })
	p.stager = &stager{publication: p, upload: upload, stopRenewals: func() {
		cancel()
		renewer.Wait()
	}}
}

// closeStager discards the run upload after a successful call, and if a refusal would leave its commit record.
// After any other failure, the next call continues it.
func (p *publication) closeStager(ctx context.Context, callErr error) (isAborted bool) {
	if p.stager == nil {
		return false
	}
	p.stager.stopRenewals()
	if callErr == nil {
		p.stager.upload.ForgetRecordedShard()
	}
	isRefused := errors.Is(callErr, objectio.ErrPreconditionFailed)
	if (callErr == nil) || p.hasFinishedRecord || (isRefused && p.hasSentCommitRecord) {
		ctx, cancel := context.WithTimeout(ctx, abortTimeout)
		defer cancel()
		abort := p.stager.upload.Abort
		if (p.options.Until != "") || p.hasFinishedRecord {
			// The directory may have lost files that an earlier call has staged.
			abort = p.stager.upload.AbortInAllShards
		}
		// After a failure, multipart_timeout discards it.
		return abort(ctx) == nil
	}
	return false
}

// loadMembers finds what is staged in the shards of the files of p.manifest.
func (p *publication) loadMembers(ctx context.Context) error {
	return forEachWindow(p.manifest.Files, func(window []ManifestFile) error {
		return p.stager.upload.LoadMembers(ctx, p.listKeys(window))
	})
}

// stageFileList is storeFileList without the commits. The files that it has staged keep the version 0.
func (p *publication) stageFileList(ctx context.Context, files []ManifestFile, report func(Progress)) error {
	s := p.stager
	if s.scan != p.scan {
		s.setScan(p.scan)
	}
	err := s.stageFiles(ctx, files, report)
	if err != nil {
		return err
	}
	for index, file := range files {
		entry := s.findFile(file.Path).entry
		switch {
		case file.Version != 0:
		case entry == nil:
			return s.fileErr
		default:
			entry.completeFile(&files[index])
		}
	}
	return nil
}

// verifyStagedFiles fixes the content of the run after stageFileList.
func (p *publication) verifyStagedFiles(ctx context.Context, intent objectio.Condition) error {
	err := p.verifyDirectory(ctx)
	if err != nil {
		return err
	}
	p.scan.updateAttributes()
	var recorder errgroup.Group
	recorder.Go(func() error { return p.recordCommit(ctx, intent) })
	err = p.stager.upload.ForgetLostMembers(ctx)
	err = cmp.Or(recorder.Wait(), err)
	if errors.Is(err, objectio.ErrNotFound) {
		// The intent has ended, so another publisher may have replaced members.
		p.stager.upload.ForgetMembers()
		return errCommitInterrupted
	}
	if err != nil {
		return err
	}
	isLost := func(file ManifestFile) bool { return (file.Version == 0) && !p.stager.isStaged(file) }
	if slices.ContainsFunc(p.manifest.Files, isLost) {
		// The next try stages those files again, while none is visible.
		return errCommitInterrupted
	}
	p.isDirectoryVerified = true
	return nil
}

// commitStagedFiles may be repeated. It leaves to protectFiles each file whose member is lost or whose key is taken,
// as by an earlier try, since that compares an object with its entry, and not with the local file.
func (p *publication) commitStagedFiles(ctx context.Context) (committedCount int, err error) {
	if !p.isDirectoryVerified {
		return 0, nil
	}
	err = forEachWindow(p.manifest.Files, func(window []ManifestFile) error {
		windowCount, err := p.commitMembers(ctx, window)
		committedCount += windowCount
		return err
	})
	return committedCount, err
}

// commitMembers sets the version of each staged file of window that it has committed.
func (p *publication) commitMembers(ctx context.Context, window []ManifestFile) (committedCount int, _ error) {
	files := make([]*ManifestFile, 0, len(window))
	commits := make([]objectio.MemberCommit, 0, len(window))
	for index, file := range window {
		if (file.Version != 0) || !p.stager.isStaged(file) {
			continue
		}
		commit := objectio.MemberCommit{Key: joinKey(p.prefix, file.Path), Content: file.getContent()}
		commit.Options.IfAbsent = true
		commit.Options.IsImmutable = true
		objectio.AddDigestMetadata(&commit.Options, file.Digests)
		files = append(files, &window[index])
		commits = append(commits, commit)
	}
	results, err := p.stager.upload.CommitMembers(ctx, commits)
	for index, result := range results {
		if result.Err != nil {
			continue
		}
		committedCount++
		file := files[index]
		file.Version = result.Outcome.Version
		p.recordWrittenVersion(file.Path, file.Version)
		if p.stager.findFile(file.Path).isUploaded {
			p.uploadedCount.Add(1)
		}
	}
	return committedCount, err
}

func (f ManifestFile) getContent() objectio.Content {
	return objectio.Content{Size: f.Size, Checksum: f.Checksum}
}
