package expiry

import (
	"context"
	"errors"
	"sync"

	"github.com/curlew-genomics/cpstore/client"
)

// expireObjects deletes the due current versions under prefix.
func (p *pass) expireObjects(ctx context.Context, prefix string) error {
	options := client.ListOptions{Prefix: prefix}
	for {
		err := p.admitRequests(ctx, pageRequestCount)
		if err != nil {
			return err
		}
		page, err := p.Client.ListPage(ctx, p.bucket.Name, options)
		if err != nil {
			return err
		}
		var due []client.ObjectInfo
		for _, entry := range page.Entries {
			options.StartAfter = entry.Key
			if p.isDue(entry.Key, entry.ModifiedAt, getObjectAgeMs) {
				due = append(due, entry.ObjectInfo)
			}
		}
		batch := &objectBatch{pass: p}
		err = removeEntries(ctx, p, due, batch.expireObject)
		if (err != nil) || !page.IsTruncated {
			return err
		}
	}
}

// objectBatch deletes the due objects of one page.
//
// Invariant: an object is deleted only after each manifest key that could list it was absent, at some time after
// the listing. A manifest that Publish commits later lists no due version, because Publish rewrites such files.
type objectBatch struct {
	*pass
	// manifestResults maps a directory to its *manifestResult.
	manifestResults sync.Map
}

// manifestResult holds the results of expireManifest once done is closed.
type manifestResult struct {
	done     chan struct{}
	isAbsent bool
	err      error
}

// expireObject visits the outermost directory first, because a nested manifest is a file of the enclosing run.
func (b *objectBatch) expireObject(ctx context.Context, object client.ObjectInfo) error {
	for end := range len(object.Key) + 1 {
		if (end > 0) && (object.Key[end-1] != '/') {
			continue
		}
		directory := object.Key[:end]
		isAbsent, err := b.expireManifestOnce(ctx, directory)
		if (err != nil) || (object.Key[end:] == client.ManifestName) {
			return err
		}
		if !isAbsent {
			b.keptCount.Add(1)
			b.keptManifestKey.Store(new(directory + client.ManifestName))
			return nil
		}
	}
	_, err := b.deleteObject(ctx, object)
	return err
}

func (b *objectBatch) expireManifestOnce(ctx context.Context, directory string) (isAbsent bool, err error) {
	stored, isStarted := b.manifestResults.LoadOrStore(directory, &manifestResult{done: make(chan struct{})})
	result := stored.(*manifestResult)
	if !isStarted {
		result.isAbsent, result.err = b.expireManifest(ctx, directory+client.ManifestName)
		close(result.done)
	}
	<-result.done
	return result.isAbsent, result.err
}

// expireManifest deletes the object at key if it is due.
func (p *pass) expireManifest(ctx context.Context, key string) (isAbsent bool, err error) {
	if len(key) > client.MaxKeyBytes {
		return true, nil
	}
	err = p.admitRequests(ctx, 1)
	if err != nil {
		return false, err
	}
	manifest, err := p.Client.Stat(ctx, p.bucket.Name, key)
	switch {
	case errors.Is(err, client.ErrNotFound):
		return true, nil
	case (err != nil) || !p.isDue(key, manifest.ModifiedAt, getObjectAgeMs):
		return false, err
	}
	return p.deleteObject(ctx, manifest)
}

func (p *pass) deleteObject(ctx context.Context, object client.ObjectInfo) (isRemoved bool, err error) {
	return p.sendRemoval(ctx, func() error {
		options := client.DeleteOptions{Condition: client.Condition{IfVersion: object.Version}}
		_, err := p.Client.Delete(ctx, object.Bucket, object.Key, options)
		return err
	})
}
