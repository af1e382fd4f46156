package client

// GetAvailableMemory returns the unreserved part of the memory budget.
func (c *Client) GetAvailableMemory() int64 { return c.memory.availableBytes.Load() }

// CorruptChecksum makes Commit record a checksum that is not that of the content.
func (s *StagedObject) CorruptChecksum() { s.checksum[0] ^= 1 }
