package client

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ClearTagsAsAtRevision2 removes the tags of the current version with the requests for servers of v0.3.0.
func (c *Client) ClearTagsAsAtRevision2(ctx context.Context, bucket, key string) error {
	return c.runWithKey(ctx, setTagsOperation, bucket, key, func(t target) error {
		_, err := c.setTagsAfterLookup(ctx, t, &protocol.SetTags{})
		return err
	})
}

// GetAvailableMemory returns the unreserved part of the memory budget.
func (c *Client) GetAvailableMemory() int64 { return c.memory.availableBytes.Load() }

// CorruptChecksum makes Commit record a checksum that is not that of the content.
func (s *StagedObject) CorruptChecksum() { s.checksum[0] ^= 1 }

// SetMaxLargeReaders replaces maxLargeReaders. No Reader may be open.
func (c *Client) SetMaxLargeReaders(count int) {
	c.memory.largeReaders = semaphore.NewWeighted(int64(count))
}

// GetPlannedOffset returns the end of the bytes that the Reader has requested.
func (r *Reader) GetPlannedOffset() int64 { return r.stream.plannedOffset }
