package runs

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// maxLostUploadCount bounds the retries of one file. Each other publisher with the same access key can end an upload
// three times: by its own upload, by its commit, and by its abort of the run upload.
const maxLostUploadCount = 12

// stager copies the files of the latest scan into a run upload, where they stay invisible and can be replaced.
// See journal/publish-until.md.
type stager struct {
	tracker
	publication *publication
	upload      *objectio.RunUpload
	scan        *directoryScan
	// stopRenewals returns once the renewals of upload have ended.
	stopRenewals func()

	mutex sync.Mutex
	// fileErr is the first error of a local file since the latest scan. It stops no other file.
	fileErr error
}

// setScan is tracker.observeScan, after which the other methods take files of scan.
func (s *stager) setScan(scan *directoryScan) (hasChanges bool) {
	s.scan = scan
	s.fileErr = nil
	return s.observeScan(scan)
}

func (s *stager) getKey(file ManifestFile) string { return joinKey(s.publication.prefix, file.Path) }

// isStaged reports whether the member of file has the file's content.
func (s *stager) isStaged(file ManifestFile) bool {
	entry := s.findFile(file.Path).entry
	content, hasMember := s.upload.GetContent(s.getKey(file))
	return (entry != nil) && hasMember && (content == entry.Content)
}

// isPacked reports whether a file is staged in a pack, as opposed to an upload of its own.
func (s *stager) isPacked(file ManifestFile) bool {
	return s.publication.client.objects.FitsPack(file.Size)
}

// stageFiles makes each file a member. It uploads only what differs, and leaves the errors of local files in fileErr.
func (s *stager) stageFiles(ctx context.Context, files []ManifestFile, report func(Progress)) error {
	progress := newProgressCounter(files, report)
	return forEachWindow(files, func(window []ManifestFile) error { return s.stageWindow(ctx, window, progress) })
}

func (s *stager) stageWindow(ctx context.Context, files []ManifestFile, progress *progressCounter) error {
	err := s.compareMembers(ctx, files)
	if err != nil {
		return err
	}
	var uploads []upload
	var entries []objectio.PackEntry
	for index, file := range files {
		switch {
		case (file.Version != 0) || s.isStaged(file):
			progress.addProgress(file.Size, 1)
		case s.isPacked(file):
			entries = append(entries, objectio.PackEntry{Key: s.getKey(file), Size: int(file.Size), Index: index})
		default:
			uploads = append(uploads, upload{file: &files[index], size: file.Size})
		}
	}
	p := s.publication
	plans, err := p.client.objects.PlanPacks(ctx, p.bucket, entries)
	if err != nil {
		return err
	}
	for _, plan := range s.upload.GetPackWindow().DividePlans(plans) {
		uploads = append(uploads, upload{plan: plan, size: int64(plan.SumSizes())})
	}
	stageWholeFile := func(ctx context.Context, file *ManifestFile, addBytes func(int64)) error {
		return s.stageLargeFile(ctx, *file, false, addBytes)
	}
	return p.forEachUpload(ctx, uploads, func(ctx context.Context, next *upload) error {
		if next.file != nil {
			return progress.processFile(ctx, next.file, stageWholeFile)
		}
		return s.stagePlan(ctx, next.plan, files, progress)
	})
}

// stagePlan stages the files that the entries of plan index. One that cannot be read becomes a member without an entry.
func (s *stager) stagePlan(
	ctx context.Context, plan objectio.PackPlan, files []ManifestFile, progress *progressCounter,
) error {
	readMember := func(
		ctx context.Context, entry objectio.PackEntry, content []byte, _ *objectio.PutOptions,
	) (objectio.Checksum, error) {
		return s.readPackedFile(ctx, files[entry.Index], content)
	}
	maxMemberCount := s.publication.options.Concurrency
	return s.upload.StagePlan(ctx, plan, maxMemberCount, readMember, func(staged []objectio.PackEntry) {
		for _, entry := range staged {
			s.findFile(files[entry.Index].Path).isUploaded = true
			progress.addProgress(int64(entry.Size), 1)
		}
	})
}

// compareMembers reads each packed file that has no entry, and whose member has its size.
func (s *stager) compareMembers(ctx context.Context, files []ManifestFile) error {
	var selected []*ManifestFile
	for index, file := range files {
		content, hasMember := s.upload.GetContent(s.getKey(file))
		if hasMember && (content.Size == file.Size) && s.isPacked(file) && (s.findFile(file.Path).entry == nil) {
			selected = append(selected, &files[index])
		}
	}
	compareFile := func(ctx context.Context, file *ManifestFile) error {
		_, err := s.readPackedFile(ctx, *file, make([]byte, file.Size))
		return err
	}
	return forEachSelectedFile(ctx, selected, s.publication.options.Concurrency, compareFile)
}

// readFile calls read once the state of file is conclusive, and records the entry that it returns if the file still
// has that state. It returns no error of the local file.
func (s *stager) readFile(
	ctx context.Context, file ManifestFile, read func(*objectio.FileSource) (*ManifestFile, error),
) error {
	tracked := s.findFile(file.Path)
	tracked.entry = nil
	err := async.Sleep(ctx, time.Until(tracked.conclusiveAt))
	if err != nil {
		return objectio.ConvertLocalError(ctx, err)
	}
	options := s.publication.options
	err = s.scan.useFile(ctx, file.GetLocalPath(), options.Digests, func(source *objectio.FileSource) error {
		entry, err := read(source)
		if err != nil {
			return err
		}
		info, err := source.Stat()
		if err != nil {
			return err
		}
		// The path may have named another file when it was opened. An ordinary publish tolerates a chmod.
		state := tracked.state.GetNextState(source.File, info)
		if state.IsModifiedSince(tracked.state) || ((options.Until != "") && state.IsInodeChangedSince(tracked.state)) {
			return objectio.ErrFileChanged
		}
		if entry != nil {
			tracked.entry = newTrackedEntry(entry)
		}
		return nil
	})
	_, isLocal := errors.AsType[*fs.PathError](err)
	if errors.Is(err, objectio.ErrFileChanged) {
		err = objectio.NewFileChangedError(s.scan.getFullPath(file.GetLocalPath()))
		isLocal = true
	}
	if !isLocal && !errors.Is(err, objectio.ErrSourceSize) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fileErr == nil {
		s.fileErr = err
	}
	return nil
}

// readPackedFile returns the checksum of content, which is not that of the file if the read has failed.
func (s *stager) readPackedFile(ctx context.Context, file ManifestFile, content []byte) (objectio.Checksum, error) {
	tracked := s.findFile(file.Path)
	if s.scan.readSettledFile(ctx, tracked.state, &file, s.publication.options.Digests, content) {
		tracked.entry = newTrackedEntry(&file)
		return file.Checksum, nil
	}
	err := s.readFile(ctx, file, func(source *objectio.FileSource) (*ManifestFile, error) {
		var err error
		file.Checksum, err = source.ReadWhole(ctx, content)
		file.Digests = source.GetDigests()
		return &file, err
	})
	if tracked.entry == nil {
		// The buffer may hold earlier data of this process.
		clear(content)
		file.Checksum = xxh3.Hash128(content).Bytes()
	}
	return file.Checksum, err
}

// stageLargeFile repeats stageParts if the file's upload is lost, or an unfinished part has expired.
func (s *stager) stageLargeFile(ctx context.Context, file ManifestFile, isGrowing bool, addBytes func(int64)) error {
	err := s.stageParts(ctx, file, isGrowing, addBytes)
	for lossCount := 1; isUploadOrPartLost(err) && (lossCount <= maxLostUploadCount); lossCount++ {
		// The first try has reported some of the file's bytes.
		err = s.stageParts(ctx, file, isGrowing, nil)
	}
	return err
}

func isUploadOrPartLost(err error) bool {
	return errors.Is(err, objectio.ErrUploadNotFound) || errors.Is(err, objectio.ErrAttemptExpired)
}

// stageParts is objectio.RunUpload.StageParts. With isGrowing, the file gets no entry.
func (s *stager) stageParts(ctx context.Context, file ManifestFile, isGrowing bool, addBytes func(int64)) error {
	tracked := s.findFile(file.Path)
	return s.readFile(ctx, file, func(source *objectio.FileSource) (*ManifestFile, error) {
		digester := objectio.NewDigester(s.publication.options.Digests)
		result, err := s.upload.StageParts(ctx, objectio.PartsRequest{
			Key: s.getKey(file), Source: source, Size: file.Size, IsGrowing: isGrowing, Observer: &digester,
			Progress: addBytes,
		})
		tracked.isUploaded = tracked.isUploaded || result.IsUploaded
		if isGrowing {
			return nil, err
		}
		tracked.rereadDuration = result.ReadDuration
		file.Checksum = result.Checksum
		file.Digests = digester.GetDigests()
		return &file, err
	})
}
