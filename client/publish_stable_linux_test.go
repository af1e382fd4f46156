package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
)

func TestPublishRecordsTheFinalModes(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for prefix, until := range map[string]string{"plain": "", "until": instrument.MarkerName} {
			directory := writeRun(t, newRunFiles("lane/reads", "ACGT"))
			writeMarker(t, directory)
			changeModes := sync.OnceFunc(func() {
				assert.NoError(t, os.Chmod(directory+"/lane/reads", 0o440))
				assert.NoError(t, os.Chmod(directory+"/lane", 0o710))
			})
			options := client.PublishOptions{Until: until, Progress: func(progress client.Progress) {
				if progress.DoneFileCount == progress.TotalFileCount {
					changeModes()
				}
			}}
			_, err := f.store.Publish(f.ctx, directory, bucket, prefix, options)
			require.NoError(t, err)
			run, err := f.store.Verify(f.ctx, bucket, prefix, client.VerifyOptions{Include: []string{"lane"}})
			require.NoError(t, err)
			require.Equal(t, "440", run.Manifest.Files[0].Mode, prefix)
			require.Equal(t, "710", run.Manifest.Directories[0].Mode, prefix)
		}
	})
}

// No simulated time passes within a case, so no poll sees its steps.
func TestPublishUntilRefusesTheNextRun(t *testing.T) {
	for name, endFirstRun := range map[string]func(t *testing.T, directory string) error{
		"renamed without a marker": func(_ *testing.T, directory string) error {
			return errors.Join(os.Rename(directory, directory+"-archived"), os.Mkdir(directory, 0o700))
		},
		"deleted without a marker": func(_ *testing.T, directory string) error {
			return errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700))
		},
		"emptied after the marker": func(t *testing.T, directory string) error {
			writeMarker(t, directory)
			return errors.Join(os.Remove(directory+"/reads"), os.Remove(directory+"/"+instrument.MarkerName))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				directory := filepath.Join(t.TempDir(), "output")
				require.NoError(t, os.Mkdir(directory, 0o700))
				writeAt(t, directory+"/reads", 0, 100)
				p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
				time.Sleep(settleTime + time.Millisecond)
				require.NoError(t, endFirstRun(t, directory))
				writeAt(t, directory+"/reads", 0, 200)
				writeMarker(t, directory)
				p.done.Wait()
				require.ErrorIs(t, p.err, client.ErrFileChanged)
				require.Zero(t, f.countKeys(bucket))
			})
		})
	}
}

// anonymousFileSystem reports no birth time.
type anonymousFileSystem struct{ fuse.RawFileSystem }

func (anonymousFileSystem) Statx(<-chan struct{}, *fuse.StatxIn, *fuse.StatxOut) fuse.Status {
	return fuse.ENOSYS
}

// mountWithoutIdentities returns a view of directory in which that cannot be told from another one.
func mountWithoutIdentities(t *testing.T, directory string) string {
	root, err := fusefs.NewLoopbackRoot(directory)
	require.NoError(t, err)
	return mountRawFileSystem(t, anonymousFileSystem{fusefs.NewNodeFS(root, &fusefs.Options{})})
}

func TestPublishUntilRefusesAShareThatHasLostAllItsFiles(t *testing.T) {
	for name, test := range map[string]struct {
		emptyDuration time.Duration
		nextPaths     []string
	}{"between two scans": {0, []string{"RunInfo.xml"}}, "same names": {settleTime, []string{"RunInfo.xml", "reads"}}} {
		t.Run(name, func(t *testing.T) {
			directory := writeRun(t, newRunFiles("RunInfo.xml", "first", "reads", "ACGT"))
			mountPoint := mountWithoutIdentities(t, directory)
			runInCluster(t, func(t *testing.T, f *fixture) {
				p := f.startPublisher(f.store, bucket, mountPoint, client.PublishOptions{})
				time.Sleep(settleTime + time.Millisecond)
				require.NoError(t, errors.Join(os.Remove(directory+"/RunInfo.xml"), os.Remove(directory+"/reads")))
				time.Sleep(test.emptyDuration)
				for _, path := range test.nextPaths {
					writeAt(t, directory+"/"+path, 0, 100)
				}
				writeMarker(t, directory)
				p.done.Wait()
				require.ErrorIs(t, p.err, client.ErrFileChanged)
				require.Zero(t, f.countKeys(bucket))
			})
		})
	}
}

func TestPublishUntilFollowsTheRenamingOfAllItsFiles(t *testing.T) {
	directory := writeRun(t, newRunFiles("partial/RunInfo.xml", "first", "partial/reads", "ACGT"))
	mountPoint := mountWithoutIdentities(t, directory)
	runInCluster(t, func(t *testing.T, f *fixture) {
		p := f.startPublisher(f.store, bucket, mountPoint, client.PublishOptions{})
		time.Sleep(settleTime)
		require.NoError(t, os.Rename(directory+"/partial", directory+"/final"))
		writeMarker(t, directory)
		f.requirePublished(p, bucket, directory)
	})
}

func TestPublishUntilWaitsForACopyThatWritesTheMarkerFirst(t *testing.T) {
	for name, keepsTimes := range map[string]bool{"with times": true, "without times": false} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				directory := t.TempDir()
				p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
				time.Sleep(settleTime)
				writeMarker(t, directory)
				if keepsTimes {
					require.NoError(t, os.Chtimes(directory+"/"+instrument.MarkerName, time.Time{}, time.Unix(1000, 0)))
					time.Sleep(20 * time.Second)
				}
				for _, name := range []string{"a", "b", "c"} {
					writeAt(t, directory+"/"+name, 0, 100)
					time.Sleep(settleTime)
				}
				// The copy stalls within a file.
				file, err := os.Create(directory + "/d")
				require.NoError(t, err)
				time.Sleep(40 * time.Second)
				_, err = file.WriteString("ACGT")
				require.NoError(t, errors.Join(err, file.Close()))
				f.requirePublished(p, bucket, directory)
			})
		})
	}
}

// failingFileSystem fails each open while isFailing is set.
type failingFileSystem struct {
	fuse.RawFileSystem
	isFailing *atomic.Bool
}

func (s failingFileSystem) Open(cancel <-chan struct{}, input *fuse.OpenIn, output *fuse.OpenOut) fuse.Status {
	if s.isFailing.Load() {
		return fuse.EIO
	}
	return s.RawFileSystem.Open(cancel, input, output)
}

func TestPublishUntilOutlastsAnOutageOfItsSourceAfterTheMarker(t *testing.T) {
	directory := writeRun(t, newRunFiles("reads", "ACGT"))
	writeMarker(t, directory)
	root, err := fusefs.NewLoopbackRoot(directory)
	require.NoError(t, err)
	var isFailing atomic.Bool
	mountPoint := mountRawFileSystem(t, failingFileSystem{fusefs.NewNodeFS(root, &fusefs.Options{}), &isFailing})
	runInCluster(t, func(_ *testing.T, f *fixture) {
		isFailing.Store(true)
		p := f.startPublisher(f.store, bucket, mountPoint, client.PublishOptions{})
		time.Sleep(settleTime)
		isFailing.Store(false)
		f.requirePublished(p, bucket, directory)
	})
}

func TestPublishUntilFindsAMarkerBelowATrailingGlob(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, newRunFiles("Analysis/1/summary.csv", "summary"))
		ctx, cancel := context.WithCancel(f.ctx)
		defer time.AfterFunc(time.Minute, cancel).Stop()
		_, err := f.store.Publish(ctx, directory, bucket, "run", client.PublishOptions{Until: "Analysis/**"})
		require.NoError(t, err)
	})
}

func TestPublishRefusesAnEmptyDirectoryNameAndAnOversizedFile(t *testing.T) {
	_, err := client.PlanPublish(t.Context(), "", bucket, "run", client.PublishOptions{})
	require.ErrorIs(t, err, client.ErrInvalidArgument)

	directory := writeRun(t, fstest.MapFS{"largest": {}, "oversized": {}})
	require.NoError(t, os.Truncate(directory+"/largest", client.MaxObjectBytes))
	require.NoError(t, os.Truncate(directory+"/oversized", client.MaxObjectBytes+1))
	_, err = client.PlanPublish(t.Context(), directory, bucket, "run", client.PublishOptions{})
	require.Equal(t, []string{"oversized"}, listProblemPaths(t, err))
}
