package runs

import (
	"context"
	"errors"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// upload is a pack of small files of one shard or, without a plan's entries, one file.
type upload struct {
	plan objectio.PackPlan
	file *ManifestFile
	size int64
}

// uploader is the state of storeFileList for one window of its files.
type uploader struct {
	*publication
	files    []ManifestFile
	progress *progressCounter
	window   objectio.PackWindow
	// storedObjects maps the index of a packed file to the object that its key had before the uploads.
	storedObjects map[int]objectio.ObjectInfo
}

// storeFileList is storeFile for each of files. It packs the small ones, if the cluster accepts that.
func (p *publication) storeFileList(ctx context.Context, files []ManifestFile, report func(Progress)) error {
	progress := newProgressCounter(files, report)
	return forEachWindow(files, func(window []ManifestFile) error {
		u := &uploader{publication: p, files: window, progress: progress}
		return u.storeWindow(ctx)
	})
}

func (u *uploader) storeWindow(ctx context.Context) error {
	uploads, err := u.planUploads(ctx)
	if (err == nil) && !u.canSkipLookups() {
		err = u.findStoredObjects(ctx, uploads)
	}
	if err != nil {
		return err
	}
	return u.forEachUpload(ctx, uploads, func(ctx context.Context, next *upload) error {
		storeFile := func(ctx context.Context) error { return u.progress.processFile(ctx, next.file, u.storeFile) }
		switch {
		case next.file == nil:
			return u.storePack(ctx, next.plan)
		case len(next.plan.Entries) == 1:
			return u.window.RunTransfer(ctx, int(next.size), storeFile)
		}
		return storeFile(ctx)
	})
}

// forEachUpload is forEachTransfer. process must pass each upload that has a plan through a PackWindow.
func (p *publication) forEachUpload(
	ctx context.Context, uploads []upload, process func(context.Context, *upload) error,
) error {
	produce := newLargestFirstProducer(uploads, func(next *upload) int64 { return next.size }, process)
	if p.client.objects.SupportsPacks() {
		return runWindowedTransfers(ctx, p.options.Concurrency, produce)
	}
	return runTransfers(ctx, p.options.Concurrency, produce)
}

// planUploads gives each PackEntry the index of its file.
func (u *uploader) planUploads(ctx context.Context) (uploads []upload, _ error) {
	p, files := u.publication, u.files
	supportsPacks := p.client.objects.SupportsPacks() && (p.options.Concurrency != 1)
	var entries []objectio.PackEntry
	for index := range files {
		file := &files[index]
		if supportsPacks && (file.Size < objectio.MaxMemberBytes) && (file.Version == 0) {
			entry := objectio.PackEntry{Key: joinKey(p.prefix, file.Path), Size: int(file.Size), Index: index}
			entries = append(entries, entry)
		} else {
			uploads = append(uploads, upload{file: file, size: file.Size})
		}
	}
	plans, err := p.client.objects.PlanPacks(ctx, p.bucket, entries)
	for _, plan := range u.window.DividePlans(plans) {
		next := upload{plan: plan, size: int64(plan.SumSizes())}
		// An object with its own stripe needs one row less for a read.
		if len(plan.Entries) == 1 {
			next.file = &files[plan.Entries[0].Index]
		}
		uploads = append(uploads, next)
	}
	return uploads, err
}

// findStoredObjects sets u.storedObjects. It looks up all packs at once, since each has the keys of only one shard.
func (u *uploader) findStoredObjects(ctx context.Context, uploads []upload) error {
	var keys []string
	var fileIndexes []int
	for _, next := range uploads {
		if next.file != nil {
			continue
		}
		for _, entry := range next.plan.Entries {
			keys = append(keys, entry.Key)
			fileIndexes = append(fileIndexes, entry.Index)
		}
	}
	u.storedObjects = map[int]objectio.ObjectInfo{}
	var mutex sync.Mutex
	return u.client.objects.StatBatch(ctx, u.bucket, keys, false, func(index int, state objectio.KeyState) {
		if state.Info.Version != 0 {
			mutex.Lock()
			defer mutex.Unlock()
			u.storedObjects[fileIndexes[index]] = state.Info
		}
	})
}

// storePack is storeFile for the files of plan.
func (u *uploader) storePack(ctx context.Context, plan objectio.PackPlan) (err error) {
	plan.Entries, err = u.compareStoredEntries(ctx, plan.Entries)
	if (err != nil) || u.hasConflicts() {
		return err
	}
	consume := func(entries []objectio.PackEntry, results []objectio.MemberResult) error {
		return u.completeEntries(ctx, entries, results)
	}
	return u.client.objects.PutPlan(ctx, &u.window, plan, u.options.Concurrency, u.readMember, consume)
}

// compareStoredEntries is findConflict for the files of entries. It returns the entries whose keys are absent.
func (u *uploader) compareStoredEntries(
	ctx context.Context, entries []objectio.PackEntry,
) (absentEntries []objectio.PackEntry, err error) {
	absentEntries = entries[:0]
	for index := 0; (err == nil) && (index < len(entries)); index++ {
		stored, isStored := u.storedObjects[entries[index].Index]
		if !isStored {
			absentEntries = append(absentEntries, entries[index])
			continue
		}
		u.isResumed.Store(true)
		compare := func(ctx context.Context, file *ManifestFile, _ func(int64)) error {
			return u.compareObject(ctx, file, stored)
		}
		err = u.progress.processFile(ctx, &u.files[entries[index].Index], compare)
	}
	return absentEntries, err
}

// readMember is an objectio.MemberReader.
func (u *uploader) readMember(
	ctx context.Context, entry objectio.PackEntry, destination []byte, options *objectio.PutOptions,
) (objectio.Checksum, error) {
	file := &u.files[entry.Index]
	err := u.scan.readFile(ctx, file, u.options.Digests, destination)
	options.IfAbsent = true
	options.IsImmutable = true
	objectio.AddDigestMetadata(options, file.Digests)
	return file.Checksum, err
}

// completeEntries records the results of a pack. A file whose key was taken meanwhile is stored by itself.
func (u *uploader) completeEntries(
	ctx context.Context, entries []objectio.PackEntry, results []objectio.MemberResult,
) (err error) {
	for index := 0; (err == nil) && (index < len(results)); index++ {
		file := &u.files[entries[index].Index]
		err = results[index].Err
		switch {
		case err == nil:
			file.Version = results[index].Outcome.Version
			u.recordUpload(file.Path, file.Version)
			u.progress.addProgress(file.Size, 1)
		case isKeyOccupied(err), errors.Is(err, objectio.ErrWriteAborted):
			u.isResumed.Store(true)
			err = u.progress.processFile(ctx, file, u.storeFile)
		}
	}
	return err
}
