package segment

import (
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

// BlockRange selects whole checksum blocks of a fragment. Count is clamped to the fragment's end.
type BlockRange struct {
	First, Count uint32
	// A positive ByteCount narrows the selection to that many bytes, from ByteOffset in block First.
	// No checksum covers such a range, so its read returns no table.
	ByteOffset, ByteCount uint32
}

var allBlocks = BlockRange{Count: protocol.MaxRewrittenFragmentBytes / checksum.BlockSize}

// locate returns the range's extent in the segment. size is not positive if the range is empty.
func (r BlockRange) locate(l location) (offset, size int64) {
	start := int64(r.First) * checksum.BlockSize
	size = min(int64(r.Count)*checksum.BlockSize, int64(l.size)-start)
	if r.ByteCount > 0 {
		start += int64(r.ByteOffset)
		size = min(size-int64(r.ByteOffset), int64(r.ByteCount))
	}
	return getOffset(l.dataPage) + start, size
}

func (r BlockRange) selectTable(found entry) []byte {
	if r.ByteCount > 0 {
		return nil
	}
	return found.table
}

// ReadCached is Read for callers that must not block. data is nil if the read
// needs the device or would fail; the caller then uses Read.
func (s *Store) ReadCached(id protocol.FragmentID, blocks BlockRange) (table []byte, data *buffer.Buffer) {
	removalCount := s.index.removalCount.Load()
	found, _ := s.index.getFromMemory(id)
	offset, size := blocks.locate(found.location)
	if size <= 0 || s.ctx.Err() != nil {
		return nil, nil
	}
	file := s.files.acquireIfOpen(found.segmentID)
	if file == nil {
		return nil, nil
	}
	defer file.release()
	data = buffer.Get(int(size))
	if file.ReadCachedAt(data.Bytes, offset) && removalCount == s.index.removalCount.Load() {
		return blocks.selectTable(found), data
	}
	data.Release()
	return nil, nil
}

// Read returns blocks of a fragment, unverified, and the checksum table of the
// whole fragment, which the caller must not modify. The caller releases data.
// A read that races a delete returns the data or NOT_FOUND.
func (s *Store) Read(id protocol.FragmentID, blocks BlockRange) (table []byte, data *buffer.Buffer, err error) {
	found, data, err := s.readBlocks(id, blocks, true)
	return blocks.selectTable(found), data, err
}

// CachedBlocks is a range of an open segment that is in the page cache.
type CachedBlocks struct {
	Descriptor     int
	Offset, Length int64
	// Release must be called once, when Descriptor is no longer used.
	Release func()
}

// Prefetch is Read without the copy. blocks is nil if the file system has no page
// cache or the read would fail; the caller then uses Read. The range turns to zeros if the
// fragment is deleted or moved meanwhile, so its receiver must verify it, against table or by its tags.
func (s *Store) Prefetch(id protocol.FragmentID, selected BlockRange) (table []byte, blocks *CachedBlocks) {
	removalCount := s.index.removalCount.Load()
	found, err := s.findFragment(id, true)
	offset, size := selected.locate(found.location)
	if err != nil || size <= 0 {
		return nil, nil
	}
	file, err := s.files.acquire(found.segmentID)
	if err != nil {
		return nil, nil
	}
	cached, hasCache := file.DataFile.(filesystem.CachedFile)
	if !hasCache || cached.Prefetch(offset, size) != nil || s.hasMoved(id, found, removalCount) {
		file.release()
		return nil, nil
	}
	return selected.selectTable(found), &CachedBlocks{
		Descriptor: cached.GetDescriptor(), Offset: offset, Length: size, Release: file.release,
	}
}

// hasMoved reports whether found, which was looked up at removalCount, may have been punched since.
// Locations are not reused, so a copy that is still current is intact.
func (s *Store) hasMoved(id protocol.FragmentID, found entry, removalCount uint64) bool {
	if removalCount == s.index.removalCount.Load() {
		return false
	}
	current, err := s.index.get(id)
	return err != nil || current.location != found.location
}

// readBlocks bypasses the entry cache and the page cache unless shouldCache is set.
func (s *Store) readBlocks(id protocol.FragmentID, blocks BlockRange, shouldCache bool) (entry, *buffer.Buffer, error) {
	for {
		removalCount := s.index.removalCount.Load()
		found, err := s.findFragment(id, shouldCache)
		if err != nil {
			return entry{}, nil, err
		}
		offset, size := blocks.locate(found.location)
		if size <= 0 {
			return entry{}, nil, protocol.Errorf(protocol.Code_INVALID_RANGE,
				"fragment %s has %d bytes, so %d blocks from block %d, with byte_offset %d, select nothing",
				id, found.size, blocks.Count, blocks.First, blocks.ByteOffset)
		}
		data, err := s.readExtent(found.segmentID, offset, size, shouldCache)
		if s.hasMoved(id, found, removalCount) {
			data.Release()
			continue
		}
		if err == nil {
			return found, data, nil
		}
		if isOutOfDescriptors(err) || filesystem.IsFileLost(err) {
			return entry{}, nil, s.classifyWriteError(err)
		}
		offlineErr := s.checkSegment(found.segmentID)
		if offlineErr != nil {
			return entry{}, nil, offlineErr
		}
		return found, nil, protocol.Errorf(protocol.Code_CORRUPT,
			"fragment %s on disk %s is unreadable: %v", id, s.options.Directory, err)
	}
}

func (s *Store) findFragment(id protocol.FragmentID, shouldCache bool) (entry, error) {
	if s.ctx.Err() != nil {
		return entry{}, s.newOfflineError()
	}
	isComplete := s.isRecovered.Load()
	found, err := s.index.load(id, shouldCache)
	switch {
	case (err != nil) || found.isPresent():
		return found, err
	case !isComplete:
		return found, s.newUnavailableError(errRebuilding)
	}
	return found, protocol.Errorf(protocol.Code_NOT_FOUND, "fragment %s is not on disk %s", id, s.options.Directory)
}

func (s *Store) readExtent(segmentID uint32, offset, size int64, shouldCache bool) (data *buffer.Buffer, err error) {
	data = buffer.Get(int(size))
	if shouldCache {
		err = s.files.use(segmentID, func(file filesystem.DataFile) error {
			_, err := file.ReadAt(data.Bytes, offset)
			return err
		})
	} else {
		err = s.options.FS.ReadUncachedAt(s.getFilePath(segmentsDirectory, segmentID), data.Bytes, offset)
	}
	if err != nil {
		data.Release()
		return nil, err
	}
	return data, nil
}

// GetChecksum returns a fragment's checksum from the index. It fails with
// NOT_FOUND, or with CORRUPT if the fragment failed its latest Verify.
func (s *Store) GetChecksum(id protocol.FragmentID) (uint64, error) {
	found, err := s.findFragment(id, false)
	if err != nil {
		return 0, err
	}
	if found.isCorrupt {
		return 0, protocol.Errorf(protocol.Code_CORRUPT, "fragment %s on disk %s is corrupt", id, s.options.Directory)
	}
	return checksum.HashTable(found.table), nil
}

// Verify reads a fragment from the device, checks it against its table, and records the result
// for GetChecksum. It returns the fragment's size, also with CORRUPT.
func (s *Store) Verify(id protocol.FragmentID) (size int, err error) {
	found, data, err := s.readVerified(id, false)
	data.Release()
	isCorrupt := err != nil
	if found.isPresent() && (found.isCorrupt != isCorrupt) && (s.checkWritable() == nil) {
		err := s.submit(task{action: func() error { return s.markCorrupt(id, found.location, isCorrupt) }})
		if err != nil {
			return 0, err
		}
	}
	return int(found.size), err
}

// VerifyWithoutRecording is Verify without any write.
func (s *Store) VerifyWithoutRecording(id protocol.FragmentID) error {
	_, data, err := s.readVerified(id, false)
	data.Release()
	return err
}

// readVerified returns a present entry with nil or with CORRUPT only.
func (s *Store) readVerified(id protocol.FragmentID, shouldCache bool) (entry, *buffer.Buffer, error) {
	found, data, err := s.readBlocks(id, allBlocks, shouldCache)
	if err != nil {
		return found, nil, err
	}
	err = checksum.VerifyBlocks(found.table, found.seed, 0, data.Bytes)
	if err != nil {
		data.Release()
		return found, nil, protocol.Errorf(
			protocol.Code_CORRUPT, "fragment %s on disk %s: %v", id, s.options.Directory, err,
		)
	}
	return found, data, nil
}

// markCorrupt runs on the maintainer.
func (s *Store) markCorrupt(id protocol.FragmentID, verified location, isCorrupt bool) error {
	current, err := s.index.get(id)
	if err == nil && current.location == verified {
		marked := current
		marked.isCorrupt = isCorrupt
		s.index.apply([]change{{id: id, previous: current, next: marked}}, 0)
		s.corruptIDs.addID(id)
	}
	return err
}
