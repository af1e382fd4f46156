package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	generationCount = 3
	// minReadCount is the number of whole runs, and of whole objects, that the readers must get between two faults.
	minReadCount = 20
	objectBytes  = 3 << 20
)

// history replaces a run and an object while readers check that they get a whole generation of each, or an error.
type history struct {
	*fixture
	directory string
	// The last of sources is never committed, and so is not among trees.
	sources []string
	trees   []map[string]string
	objects [][]byte

	runReadCount, objectReadCount, failureCount, replacementCount atomic.Int64
}

func TestHistoryHasNoPartialRunAndNoMixedFile(t *testing.T) {
	cluster := startCluster(t, func(options *devcluster.Options) {
		options.Settings.ReadLease = config.Duration{Duration: 2 * time.Second}
	})
	h := &history{fixture: newFixture(t, cluster, "runs"), directory: t.TempDir()}
	h.generateSources()
	flags := []string{"--cache-dir", t.TempDir(), "--cache-size", "8MiB"}
	process := h.startMount("", h.directory, flags...)

	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	steps := []func(){h.replaceRun, h.replaceObject, h.checkRun, h.checkRun, h.checkObject, h.checkObject}
	for _, step := range steps {
		workers.Go(func() {
			for (ctx.Err() == nil) && !t.Failed() {
				step()
			}
		})
	}
	h.waitForProgress()
	for _, role := range []string{config.RoleStorage, config.RoleMetadata} {
		index := slices.IndexFunc(cluster.Nodes, func(node *devcluster.Node) bool { return node.Role == role })
		require.NoError(t, syscall.Kill(cluster.Nodes[index].PID, syscall.SIGKILL))
		h.waitForProgress()
	}
	require.Error(t, process.stopWithSignal(syscall.SIGKILL))
	h.startMount("", h.directory, flags...)
	h.waitForProgress()
	t.Logf("%d replacements; %d whole runs, %d whole objects and %d failures were read",
		h.replacementCount.Load(), h.runReadCount.Load(), h.objectReadCount.Load(), h.failureCount.Load())
}

// generateSources gives the generations files of the same names and sizes, and one of their own.
func (h *history) generateSources() {
	for generation := range generationCount + 1 {
		source := h.TempDir()
		for index := range 12 {
			path := filepath.Join(source, fmt.Sprint("lane-", index%3), fmt.Sprint("image.t", index))
			writeFile(h, path, testutil.GenerateBytes(100<<index))
		}
		writeFile(h, filepath.Join(source, fmt.Sprint("generation-", generation)), nil)
		h.sources = append(h.sources, source)
		if generation < generationCount {
			tree, err := describeTree(source)
			require.NoError(h, err)
			h.trees = append(h.trees, tree)
			h.objects = append(h.objects, testutil.GenerateBytes(objectBytes))
		}
	}
}

func (h *history) waitForProgress() {
	minimums := map[*atomic.Int64]int64{
		&h.runReadCount: minReadCount, &h.objectReadCount: minReadCount, &h.replacementCount: 2 * generationCount,
	}
	for counter := range minimums {
		minimums[counter] += counter.Load()
	}
	h.waitUntil(func(t *assert.CollectT) {
		for counter, minimum := range minimums {
			assert.True(t, h.Failed() || (counter.Load() >= minimum), "%d of %d", counter.Load(), minimum)
		}
	})
}

// replaceRun publishes a generation, and removes it after a random time.
func (h *history) replaceRun() {
	generation := int(h.replacementCount.Load()) % len(h.sources)
	var options client.PublishOptions
	extraPath := filepath.Join(h.sources[generation], "late")
	if generation == generationCount {
		// The publish stores its files, and then finds that the directory has changed.
		options.Progress = func(client.Progress) { assert.NoError(h, os.WriteFile(extraPath, nil, 0o644)) }
		defer os.Remove(extraPath)
	}
	_, err := h.store.Publish(h.Context(), h.sources[generation], h.bucket, "run", options)
	if generation == generationCount {
		assert.ErrorIs(h, err, client.ErrFileChanged)
	} else {
		assert.NoError(h, err)
	}
	time.Sleep(rand.N(300 * time.Millisecond))
	_, err = h.store.DeletePrefix(h.Context(), h.bucket, "run", client.DeletePrefixOptions{})
	assert.NoError(h, err)
	h.replacementCount.Add(1)
}

func (h *history) replaceObject() {
	var err error
	generation := rand.N(generationCount + 1)
	if generation < generationCount {
		source := bytes.NewReader(h.objects[generation])
		_, err = h.store.Put(h.Context(), h.bucket, "object", source, client.PutOptions{})
	} else {
		_, err = h.store.Delete(h.Context(), h.bucket, "object", client.DeleteOptions{})
	}
	if !errors.Is(err, client.ErrNotFound) {
		assert.NoError(h, err)
	}
	time.Sleep(rand.N(50 * time.Millisecond))
}

// checkFailure accepts the errors of a removed run, of an expired lease and of the killed mount.
func (h *history) checkFailure(err error) {
	h.failureCount.Add(1)
	expectedErrors := []error{syscall.ESTALE, syscall.EIO, syscall.ENOTCONN, syscall.ECONNABORTED}
	isExpected := slices.ContainsFunc(expectedErrors, func(expected error) bool { return errors.Is(err, expected) })
	assert.True(h, isExpected, "unexpected error: %v", err)
}

func (h *history) checkRun() {
	time.Sleep(rand.N(10 * time.Millisecond))
	root, err := os.OpenRoot(filepath.Join(h.directory, "run"))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	tree := map[string]string{}
	if err == nil {
		defer root.Close()
		err = describeDirectory(root, "", tree)
	}
	if err != nil {
		h.checkFailure(err)
		return
	}
	isWhole := slices.ContainsFunc(h.trees, func(expected map[string]string) bool { return maps.Equal(expected, tree) })
	assert.True(h, isWhole, "the run is no committed generation: %v", tree)
	h.runReadCount.Add(1)
}

func (h *history) checkObject() {
	time.Sleep(rand.N(10 * time.Millisecond))
	file, err := os.Open(filepath.Join(h.directory, "object"))
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	content := make([]byte, objectBytes)
	if err == nil {
		defer file.Close()
		_, err = io.ReadFull(file, content[:objectBytes/3])
	}
	if err == nil {
		time.Sleep(rand.N(100 * time.Millisecond))
		_, err = io.ReadFull(file, content[objectBytes/3:])
	}
	if err != nil {
		h.checkFailure(err)
		return
	}
	isWhole := slices.ContainsFunc(h.objects, func(expected []byte) bool { return bytes.Equal(expected, content) })
	assert.True(h, isWhole, "the object is no generation")
	h.objectReadCount.Add(1)
}
