package runs

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// maxNameBytes is NAME_MAX of Linux file systems.
const maxNameBytes = 255

func newObjectChangedError(key, change string) error {
	return fmt.Errorf("%w: %q was %s; publish again once the upload is complete", objectio.ErrFileChanged, key, change)
}

// planRun lists the prefix, and sets p.objects and the publisher's entries.
func (p *inPlacePublication) planRun(ctx context.Context, exclude []string) (err error) {
	publisher := p.publisher
	if joinKey(publisher.prefix, "") == "" {
		return fmt.Errorf("%w: the prefix is empty", objectio.ErrInvalidArgument)
	}
	p.exclude, err = parseGlobs(exclude)
	if err != nil {
		return err
	}
	manifest, problems, err := p.planManifest(ctx)
	if err != nil {
		return err
	}
	formatErr := manifest.planFormatVersion(publisher.options.Digests)
	publisher.manifest = manifest
	// No step writes the Path of an entry.
	publisher.scan = &directoryScan{manifest: manifest, fileIndex: manifest.indexList(typeFile)}
	err = p.checkUploads(ctx)
	switch {
	case err != nil:
		return err
	case len(problems) > 0:
		return newRunError(objectio.ErrInvalidArgument, "nothing was published; delete or exclude these keys", problems)
	case len(manifest.Files) == 0:
		return fmt.Errorf("%w: the prefix holds no files to publish", objectio.ErrNotFound)
	case formatErr != nil:
		return newPrefixTooLargeError(formatErr)
	}
	return nil
}

func newPrefixTooLargeError(cause error) error {
	return fmt.Errorf("%w: the prefix has too many objects for one run: %w", objectio.ErrInvalidArgument, cause)
}

// findListedEntry returns the version and the time of an object of the first listing, or the zero value.
func (p *inPlacePublication) findListedEntry(key string) ManifestFile {
	file, isFound := findFile(p.publisher.manifest.Files, p.getPath(key))
	if !isFound {
		return p.directoryObjects[p.getPath(key)]
	}
	return file
}

func (p *inPlacePublication) getPath(key string) string {
	return strings.TrimPrefix(key, joinKey(p.publisher.prefix, ""))
}

// listParents returns the text before each slash of keyPath, which need not be a clean path.
func listParents(keyPath string) (parents []string) {
	for index := range len(keyPath) {
		if keyPath[index] == '/' {
			parents = append(parents, keyPath[:index])
		}
	}
	return parents
}

// isSelected reports whether a key below the prefix belongs to the run.
func (p *inPlacePublication) isSelected(key string) bool {
	keyPath := p.getPath(key)
	for _, directory := range listParents(keyPath) {
		if p.exclude.matchesPath(directory, true) {
			return false
		}
	}
	isExcluded := !strings.HasSuffix(keyPath, "/") && p.exclude.matchesPath(getLocalPathOfKey(keyPath), false)
	return !isExcluded && (keyPath != "") && (keyPath != ManifestName)
}

// isRecoveryDirectory reports whether info is the empty object of a directory that, as in a scan, belongs to the run
// only if it has entries.
func (p *inPlacePublication) isRecoveryDirectory(info objectio.ObjectInfo) bool {
	return (info.Size == 0) && (p.getPath(info.Key) == localfile.RecoveryDirectoryName+"/")
}

// getLocalPathOfKey maps only the key of a run's own manifest.json, since every other key is a valid local path.
func getLocalPathOfKey(keyPath string) string {
	return unescapeText(keyPath, keyPath == escapedManifestName)
}

// listObjects yields the selected objects. It fails if the caller may read only a part of the prefix.
func (p *inPlacePublication) listObjects(ctx context.Context) iter.Seq2[objectio.ObjectInfo, error] {
	options := objectio.NewCompleteListOptions(joinKey(p.publisher.prefix, ""))
	return func(yield func(objectio.ObjectInfo, error) bool) {
		for entry, err := range p.publisher.client.objects.List(ctx, p.publisher.bucket, options) {
			if (err == nil) && (!p.isSelected(entry.Key) || p.isRecoveryDirectory(entry.ObjectInfo)) {
				continue
			}
			if !yield(entry.ObjectInfo, err) {
				return
			}
		}
	}
}

// checkUploads fails for an unfinished multipart upload, unless it was abandoned: its key has been written since.
func (p *inPlacePublication) checkUploads(ctx context.Context) error {
	options := objectio.ListUploadsOptions{Prefix: joinKey(p.publisher.prefix, "")}
	for {
		page, err := p.publisher.client.objects.ListUploads(ctx, p.publisher.bucket, options)
		if err != nil {
			return err
		}
		for _, upload := range page.Uploads {
			if p.isSelected(upload.Key) && !p.findListedEntry(upload.Key).ModifiedAt.After(upload.CreatedAt) {
				return fmt.Errorf("%w: %q has the unfinished multipart upload %s; complete it, abort it or exclude it",
					objectio.ErrFileChanged, upload.Key, upload.UploadID)
			}
			options.AfterKey = upload.Key
			options.AfterUploadID = upload.UploadID
		}
		if !page.IsTruncated {
			return nil
		}
	}
}

// checkUnchanged fails with ErrFileChanged unless the prefix still holds exactly the objects of the first listing.
// The uploads come first, so that one which completes meanwhile is in the listing.
func (p *inPlacePublication) checkUnchanged(ctx context.Context) error {
	err := p.checkUploads(ctx)
	if err != nil {
		return err
	}
	// The listing has the order of the files.
	unseenFiles := p.publisher.manifest.Files
	unseenDirectories := maps.Clone(p.directoryObjects)
	for info, err := range p.listObjects(ctx) {
		if err != nil {
			return err
		}
		if info.Version != p.findListedEntry(info.Key).Version {
			return newObjectChangedError(info.Key, "added or replaced")
		}
		keyPath := p.getPath(info.Key)
		if (len(unseenFiles) > 0) && (unseenFiles[0].Path == keyPath) {
			unseenFiles = unseenFiles[1:]
		}
		delete(unseenDirectories, keyPath)
	}
	if len(unseenFiles) > 0 {
		return newObjectChangedError(joinKey(p.publisher.prefix, unseenFiles[0].Path), "deleted")
	}
	for keyPath := range unseenDirectories {
		return newObjectChangedError(joinKey(p.publisher.prefix, keyPath), "deleted")
	}
	return nil
}

// planManifest lists the prefix, and sets p.objects and p.directoryObjects. The checksum of a multipart object is not
// yet that of its content. A problem is a key that no download could create.
func (p *inPlacePublication) planManifest(ctx context.Context) (manifest Manifest, _ []RunProblem, _ error) {
	var list problemList
	directories := map[string]bool{}
	p.directoryObjects = map[string]ManifestFile{}
	for info, err := range p.listObjects(ctx) {
		if err != nil {
			return Manifest{}, nil, err
		}
		keyPath := p.getPath(info.Key)
		localPath, isDirectory := strings.CutSuffix(getLocalPathOfKey(keyPath), "/")
		// The copy does not keep the prefix in memory.
		file := ManifestFile{
			Path: strings.Clone(keyPath), Version: info.Version, Size: info.Size, Checksum: info.Checksum,
			EntryAttributes: EntryAttributes{IsEscaped: localPath != keyPath, ModifiedAt: info.ModifiedAt},
		}
		problem := validateObjectPath(localPath, isDirectory && (info.Size > 0))
		list.addProblem(keyPath, problem)
		if isDirectory || (problem != nil) {
			p.directoryObjects[keyPath] = file
		} else {
			manifest.Files = append(manifest.Files, file)
			p.objects = append(p.objects, listedObject{versionID: info.VersionID, isMultipart: info.PartCount > 0})
		}
		for parent := getParentPath(keyPath); (problem == nil) && (parent != ""); parent = getParentPath(parent) {
			directories[parent] = true
		}
		err = checkEntryCounts(len(manifest.Files), len(directories)+len(list.problems))
		if err != nil {
			return Manifest{}, nil, newPrefixTooLargeError(err)
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(directories)) {
		manifest.Directories = append(manifest.Directories, ManifestDirectory{Path: directory})
	}
	for _, file := range manifest.Files {
		if directories[file.GetLocalPath()] {
			list.addProblem(file.Path, errors.New("it is both a file and the directory of other keys"))
		}
	}
	return manifest, list.problems, nil
}

func validateObjectPath(localPath string, isDirectoryWithContent bool) error {
	names := strings.Split(localPath, "/")
	switch {
	case isDirectoryWithContent:
		return errors.New("its key ends with a slash, but it is not empty")
	case slices.ContainsFunc(names, localfile.IsTemporaryName):
		return errReservedPath
	case slices.ContainsFunc(names, func(name string) bool { return len(name) > maxNameBytes }):
		return fmt.Errorf("an element of its path exceeds the %d bytes of a file name", maxNameBytes)
	}
	return validateEntryPath(localPath, localPath)
}
