package filesystem

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GuardManifest returns a file system on which Pebble's changes to its manifest never appear to fail.
//
// Pebble expects the process to end after such a failure: it has already modified its table metadata, and panics on
// that later. So the failure goes to reportFailure instead, before Pebble's call returns. From then on, changes to the
// manifest are discarded and removals are refused, which leaves the files as a crash would. The database stays
// readable and can be closed, but its owner must not regard any later flush or ingestion as durable.
func GuardManifest(fileSystem vfs.FS, reportFailure func(error)) *ManifestGuard {
	return &ManifestGuard{FS: fileSystem, reportFailure: reportFailure}
}

// ManifestGuard is the result of GuardManifest.
type ManifestGuard struct {
	vfs.FS
	reportFailure func(error)
	// failure is nil until the first call of Fail.
	failure atomic.Pointer[error]
}

// runChange skips change after a failure.
func (g *ManifestGuard) runChange(change func() error) {
	if g.failure.Load() != nil {
		return
	}
	err := change()
	if err != nil {
		g.Fail(err)
	}
}

// Fail treats err like a failed change. A pebble.Logger whose Fatalf returns must call it, because
// Pebble then continues with a violated invariant.
func (g *ManifestGuard) Fail(err error) {
	// The owner must know of the failure before a flush can complete without being durable.
	g.reportFailure(err)
	g.failure.Store(&err)
}

// Create guards the changes of a manifest or a marker file.
func (g *ManifestGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	baseName := g.PathBase(name)
	// The name of a marker file selects the current manifest.
	if !strings.HasPrefix(baseName, "MANIFEST-") && !strings.HasPrefix(baseName, "marker.") {
		return g.FS.Create(name, category)
	}
	file := manifestFile{guard: g}
	g.runChange(func() (err error) {
		file.File, err = g.FS.Create(name, category)
		if (err != nil) || !strings.HasPrefix(baseName, "MANIFEST-") {
			return err
		}
		// Pebble syncs the directory only after it has created the marker, which a crash could keep alone.
		return SyncDirectory(g.FS, g.PathDir(name))
	})
	return file, nil
}

// OpenDir guards the syncs of a directory, because Pebble panics if the one for a marker file fails.
func (g *ManifestGuard) OpenDir(name string) (vfs.File, error) {
	directory, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return manifestFile{directory, g}, nil
}

// Remove fails after a failure, since the durable manifest may still list the file.
func (g *ManifestGuard) Remove(name string) error {
	failure := g.failure.Load()
	if failure != nil {
		return *failure
	}
	return g.FS.Remove(name)
}

// manifestFile overrides the methods that Pebble calls on a manifest, a marker file or a directory.
type manifestFile struct {
	// File is nil if it was not created.
	vfs.File
	guard *ManifestGuard
}

func (f manifestFile) Write(data []byte) (int, error) {
	f.guard.runChange(func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

func (f manifestFile) Sync() error {
	f.guard.runChange(func() error { return f.File.Sync() })
	return nil
}

func (f manifestFile) Close() error {
	if f.File == nil {
		return nil
	}
	return f.File.Close()
}
