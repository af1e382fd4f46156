package mount

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/mount/chunkcache"
	"github.com/curlew-genomics/cpstore/internal/mount/namespace"
)

// maxPendingBytes bounds the chunks that have been read and are not in the cache yet. Further reads wait.
const maxPendingBytes = 64 << 20

// diskCache reads files through a chunkcache.Cache. Only a File, which an authorized lookup has opened, selects chunks.
type diskCache struct {
	chunks       *chunkcache.Cache
	logger       *slog.Logger
	pendingBytes *semaphore.Weighted
	// storeMutex lets concurrent stores sleep. They would otherwise spin on the lock of the file's inode.
	storeMutex sync.Mutex
	warnings   rate.Sometimes
}

func newDiskCache(chunks *chunkcache.Cache, logger *slog.Logger) *diskCache {
	return &diskCache{
		chunks: chunks, logger: logger, pendingBytes: semaphore.NewWeighted(maxPendingBytes),
		warnings: rate.Sometimes{Interval: time.Minute},
	}
}

// close waits for the pending stores.
func (c *diskCache) close() {
	_ = c.pendingBytes.Acquire(context.Background(), maxPendingBytes) // It fails only with its context.
	defer c.pendingBytes.Release(maxPendingBytes)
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
	_ = c.pendingBytes.Acquire(context.Background(), end-start) // It fails only with its context.
	go func() {
		defer c.pendingBytes.Release(end - start)
		defer chunks.Release()
		c.storeChunks(id, chunkIndex, missing)
	}()
	return nil
}

func (c *diskCache) storeChunks(id chunkcache.ContentID, chunkIndex int64, data []byte) {
	c.storeMutex.Lock()
	defer c.storeMutex.Unlock()
	for chunk := range slices.Chunk(data, chunkcache.ChunkBytes) {
		err := c.chunks.StoreChunk(id, chunkIndex, chunk)
		if err != nil {
			c.warnings.Do(func() { c.logger.Warn("cannot write to the cache", "error", err) })
			return
		}
		chunkIndex++
	}
}
