package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// PlanPublish checks directory as Publish does before its first upload, and needs no cluster.
// The result's Manifest lists the entries that Publish would store, without versions and hashes.
func PlanPublish(ctx context.Context, directory, bucket, prefix string, options PublishOptions) (RunInfo, error) {
	p := &publication{bucket: bucket, prefix: prefix, options: options}
	err := p.scanAndValidate(ctx, directory)
	if err != nil {
		return RunInfo{}, objectio.WrapError("publish", bucket, prefix, err)
	}
	return newRunInfo(p.scan.manifest, objectio.ObjectInfo{Bucket: bucket, Key: joinKey(prefix, ManifestName)}), nil
}

// parseLocalRun checks the arguments, and reads nothing.
func (p *publication) parseLocalRun(directory string) (localRun, error) {
	// Such a run would enclose every other key, and DeletePrefix would refuse it.
	if strings.TrimRight(p.prefix, "/") == "" {
		return localRun{}, fmt.Errorf("%w: the prefix is empty", objectio.ErrInvalidArgument)
	}
	if directory == "" {
		return localRun{}, fmt.Errorf("%w: the name of the directory is empty", objectio.ErrInvalidArgument)
	}
	exclude, err := parseGlobs(p.options.Exclude)
	return localRun{
		directory: directory, exclude: exclude, followsLinks: p.options.FollowsLinks,
		onCacheWait: func(delay time.Duration) { p.client.logCacheWait(directory, delay) },
	}, err
}

// scanAndValidate sets p.scan.
func (p *publication) scanAndValidate(ctx context.Context, directory string) error {
	local, err := p.parseLocalRun(directory)
	if err != nil {
		return err
	}
	p.scan, err = local.scanDirectory(ctx)
	if err != nil {
		return err
	}
	return p.validateScan()
}

// validateScan reports everything about the directory that would make the call fail later.
func (p *publication) validateScan() error {
	manifest := p.scan.manifest
	var planner errgroup.Group
	planner.Go(func() error { return p.scan.manifest.planFormatVersion(p.options.Digests) })
	for _, file := range manifest.Files {
		err := protocol.ValidateKey(joinKey(p.prefix, file.Path))
		if err != nil {
			p.scan.addProblem(file.GetLocalPath(), objectio.ConvertInvalid(err))
		}
		p.scan.addProblem(file.GetLocalPath(), checkFileSize(file))
	}
	for _, directory := range manifest.Directories {
		p.scan.addProblem(directory.GetLocalPath(), directory.validateEntry())
	}
	for _, link := range manifest.Links {
		p.scan.addProblem(link.GetLocalPath(), link.validateEntry())
	}
	// The scan refuses these names only at the top level, because a stored run may have them below it.
	for localPath := range manifest.listEntries() {
		if localfile.IsTemporaryName(path.Base(localPath)) {
			p.scan.addProblem(localPath, errReservedPath)
		}
	}
	p.scan.addProblem(".", planner.Wait())
	if len(manifest.Files) == 0 && len(p.scan.problems) == 0 {
		return fmt.Errorf("%w: directory %s is empty: it holds no files to publish",
			objectio.ErrInvalidArgument, p.scan.directory)
	}
	summary := fmt.Sprintf("nothing was uploaded, because of these entries of %s", p.scan.directory)
	if !slices.ContainsFunc(p.scan.problems, isExistingEntry) {
		return newRunError(objectio.ErrFileChanged, summary, p.scan.problems)
	}
	return newRunError(objectio.ErrInvalidArgument, summary, p.scan.problems)
}

// isExistingEntry is false for an entry that was removed during the scan.
func isExistingEntry(problem RunProblem) bool { return !errors.Is(problem.Err, fs.ErrNotExist) }

func checkFileSize(file ManifestFile) error {
	if file.Size > objectio.MaxObjectBytes {
		return fmt.Errorf("it has %d bytes, the limit is %d", file.Size, int64(objectio.MaxObjectBytes))
	}
	return nil
}

// checkFormatSupport refuses a large manifest while clients or servers of v0.4.0 may read it. They would take it for
// another program's file, and remove the files of its run. In object layout 2 they get an error instead.
func (p *publication) checkFormatSupport(ctx context.Context) error {
	if p.scan.manifest.FormatVersion < largeFormatVersion {
		return nil
	}
	view, err := p.client.objects.RefreshView(ctx)
	if (err == nil) && (view.Settings().GetEffectiveObjectLayout() < protocol.ObjectLayout2) {
		return fmt.Errorf("%w: a manifest of over %d entries or %d bytes needs object layout 2; "+
			"publish fewer files, or complete the upgrade with 'cpstore settings --object-layout 2'",
			objectio.ErrInvalidArgument, maxSmallEntryCount, maxSmallManifestBytes)
	}
	return err
}

// verifyDirectory fails with ErrFileChanged unless the directory holds exactly p.manifest at one instant of the call,
// apart from the attributes.
func (p *publication) verifyDirectory(ctx context.Context) error {
	differences, err := p.scan.scanUntilStable(ctx, p.compareChangedFiles)
	switch {
	case len(differences) > 0:
		first := differences[0]
		return fmt.Errorf("%w: %w", objectio.NewFileChangedError(p.scan.getFullPath(first.Path)), first.Err)
	case errors.Is(err, fs.ErrNotExist) && !errors.Is(err, objectio.ErrFileChanged):
		return fmt.Errorf("%w: %w", objectio.ErrFileChanged, err)
	}
	return err
}

// compareChangedFiles is a fileComparer that refuses a modified file without a read.
func (p *publication) compareChangedFiles(ctx context.Context, changes map[string]stateChange) ([]RunProblem, error) {
	files := selectChangedFiles(p.manifest.Files, changes)
	for _, file := range files {
		if changes[file.GetLocalPath()].isModified {
			return nil, objectio.NewFileChangedError(p.getFullPath(*file))
		}
	}
	// A read holds no stripe in memory, so it weighs less than a transfer.
	getWeight := func(file **ManifestFile) int64 { return min((*file).Size, defaultInFlightBytes/scanConcurrency) }
	return nil, forEachTransfer(ctx, files, getWeight, p.options.Concurrency,
		func(ctx context.Context, file **ManifestFile) error { return p.verifyContent(ctx, *file) })
}

// verifyContent reads the file again. The next scan checks its state.
func (p *publication) verifyContent(ctx context.Context, file *ManifestFile) error {
	var noDigests objectio.DigestSelection
	if (file.Size > 0) && (file.Size < objectio.MaxMemberBytes) {
		content := buffer.Get(int(file.Size))
		defer content.Release()
		local := *file
		isRead := p.scan.readSettledFile(ctx, p.scan.getState(file.GetLocalPath()), &local, noDigests, content.Bytes)
		if isRead && (local.Checksum == file.Checksum) {
			return nil
		}
	}
	return p.scan.useFile(ctx, file.GetLocalPath(), noDigests, func(source *objectio.FileSource) error {
		checksum, err := objectio.ComputeChecksum(ctx, source.File)
		if (err == nil) && (checksum != file.Checksum) {
			return objectio.NewFileChangedError(p.getFullPath(*file))
		}
		return err
	})
}

var errStaleAttributes = errors.New("a mode or a directory's time has changed since the first scan")

func skipCheck() error { return nil }

// commitVerifiedManifest is verifyDirectory and commitManifest. It stages the manifest during the former.
func (p *publication) commitVerifiedManifest(
	ctx context.Context, condition objectio.Condition, waitForCheck func() error,
) (RunInfo, error) {
	if !p.isDirectoryVerified {
		var verifier errgroup.Group
		verifier.Go(func() error {
			err := p.verifyDirectory(ctx)
			err = cmp.Or(err, waitForCheck())
			if (err == nil) && p.scan.hasStaleAttributes() {
				return errStaleAttributes
			}
			return err
		})
		run, err := p.commitManifest(ctx, condition, verifier.Wait)
		if !errors.Is(err, errStaleAttributes) {
			return run, err
		}
		p.scan.updateAttributes()
	}
	return p.commitManifest(ctx, condition, waitForCheck)
}
