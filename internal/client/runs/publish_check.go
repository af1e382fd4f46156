package runs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"strings"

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

// scanAndValidate sets p.scan.
func (p *publication) scanAndValidate(ctx context.Context, directory string) error {
	// Such a run would enclose every other key, and DeletePrefix would refuse it.
	if strings.TrimRight(p.prefix, "/") == "" {
		return fmt.Errorf("%w: the prefix is empty", objectio.ErrInvalidArgument)
	}
	exclude, err := parseGlobs(p.options.Exclude)
	if err != nil {
		return err
	}
	local := localRun{directory: directory, exclude: exclude, followsLinks: p.options.FollowsLinks}
	p.scan, err = local.scanDirectory(ctx)
	if err != nil {
		return err
	}
	return p.validateScan()
}

// validateScan reports everything about the directory that would make the call fail later.
func (p *publication) validateScan() error {
	manifest := p.scan.manifest
	for _, file := range manifest.Files {
		err := protocol.ValidateKey(joinKey(p.prefix, file.Path))
		if err != nil {
			p.scan.addProblem(file.GetLocalPath(), objectio.ConvertInvalid(err))
		}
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
	manifestBytes := p.computeMaxManifestBytes()
	if manifestBytes > maxManifestBytes {
		p.scan.addProblem(".", fmt.Errorf("its manifest may need %d bytes, the limit is %d; publish fewer files",
			manifestBytes, maxManifestBytes))
	}
	if len(manifest.Files) == 0 && len(p.scan.problems) == 0 {
		return fmt.Errorf("%w: directory %s is empty: it holds no files to publish",
			objectio.ErrInvalidArgument, p.scan.directory)
	}
	summary := fmt.Sprintf("nothing was uploaded, because of these entries of %s", p.scan.directory)
	return newRunError(objectio.ErrInvalidArgument, summary, p.scan.problems)
}

// computeMaxManifestBytes bounds the size of the encoded manifest, before its versions and digests are known.
func (p *publication) computeMaxManifestBytes() int {
	byteCount := len(`{"format_version":1,"files":[],"directories":[],"links":[]}` + "\n")
	addEntry := func(entry any) {
		encoded, _ := json.Marshal(entry) // The entries of a scan always encode.
		byteCount += len(encoded) + len(",")
	}
	digests := objectio.NewDigester(p.options.Digests).GetDigests()
	for _, file := range p.scan.manifest.Files {
		file.Version = math.MaxUint64
		file.Digests = digests
		addEntry(file)
	}
	for _, directory := range p.scan.manifest.Directories {
		addEntry(directory)
	}
	for _, link := range p.scan.manifest.Links {
		addEntry(link)
	}
	return byteCount
}

// verifyDirectory fails with ErrFileChanged unless the directory still holds exactly p.manifest. It
// compares the content of each file whose state is inconclusive. That takes time, so it then scans again.
func (p *publication) verifyDirectory(ctx context.Context) error {
	const maxScanCount = 3
	var uncertainFiles []ManifestFile
	for scanIndex := range maxScanCount {
		var err error
		uncertainFiles, err = p.rescanDirectory(ctx, scanIndex == 0)
		if err != nil || len(uncertainFiles) == 0 {
			return err
		}
		err = processFiles(ctx, uncertainFiles, p.options.Concurrency, nil, p.verifyContent)
		if err != nil {
			return err
		}
	}
	return objectio.NewFileChangedError(p.getFullPath(uncertainFiles[0]))
}

func (p *publication) verifyContent(ctx context.Context, file *ManifestFile, _ func(int64)) error {
	local, err := p.scan.describeFile(ctx, *file, objectio.DigestSelection{})
	if err == nil && !local.hasSameContent(*file) {
		return objectio.NewFileChangedError(p.getFullPath(*file))
	}
	return err
}

// rescanDirectory updates p.scan, and returns the files of which only the change time differs.
// With includesMapped, it also returns those that may have been written through a mapping.
func (p *publication) rescanDirectory(ctx context.Context, includesMapped bool) ([]ManifestFile, error) {
	current, err := p.scan.scanDirectory(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", objectio.ErrFileChanged, err)
	}
	if err != nil {
		return nil, err
	}
	problems := append(compareStructure(current.manifest, p.scan.manifest), current.problems...)
	if len(problems) > 0 {
		return nil, fmt.Errorf("%w: %w", objectio.NewFileChangedError(current.getFullPath(problems[0].Path)),
			problems[0].Err)
	}
	var uncertainFiles []ManifestFile
	for _, file := range p.manifest.Files {
		earlier := p.scan.getState(file.GetLocalPath())
		state := current.getState(file.GetLocalPath())
		if state.IsModifiedSince(earlier) {
			return nil, objectio.NewFileChangedError(p.getFullPath(file))
		}
		if state.IsInodeChangedSince(earlier) || (includesMapped && (earlier.MayBeMapped || state.MayBeMapped)) {
			uncertainFiles = append(uncertainFiles, file)
		}
	}
	p.scan = current
	return uncertainFiles, nil
}
