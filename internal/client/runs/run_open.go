package runs

import (
	"context"
	"errors"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// StoredRun gives random access to the files of one version of a manifest. It is safe for concurrent use.
type StoredRun struct {
	client   *Client
	manifest objectio.ObjectInfo
	contents *contentCache
}

// NewStoredRun requires that the class of manifest is that of a run.
func (m *ManifestCheck) NewStoredRun(manifest objectio.ObjectInfo) *StoredRun {
	return &StoredRun{client: m.client, manifest: manifest, contents: &m.contents}
}

// GetManifestInfo describes the manifest's object.
func (r *StoredRun) GetManifestInfo() objectio.ObjectInfo { return r.manifest }

// ReadManifest fails with ErrVersionChanged if the manifest is no longer current.
func (r *StoredRun) ReadManifest(ctx context.Context) (Manifest, error) {
	run, err := r.client.readManifestVersion(ctx, r.manifest.Bucket, r.manifest.Key, 0)
	if errors.Is(err, objectio.ErrNotFound) || ((err == nil) && (run.ManifestInfo.Version != r.manifest.Version)) {
		return Manifest{}, objectio.WrapError("read", r.manifest.Bucket, r.manifest.Key, objectio.ErrVersionChanged)
	}
	return run.Manifest, err
}

// OpenFile returns a Reader of the current or a retained version with the content of file, or ErrVersionChanged.
// It first reads a version for which MatchFile is undecided.
func (r *StoredRun) OpenFile(ctx context.Context, file ManifestFile) (*objectio.Reader, error) {
	key := getManifestDirectory(r.manifest.Key) + file.Path
	reader, err := r.openFileVersion(ctx, key, file, 0)
	if !errors.Is(err, objectio.ErrVersionChanged) {
		return reader, objectio.WrapError("open", r.manifest.Bucket, key, err)
	}
	retained, findErr := r.client.findRetainedFile(ctx, r.manifest.Bucket, key, file, true)
	if findErr != nil {
		return nil, findErr
	}
	if retained.Version != 0 {
		reader, err = r.openFileVersion(ctx, key, file, retained.VersionID)
	}
	return reader, objectio.WrapError("open", r.manifest.Bucket, key, err)
}

// SmallFileLookup locates some files of a run, for reads within the read lease.
type SmallFileLookup struct {
	client *Client
	files  []ManifestFile
	// done is closed once states is set. It holds zero values after a failure, and for the large files.
	done   chan struct{}
	states []objectio.KeyState
}

// StartSmallFileLookup does not wait, and keeps files.
func (r *StoredRun) StartSmallFileLookup(ctx context.Context, files []ManifestFile) *SmallFileLookup {
	l := &SmallFileLookup{client: r.client, files: files, done: make(chan struct{})}
	go func() {
		defer close(l.done)
		var keys []string
		var indexes []int
		for index := range files {
			if isSmallFile(&files[index]) {
				keys = append(keys, getManifestDirectory(r.manifest.Key)+files[index].Path)
				indexes = append(indexes, index)
			}
		}
		l.states = make([]objectio.KeyState, len(files))
		saveState := func(index int, state objectio.KeyState) { l.states[indexes[index]] = state }
		options := objectio.LookupBatchOptions{LocatesContent: true}
		err := r.client.objects.LookUpBatch(ctx, r.manifest.Bucket, keys, options, saveState)
		if err != nil {
			clear(l.states)
		}
	}()
	return l
}

// ReadFiles calls visit once for each of the indexes of the lookup's files, concurrently, and returns afterwards.
// content is a copy of the listed bytes, which are those of info. It is nil for a file that is left to OpenFile.
func (l *SmallFileLookup) ReadFiles(
	ctx context.Context, indexes []int, visit func(index int, info objectio.ObjectInfo, content []byte),
) {
	<-l.done
	var readableIndexes []int
	for _, index := range indexes {
		state := &l.states[index]
		if state.IsReadableInBatch() && (MatchFile(state.Info, l.files[index]) == FileMatches) {
			readableIndexes = append(readableIndexes, index)
		} else {
			visit(index, objectio.ObjectInfo{}, nil)
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, read := range objectio.PlanBatchReads(l.states, readableIndexes) {
		calls.Go(func() {
			// ReadBatch returns only the errors of this function.
			_ = l.client.objects.ReadBatch(ctx, read, func(index int, content []byte, isRead bool) error {
				var copied []byte
				if isRead {
					copied = append([]byte{}, content...)
				}
				visit(index, l.states[index].Info, copied)
				return nil
			})
		})
	}
}

func (r *StoredRun) openFileVersion(
	ctx context.Context, key string, file ManifestFile, versionID objectio.VersionID,
) (*objectio.Reader, error) {
	reader, err := r.client.objects.Get(ctx, r.manifest.Bucket, key, objectio.GetOptions{VersionID: versionID})
	if err != nil {
		return nil, checkRunObject(objectio.ObjectInfo{}, err, file)
	}
	err = r.checkContent(reader, file)
	if err != nil {
		_ = reader.Close()
		return nil, err
	}
	return reader, nil
}

// checkContent may consume the stream of reader.
func (r *StoredRun) checkContent(reader *objectio.Reader, file ManifestFile) error {
	info := reader.Info()
	err := checkRunObject(info, nil, file)
	if (err != nil) || isListedByEarlierRelease(r.manifest, info, file) {
		return err
	}
	if r.contents.matchFile(info, file) == FileUndecided {
		hasher := xxh3.New()
		_, err = reader.WriteTo(hasher)
		if err != nil {
			return err
		}
		r.contents.recordChecksum(info, hasher.Sum128().Bytes())
	}
	if r.contents.matchFile(info, file) != FileMatches {
		return errContentDiffers
	}
	return nil
}
