package runs

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ErrFileNotStored means that a listed file is not stored below the manifest's prefix. It may be stored later.
var ErrFileNotStored = errors.New("a listed file is not stored")

var errManifestReplaced = errors.New("the manifest has been replaced or deleted")

// ManifestCheck decides whether one object is the manifest of a complete run. It is not safe for concurrent use.
type ManifestCheck struct {
	client *Client
	// multipartFiles holds the latest multipart object that was read for each path, so a repetition reads none again.
	multipartFiles map[string]ManifestFile
	// isSampled is set once isPublishedBeforeMarks has returned false, which is final.
	isSampled bool
}

// NewManifestCheck returns a check for the repeated calls of IsRunManifest with one object.
func (c *Client) NewManifestCheck() *ManifestCheck {
	return &ManifestCheck{client: c, multipartFiles: map[string]ManifestFile{}}
}

// IsRunManifest reports whether object is still current, and describes a run at its own prefix: a committer of runs
// wrote it, or every file that it lists is stored. A false result without an error is final.
// After any error, a later call may return true.
func (m *ManifestCheck) IsRunManifest(ctx context.Context, object objectio.ObjectInfo) (bool, error) {
	if !runfence.IsManifestKey(object.Key) {
		return false, nil
	}
	isPublished, err := m.isPublished(ctx, object)
	if isPublished || (err != nil) {
		return isPublished, IgnoreNonManifest(err)
	}
	// The first file spares the saved manifest of another run a whole read and the lookups at each repetition.
	files, err := m.readFiles(ctx, object, 1)
	if (err != nil) || (len(files) == 0) {
		return (err == nil) && object.IsImmutable, IgnoreNonManifest(err)
	}
	_, err = m.statFile(ctx, object, files[0])
	if err != nil {
		return false, err
	}
	files, err = m.readFiles(ctx, object, 0)
	if err != nil {
		return false, IgnoreNonManifest(err)
	}
	err = m.checkFiles(ctx, object, files)
	return err == nil, err
}

// isPublished reports whether a committer of runs wrote manifest. It fails with errManifestReplaced.
func (m *ManifestCheck) isPublished(ctx context.Context, manifest objectio.ObjectInfo) (bool, error) {
	current, err := m.client.lookUpManifest(ctx, manifest)
	if (err != nil) || (current.IsRunCommit != nil) || m.isSampled {
		return current.GetIsRunCommit(), err
	}
	isPublished, err := m.isPublishedBeforeMarks(ctx, manifest)
	if errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPreconditionFailed) {
		return false, errManifestReplaced
	}
	m.isSampled = !isPublished && (err == nil)
	return isPublished, err
}

// lookUpManifest fails with errManifestReplaced unless the version of manifest is current.
func (c *Client) lookUpManifest(ctx context.Context, manifest objectio.ObjectInfo) (*protocol.Object, error) {
	current, err := c.objects.LookUpObject(ctx, "look up", manifest.Bucket, manifest.Key)
	if errors.Is(err, objectio.ErrNotFound) || ((err == nil) && (current.GetVersion() != manifest.Version)) {
		return nil, errManifestReplaced
	}
	return current, err
}

// IgnoreNonManifest returns nil for an error of a manifest's read that no later call can resolve.
func IgnoreNonManifest(err error) error {
	if errors.Is(err, objectio.ErrInvalidManifest) || errors.Is(err, objectio.ErrNotFound) ||
		errors.Is(err, objectio.ErrPreconditionFailed) || errors.Is(err, errManifestReplaced) {
		return nil
	}
	return err
}

// readFiles returns the first sampleCount files of manifest, or all if that is 0.
func (m *ManifestCheck) readFiles(
	ctx context.Context, manifest objectio.ObjectInfo, sampleCount int,
) ([]ManifestFile, error) {
	var sample []ManifestFile
	visitFile := func(file *ManifestFile) bool {
		sample = append(sample, *file)
		return len(sample) < sampleCount
	}
	options := objectio.GetOptions{IfVersion: manifest.Version}
	if sampleCount == 0 {
		run, err := m.client.readManifestObject(ctx, manifest.Bucket, manifest.Key, options, nil)
		return run.Manifest.Files, err
	}
	_, err := m.client.readManifestObject(ctx, manifest.Bucket, manifest.Key, options, visitFile)
	return sample, err
}

// checkFiles fails unless each of files is stored. A key that the caller may not read counts as absent.
func (m *ManifestCheck) checkFiles(ctx context.Context, manifest objectio.ObjectInfo, files []ManifestFile) error {
	missingFiles, unverifiedFiles, err := m.client.listMissingFiles(ctx, newRunInfo(Manifest{Files: files}, manifest))
	if (len(missingFiles) > 0) || errors.Is(err, objectio.ErrPermissionDenied) {
		return ErrFileNotStored
	}
	if err != nil {
		return err
	}
	for _, file := range unverifiedFiles {
		err := m.checkMultipartFile(ctx, manifest, file)
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *ManifestCheck) checkMultipartFile(ctx context.Context, manifest objectio.ObjectInfo, file ManifestFile) error {
	info, err := m.statFile(ctx, manifest, file)
	if err != nil {
		return err
	}
	stored := m.multipartFiles[file.Path]
	if stored.Version != info.Version {
		stored, err = m.client.describeObject(ctx, file, info)
		if err != nil {
			return err
		}
		m.multipartFiles[file.Path] = stored
	}
	if !haveSameBytes(stored, file) {
		return ErrFileNotStored
	}
	return nil
}

// statFile returns the object at the key of file, or ErrFileNotStored if its metadata contradicts file.
func (m *ManifestCheck) statFile(
	ctx context.Context, manifest objectio.ObjectInfo, file ManifestFile,
) (objectio.ObjectInfo, error) {
	info, err := m.client.objects.Stat(ctx, manifest.Bucket, getManifestDirectory(manifest.Key)+file.Path)
	err = checkRunObject(info, err, file)
	if errors.Is(err, objectio.ErrVersionChanged) || errors.Is(err, objectio.ErrInvalidArgument) {
		return info, ErrFileNotStored
	}
	return info, err
}
