//go:build devices

package operations

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/internal/config"
)

const inlineConcurrency = 64

// inlineObjects are the objects that fill the metadata disks.
type inlineObjects struct {
	*load
	putCount atomic.Int64
	mutex    sync.Mutex
	// keys are those whose put has succeeded.
	keys []string
}

func (o *inlineObjects) putInlineObject() error {
	key := fmt.Sprint("inline-", o.putCount.Add(1))
	content := payload.NewValue(key, 4000).NewReader()
	_, err := o.store.Put(o.deployment.t.Context(), bucketName, key, content, client.PutOptions{})
	if err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.keys = append(o.keys, key)
	return nil
}

func (o *inlineObjects) putUntilRefused() {
	var writers sync.WaitGroup
	for range inlineConcurrency {
		writers.Go(func() {
			var err error
			for (err == nil) || errors.Is(err, client.ErrOverloaded) {
				err = o.putInlineObject()
			}
			assert.ErrorIs(o.deployment.t, err, client.ErrUnavailable)
			assert.ErrorContains(o.deployment.t, err, "metadata disks")
		})
	}
	writers.Wait()
}

func (o *inlineObjects) requireForEachKey(operate func(key string) error) {
	var workers errgroup.Group
	workers.SetLimit(inlineConcurrency)
	for _, key := range o.keys {
		workers.Go(func() error { return operate(key) })
	}
	require.NoError(o.deployment.t, workers.Wait())
}

func (o *inlineObjects) verifyKey(key string) error {
	var verifier payload.Verifier
	_, err := o.store.GetTo(o.deployment.t.Context(), bucketName, key, &verifier, client.GetOptions{})
	return errors.Join(err, verifier.CheckComplete(key))
}

func (o *inlineObjects) deleteKey(key string) error {
	_, err := o.store.Delete(o.deployment.t.Context(), bucketName, key, client.DeleteOptions{})
	return err
}

func TestMetadataDevicesFillUp(t *testing.T) {
	for _, fileSystemType := range fileSystemTypes {
		t.Run(fileSystemType, func(t *testing.T) {
			d := newDeployment(t)
			metadataNames := d.listNames(config.RoleMetadata)
			var disks []*loopDisk
			for _, name := range metadataNames {
				path := d.joinPath("mounts", name, "data")
				require.NoError(t, os.MkdirAll(path, 0o700))
				d.getServer(name).DataDirectory = path
				disk := d.newLoopDisk(path)
				disk.mountEmptyImage(fileSystemType)
				disks = append(disks, disk)
			}
			d.runInit()
			d.startNodes(d.listNames("")...)
			d.waitUntilHealthy()
			objects := &inlineObjects{load: d.startLoad()}
			objects.stop()

			objects.putUntilRefused()
			require.Greater(t, len(objects.keys), 1000)
			t.Logf("%d objects filled the disks", len(objects.keys))

			// Another program takes the reserve too.
			var fillerPaths []string
			for _, disk := range disks {
				fillerPaths = append(fillerPaths, disk.fillFileSystem())
			}
			objects.requireForEachKey(objects.verifyKey)
			for _, name := range metadataNames {
				d.processes[name].Kill()
			}
			d.startNodes(metadataNames...)
			objects.requireForEachKey(objects.verifyKey)

			for _, path := range fillerPaths {
				require.NoError(t, os.Remove(path))
			}
			objects.requireForEachKey(objects.deleteKey)
			d.waitUntil(func(t *assert.CollectT) { assert.NoError(t, objects.putInlineObject()) })
			objects.finish()
		})
	}
}
