package mount

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/mount/chunkcache"
	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

// maxPendingStores bounds the reads whose bytes are not in the cache yet. Further reads wait.
const maxPendingStores = 16

// diskCache reads files through a chunkcache.Cache. Only a File, which an authorized lookup has opened, selects chunks.
type diskCache struct {
	chunks *chunkcache.Cache
	logger *slog.Logger
	// stores has one unit for each pending store.
	stores   *semaphore.Weighted
	warnings rate.Sometimes
}

func newDiskCache(chunks *chunkcache.Cache, logger *slog.Logger) *diskCache {
	return &diskCache{
		chunks: chunks, logger: logger, stores: semaphore.NewWeighted(maxPendingStores),
		warnings: rate.Sometimes{Interval: time.Minute},
	}
}

// close waits for the pending stores.
func (c *diskCache) close() {
	_ = c.stores.Acquire(context.Background(), maxPendingStores) // It fails only with its context.
	defer c.stores.Release(maxPendingStores)
	_ = c.chunks.Close() // A lost write is a miss.
}

// computeContentID does not rely on the checksum alone, for which a writer could construct a collision.
func computeContentID(info objectio.ObjectInfo) chunkcache.ContentID {
	identity := fmt.Sprintf("%s/%s/%d/%x/%d/%s",
		info.Bucket, info.Key, info.Version, info.WriteID[:], info.Size, info.Checksum)
	return xxh3.HashString128(identity).Bytes()
}

// readAt is File.ReadAt.
func (c *diskCache) readAt(file *namespace.File, destination []byte, offset int64) error {
	const chunkBytes = chunkcache.ChunkBytes
	info := file.GetInfo()
	id := computeContentID(info)
	firstChunk := offset / chunkBytes
	start := firstChunk * chunkBytes
	end := min((offset+int64(len(destination))+chunkBytes-1)/chunkBytes*chunkBytes, info.Size)
	chunks := buffer.Get(int(end - start))

	missing := chunks.Bytes
	chunkIndex := firstChunk
	for len(missing) > 0 {
		chunk := missing[:min(len(missing), chunkBytes)]
		isHit := c.chunks.LoadChunk(id, chunkIndex, chunk)
		if !isHit {
			break
		}
		missing = missing[len(chunk):]
		chunkIndex++
	}
	var err error
	if len(missing) > 0 {
		err = file.ReadAt(missing, chunkIndex*chunkBytes)
	}
	if err == nil {
		copy(destination, chunks.Bytes[offset-start:])
	}
	if (err != nil) || (len(missing) == 0) {
		chunks.Release()
		return err
	}
	_ = c.stores.Acquire(context.Background(), 1) // It fails only with its context.
	go func() {
		defer c.stores.Release(1)
		defer chunks.Release()
		c.storeChunks(id, chunkIndex, missing)
	}()
	return nil
}

func (c *diskCache) storeChunks(id chunkcache.ContentID, chunkIndex int64, data []byte) {
	for chunk := range slices.Chunk(data, chunkcache.ChunkBytes) {
		err := c.chunks.StoreChunk(id, chunkIndex, chunk)
		if err != nil {
			c.warnings.Do(func() { c.logger.Warn("cannot write to the cache", "error", err) })
			return
		}
		chunkIndex++
	}
}
