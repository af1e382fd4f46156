package runs

import (
	"context"
	"iter"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
)

// The plan of UndeletePrefix is sequential, and needs two requests for each run. These functions start them earlier.

const (
	// maxReadAheadEntries keeps the state of a manifest about as recent as the listing's page.
	maxReadAheadEntries = 1024
	maxFetchCount       = 256
	// maxReadAheadManifestBytes bounds the memory. The files of a larger manifest take longer than its read.
	maxReadAheadManifestBytes = 64 << 10
)

// manifestFetch holds the requests for a manifest of the first listing. Each is made once, by its first caller.
type manifestFetch struct {
	// refresh returns the result of refreshManifest.
	refresh func() (objectio.VersionEntry, error)
	// readRefreshed reads the version that refresh returns.
	readRefreshed func() (RunInfo, error)
}

func (r *prefixRestoration) newManifestFetch(ctx context.Context, listed objectio.VersionEntry) manifestFetch {
	refresh := async.OnceValues(func() (objectio.VersionEntry, error) { return r.refreshManifest(ctx, listed) })
	readRefreshed := async.OnceValues(func() (RunInfo, error) {
		manifest, err := refresh()
		if err != nil {
			return RunInfo{}, err
		}
		return r.client.readManifestVersion(ctx, r.bucket, manifest.Key, manifest.VersionID)
	})
	return manifestFetch{refresh: refresh, readRefreshed: readRefreshed}
}

func (f manifestFetch) prefetch() {
	manifest, err := f.refresh()
	if (err == nil) && (manifest.Size <= maxReadAheadManifestBytes) {
		_, _ = f.readRefreshed() // The plan receives the same result.
	}
}

// readAhead yields entries with a delay of maxReadAheadEntries. When it receives a run's first key, it moves the
// manifest from manifests.unread to manifests.fetches, and starts its requests.
func (r *prefixRestoration) readAhead(
	ctx context.Context, entries iter.Seq2[objectio.VersionEntry, error], manifests manifestIndex,
) iter.Seq2[objectio.VersionEntry, error] {
	return func(yield func(objectio.VersionEntry, error) bool) {
		var prefetches sync.WaitGroup
		defer prefetches.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var queue []objectio.VersionEntry
		for entry, err := range entries {
			if err != nil {
				yield(entry, err)
				return
			}
			for prefix := range runfence.ListDirectories(entry.Key) {
				listed, isUnread := manifests.unread[prefix]
				if isUnread {
					delete(manifests.unread, prefix)
					manifests.fetches[prefix] = r.newManifestFetch(ctx, listed)
					prefetches.Go(manifests.fetches[prefix].prefetch)
				}
			}
			queue = append(queue, entry)
			for (len(queue) > 0) && ((len(queue) > maxReadAheadEntries) || (len(manifests.fetches) > maxFetchCount)) {
				if !yield(queue[0], nil) {
					return
				}
				queue = queue[1:]
			}
		}
		for _, entry := range queue {
			if !yield(entry, nil) {
				return
			}
		}
	}
}
