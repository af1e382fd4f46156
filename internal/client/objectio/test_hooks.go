package objectio

import "golang.org/x/sync/semaphore"

// These functions are for the tests of the public package, which cannot use an export_test.go of this one.

// GetAvailableMemory returns the unreserved part of the memory budget.
func (c *Client) GetAvailableMemory() int64 { return c.memory.availableBytes.Load() }

// GetReadBytes returns the number of object bytes that the client has fetched.
func (c *Client) GetReadBytes() uint64 { return c.activity.readBytes.Load() }

// SetMaxLargeReaders replaces maxLargeReaders. No Reader may be open.
func (c *Client) SetMaxLargeReaders(count int) {
	c.memory.largeReaders = semaphore.NewWeighted(int64(count))
}

// CorruptChecksum makes Commit record a checksum that is not that of the content.
func CorruptChecksum(staged *StagedObject) { staged.checksum[0] ^= 1 }

// GetPlannedOffset returns the end of the bytes that reader has requested.
func GetPlannedOffset(reader *Reader) int64 { return reader.stream.extents.plannedOffset }
