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

// VisitManifestFiles passes the files of a manifest of sizeBytes to visit, in order, and keeps none. It stops at the
// first error. isManifest is false for another program's file, even if some of its entries have been visited.
func VisitManifestFiles(source io.Reader, sizeBytes int64, visit func(ManifestFile) error) (isManifest bool, _ error) {
	var visitErr error
	_, err := decodeManifest(source, sizeBytes, func(file *ManifestFile) bool {
		visitErr = visit(*file)
		return visitErr == nil
	})
	if errors.Is(err, objectio.ErrInvalidManifest) && !errors.Is(err, errLaterFormat) {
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
	keepIfSelected := func(key string) bool {
		mutex.Lock()
		defer mutex.Unlock()
		_, isSelected := errorsByKey[key]
		if isSelected {
			errorsByKey[key] = ErrFileIsListed
		}
		return false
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
			_, err := c.HasListedKey(ctx, bucket, manifest.Key, keepIfSelected)
			return runfence.IgnoreManifest, err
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
