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
	p.objects = map[string]objectio.ObjectInfo{}
	for info, err := range p.listObjects(ctx) {
		if err != nil {
			return err
		}
		if len(p.objects) == maxManifestEntryCount {
			return errTooManyObjects
		}
		p.objects[p.getPath(info.Key)] = info
	}
	err = p.checkUploads(ctx)
	if err != nil {
		return err
	}
	manifest, problems := planManifest(p.objects)
	publisher.manifest = manifest
	publisher.scan = &directoryScan{manifest: manifest}
	switch {
	case len(problems) > 0:
		return newRunError(objectio.ErrInvalidArgument, "nothing was published; delete or exclude these keys", problems)
	case len(manifest.Files) == 0:
		return fmt.Errorf("%w: the prefix holds no files to publish", objectio.ErrNotFound)
	case (manifest.countEntries() > maxManifestEntryCount) || (publisher.computeMaxManifestBytes() > maxManifestBytes):
		return errTooManyObjects
	}
	return nil
}

var errTooManyObjects = fmt.Errorf("%w: the manifest would exceed %d entries or %d bytes; publish fewer objects",
	objectio.ErrInvalidArgument, maxManifestEntryCount, maxManifestBytes)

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

// getLocalPathOfKey maps only the key of a run's own manifest.json, since every other key is a valid local path.
func getLocalPathOfKey(keyPath string) string {
	return unescapeText(keyPath, keyPath == escapedManifestName)
}

// listObjects yields the selected objects. It fails if the caller may read only a part of the prefix.
func (p *inPlacePublication) listObjects(ctx context.Context) iter.Seq2[objectio.ObjectInfo, error] {
	options := objectio.NewCompleteListOptions(joinKey(p.publisher.prefix, ""))
	return func(yield func(objectio.ObjectInfo, error) bool) {
		for entry, err := range p.publisher.client.objects.List(ctx, p.publisher.bucket, options) {
			if (err == nil) && !p.isSelected(entry.Key) {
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
			if p.isSelected(upload.Key) && !p.objects[p.getPath(upload.Key)].ModifiedAt.After(upload.CreatedAt) {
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

// checkUnchanged fails with ErrFileChanged unless the prefix still holds exactly p.objects.
// The uploads come first, so that one which completes meanwhile is in the listing.
func (p *inPlacePublication) checkUnchanged(ctx context.Context) error {
	err := p.checkUploads(ctx)
	if err != nil {
		return err
	}
	unseen := maps.Clone(p.objects)
	for info, err := range p.listObjects(ctx) {
		if err != nil {
			return err
		}
		keyPath := p.getPath(info.Key)
		if info.Version != unseen[keyPath].Version {
			return newObjectChangedError(info.Key, "added or replaced")
		}
		delete(unseen, keyPath)
	}
	for _, info := range unseen {
		return newObjectChangedError(info.Key, "deleted")
	}
	return nil
}

// planManifest converts objects, by path, to entries without hashes. A problem is a key that no download could create.
func planManifest(objects map[string]objectio.ObjectInfo) (manifest Manifest, _ []RunProblem) {
	var list problemList
	directories := map[string]bool{}
	for keyPath, info := range objects {
		localPath, isDirectory := strings.CutSuffix(getLocalPathOfKey(keyPath), "/")
		err := validateObjectPath(localPath, isDirectory && (info.Size > 0))
		if err != nil {
			list.addProblem(keyPath, err)
			continue
		}
		for _, directory := range listParents(keyPath) {
			directories[directory] = true
		}
		if !isDirectory {
			attributes := EntryAttributes{IsEscaped: localPath != keyPath, ModifiedAt: info.ModifiedAt}
			file := ManifestFile{Path: keyPath, Version: info.Version, Size: info.Size, EntryAttributes: attributes}
			manifest.Files = append(manifest.Files, file)
		}
	}
	for directory := range directories {
		manifest.Directories = append(manifest.Directories, ManifestDirectory{Path: directory})
	}
	for _, file := range manifest.Files {
		if directories[file.GetLocalPath()] {
			list.addProblem(file.Path, errors.New("it is both a file and the directory of other keys"))
		}
	}
	manifest.sortEntries()
	manifest.FormatVersion = manifest.selectFormatVersion()
	return manifest, list.problems
}

func validateObjectPath(localPath string, isDirectoryWithContent bool) error {
	switch {
	case isDirectoryWithContent:
		return errors.New("its key ends with a slash, but it is not empty")
	case slices.ContainsFunc(strings.Split(localPath, "/"), localfile.IsTemporaryName):
		return errReservedPath
	}
	return validateEntryPath(localPath, localPath)
}
