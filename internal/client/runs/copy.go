package runs

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These are the steps of package runfence for a program that copies runs from another cluster.

// ErrFileIsListed means that an object was not deleted, because a current manifest lists it.
var ErrFileIsListed = errors.New("the manifest of a run lists it")

// VisitManifestFiles passes the files that source lists to visit, in order, and keeps none.
// It stops at the first error.
// manifest is the result of a lookup. isManifest is false for another program's file, even if some of its entries have
// been visited. An unknown format is such a file, unless the manifest is published.
func VisitManifestFiles(
	source io.Reader, manifest objectio.ObjectInfo, visit func(ManifestFile) error,
) (isManifest bool, _ error) {
	var visitErr error
	_, err := decodeManifest(source, manifest.Size, func(file *ManifestFile) bool {
		visitErr = visit(*file)
		return visitErr == nil
	})
	isLaterRun := errors.Is(err, errLaterFormat) && GetManifestOrigin(manifest).IsPublished()
	if errors.Is(err, objectio.ErrInvalidManifest) && !isLaterRun {
		return false, nil
	}
	return true, errors.Join(err, visitErr)
}

// RunWithIntent calls commit while the intent of a manifest key is open. commit must renew each file of the run, and
// then put the manifest on the given condition. files must hold a file of each of the run's directories.
func (c *Client) RunWithIntent(
	ctx context.Context, bucket, key string, files []ManifestFile, commit func(objectio.Condition) error,
) error {
	c.refreshFenceEpoch(ctx)
	return c.runWithIntent(ctx, bucket, key, files, commit)
}

// DeleteUnlisted deletes each of objects, which were observed before the call, unless a current manifest lists it or it
// has been written or renewed since. The result has ErrFileIsListed, or the error of the delete, for each kept key.
func (c *Client) DeleteUnlisted(
	ctx context.Context, bucket string, objects []runfence.Object,
) (errorsByKey map[string]error, _ error) {
	var mutex sync.Mutex
	errorsByKey = make(map[string]error, len(objects))
	for _, object := range objects {
		errorsByKey[object.Key] = nil
	}
	keepIfSelected := func(key string) {
		mutex.Lock()
		defer mutex.Unlock()
		_, isSelected := errorsByKey[key]
		if isSelected {
			errorsByKey[key] = ErrFileIsListed
		}
	}
	c.refreshFenceEpoch(ctx)
	deleter := &runfence.Deleter{
		Concurrency: deleteConcurrency, GetMapEpoch: c.getMapEpoch,
		Fence: func(ctx context.Context, keys []string) ([]*protocol.FenceResult, error) {
			members := make([]*protocol.FenceMember, len(keys))
			for index, key := range keys {
				members[index] = &protocol.FenceMember{Key: key, Fence: &protocol.FenceManifest{}}
			}
			return c.objects.FenceBatch(ctx, bucket, members)
		},
		SelectAction: func(ctx context.Context, manifest runfence.Object) (runfence.Action, error) {
			return runfence.IgnoreManifest, c.visitListedKeys(ctx, bucket, manifest.Key, keepIfSelected)
		},
		OnKept: func(object runfence.Object, _ string) { keepIfSelected(object.Key) },
	}
	released, err := deleter.FenceObjects(ctx, objects)
	if err != nil {
		return nil, err
	}
	var requests []objectio.DeleteRequest
	for _, object := range released {
		if errorsByKey[object.Key] == nil {
			condition := objectio.NewUnchangedCondition(object)
			requests = append(requests, objectio.DeleteRequest{Key: object.Key, Condition: condition})
		}
	}
	results, err := c.objects.DeleteBatch(ctx, bucket, requests)
	for index, result := range results {
		errorsByKey[requests[index].Key] = result.Err
	}
	return errorsByKey, err
}

// visitListedKeys visits the other keys that the current object of manifestKey lists, if that is a manifest.
func (c *Client) visitListedKeys(ctx context.Context, bucket, manifestKey string, visit func(key string)) error {
	reader, err := c.objects.Get(ctx, bucket, manifestKey, objectio.GetOptions{})
	if errors.Is(err, objectio.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = VisitManifestFiles(reader, reader.Info(), func(file ManifestFile) error {
		if file.Path != ManifestName {
			visit(getManifestDirectory(manifestKey) + file.Path)
		}
		return nil
	})
	return err
}
