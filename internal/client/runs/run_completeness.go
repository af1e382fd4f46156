package runs

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// HasAllFiles reports whether the current version of each listed key has the listed content, whatever the origin of
// manifest. It fails like ClassifyManifest, or with ErrInvalidManifest.
func (m *ManifestCheck) HasAllFiles(ctx context.Context, manifest objectio.ObjectInfo) (bool, error) {
	manifest, err := m.client.lookUpManifest(ctx, manifest)
	if err != nil {
		return false, err
	}
	class, err := m.classifyByFiles(ctx, manifest, compareMultipartContent)
	return class.IsRun() || (class == ManifestOrdinaryFile), err
}

// classifyByFiles is classifyManifest for a copy.
func (m *ManifestCheck) classifyByFiles(
	ctx context.Context, manifest objectio.ObjectInfo, mode multipartCheck,
) (ManifestClass, error) {
	// One absent file spares the saved manifest of another run, or a copy in progress, a whole read and its lookups.
	sample := m.missingFile.Load()
	if sample == nil {
		files, err := m.readFiles(ctx, manifest, 1)
		switch {
		case err != nil:
			return ManifestUndecided, err
		case len(files) > 0:
			sample = &files[0]
		case manifest.IsImmutable:
			return ManifestCompleteCopy, nil
		default:
			// No file shows that it describes its own prefix.
			return ManifestOrdinaryFile, nil
		}
	}
	stored, err := m.statFile(ctx, manifest, *sample)
	if err != nil {
		return ManifestUndecided, err
	}
	if m.contents.matchFile(stored, *sample) == FileDiffers {
		return m.recordMissingFile(*sample), nil
	}
	files, err := m.readFiles(ctx, manifest, 0)
	if err != nil {
		return ManifestUndecided, err
	}
	missingFiles, unverifiedFiles, err := m.client.listMissingFiles(ctx, newRunInfo(Manifest{Files: files}, manifest))
	if len(missingFiles) > 0 {
		// Tools copy in the order of the keys.
		return m.recordMissingFile(*missingFiles[len(missingFiles)-1]), nil
	}
	if err != nil {
		return ManifestUndecided, err
	}
	return m.classifyByContent(ctx, manifest, unverifiedFiles, mode)
}

// classifyByContent follows the lookups of all files, which have left files undecided.
func (m *ManifestCheck) classifyByContent(
	ctx context.Context, manifest objectio.ObjectInfo, files []unverifiedFile, mode multipartCheck,
) (ManifestClass, error) {
	class := ManifestCompleteCopy
	for _, file := range files {
		if isListedByEarlierRelease(manifest, file.stored, file.ManifestFile) {
			continue
		}
		match := m.contents.matchFile(file.stored, file.ManifestFile)
		if (match == FileUndecided) && (mode == compareMultipartContent) {
			var err error
			match, err = m.contents.readAndMatchFile(ctx, m.client, file.stored, file.ManifestFile)
			if isStateConflict(err) {
				// The key has changed since its lookup, perhaps to the listed content.
				return m.classifyByFiles(ctx, manifest, mode)
			}
			if err != nil {
				return ManifestUndecided, err
			}
		}
		if match == FileDiffers {
			return m.recordMissingFile(file.ManifestFile), nil
		}
		if match == FileUndecided {
			class = ManifestUndecided
		}
	}
	return class, nil
}

func (m *ManifestCheck) recordMissingFile(file ManifestFile) ManifestClass {
	m.missingFile.Store(&file)
	return ManifestIncompleteCopy
}

// readFiles returns the first sampleCount files of manifest, or all if that is 0. It fails with ErrManifestReplaced.
func (m *ManifestCheck) readFiles(
	ctx context.Context, manifest objectio.ObjectInfo, sampleCount int,
) (files []ManifestFile, _ error) {
	var visitFile fileVisitor
	if sampleCount > 0 {
		visitFile = func(file *ManifestFile) bool {
			files = append(files, *file)
			return len(files) < sampleCount
		}
	}
	options := objectio.GetOptions{IfVersion: manifest.Version}
	run, err := m.client.readManifestObject(ctx, manifest.Bucket, manifest.Key, options, visitFile)
	if isStateConflict(err) {
		return nil, ErrManifestReplaced
	}
	if sampleCount == 0 {
		files = run.Manifest.Files
	}
	return files, err
}

// statFile returns the object at the key of file, or the zero value if that is absent or too long.
func (m *ManifestCheck) statFile(
	ctx context.Context, manifest objectio.ObjectInfo, file ManifestFile,
) (objectio.ObjectInfo, error) {
	info, err := m.client.objects.Stat(ctx, manifest.Bucket, getManifestDirectory(manifest.Key)+file.Path)
	if errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrInvalidArgument) {
		return objectio.ObjectInfo{}, nil
	}
	return info, err
}

// unverifiedFile is a file for whose object MatchFile is undecided.
type unverifiedFile struct {
	ManifestFile
	stored objectio.ObjectInfo
}

// listMissingFiles returns the files of the run whose keys are absent or contradict the manifest.
func (c *Client) listMissingFiles(
	ctx context.Context, run RunInfo,
) (missingFiles []*ManifestFile, unverifiedFiles []unverifiedFile, _ error) {
	directory := getManifestDirectory(run.ManifestInfo.Key)
	lookup := fileLookup{bucket: run.ManifestInfo.Bucket, directory: directory, files: run.Manifest.Files}
	err := c.forEachFileWindow(ctx, lookup, func(window fileWindow) error {
		for index, file := range window.files {
			switch MatchFile(window.states[index].Info, *file) {
			case FileDiffers:
				missingFiles = append(missingFiles, file)
			case FileUndecided:
				unverifiedFiles = append(unverifiedFiles, unverifiedFile{*file, window.states[index].Info})
			case FileMatches:
			}
		}
		return nil
	})
	return missingFiles, unverifiedFiles, err
}
