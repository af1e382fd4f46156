package routing

// A cached map only shortens the first reply: the router uses it once it has applied a server's delta to it, and the
// result has the checksum of that server's map. So a damaged, foreign or outdated file costs one more request.

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// A first reply above maxUnsavedBytes is saved. So small clusters need no file, and most commands write none.
	maxUnsavedBytes = 8 << 10
	// maxCacheFileCount bounds the directory, which has a file for each cluster and access key.
	maxCacheFileCount = 16
	cacheFilePrefix   = "cpstore-map-"
)

// cacheFilePattern matches only the names of getCachePath and their temporary files. The directory may hold others.
var cacheFilePattern = regexp.MustCompile(`^` + cacheFilePrefix + `[0-9a-f]{32}(\.[0-9]+\.tmp)?$`)

var errCacheMismatch = errors.New("the cached copy differs from the server's")

// mapCache is the file of one cluster and access key. Processes share it by replacing it atomically.
// The zero value caches nothing.
type mapCache struct {
	path string

	mutex    sync.Mutex
	isLoaded bool
	// view is nil if the file is unusable, or no longer needed.
	view *clustermap.View
}

func getCachePath(directory string, options Options) string {
	if directory == "" {
		return ""
	}
	hash := sha256.Sum256([]byte(options.ClusterID + "\x00" + options.Credential.KeyID))
	return filepath.Join(directory, cacheFilePrefix+hex.EncodeToString(hash[:16]))
}

func (c *mapCache) getView() *clustermap.View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isLoaded && (c.path != "") {
		c.view = readCachedMap(c.path)
	}
	c.isLoaded = true
	return c.view
}

// readCachedMap returns nil after any error.
func readCachedMap(path string) *clustermap.View {
	info, err := os.Lstat(path)
	if (err != nil) || !info.Mode().IsRegular() || (info.Size() > clustermap.MaxBytes) {
		return nil
	}
	encoded, err := os.ReadFile(path)
	clusterMap := new(protocol.ClusterMap)
	if (err != nil) || (clusterMap.UnmarshalVT(encoded) != nil) || (clustermap.ExpandTopology(clusterMap) != nil) {
		return nil
	}
	return clustermap.New(clusterMap)
}

func (c *mapCache) releaseView() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isLoaded, c.view = true, nil
}

// completeMap returns the map that reply describes, if that is a delta of cached. Otherwise it returns reply.
func (c *mapCache) completeMap(cached *clustermap.View, reply *protocol.ClusterMap) (*protocol.ClusterMap, error) {
	if len(reply.Checksum) == 0 {
		return reply, nil
	}
	view, _ := cached.Apply(reply) // An error leaves no view.
	if (view == nil) || !bytes.Equal(view.ComputeCompactDigest().ComputeChecksum(view.Buckets()), reply.Checksum) {
		c.releaseView()
		_ = os.Remove(c.path) // The next reply may be too small to replace the file.
		return nil, fmt.Errorf("%w: %w", protocol.Errorf(protocol.Code_UNAVAILABLE, "update the map"), errCacheMismatch)
	}
	return view.GetCompactDelta(0), nil
}

// saveView needs no sync. Only the owner can read the file, which names the buckets of its key.
func (c *mapCache) saveView(view *clustermap.View) error {
	directory := filepath.Dir(c.path)
	err := os.MkdirAll(directory, 0o700)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, filepath.Base(c.path)+".*.tmp")
	if err != nil {
		return err
	}
	clusterMap := view.GetCompactDelta(0)
	clustermap.CompressTopology(clusterMap)
	encoded, _ := clusterMap.MarshalVT() // A ClusterMap always encodes.
	_, err = file.Write(encoded)
	err = errors.Join(err, file.Close())
	if err == nil {
		err = os.Rename(file.Name(), c.path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	removeOldestFiles(directory)
	return nil
}

// removeOldestFiles also removes the temporary files of killed processes. It ignores errors, since others race with it.
func removeOldestFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	var files []fs.FileInfo
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !cacheFilePattern.MatchString(entry.Name()) {
			continue
		}
		info, err := entry.Info()
		if err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range files[min(len(files), maxCacheFileCount):] {
		_ = os.Remove(filepath.Join(directory, info.Name()))
	}
}
