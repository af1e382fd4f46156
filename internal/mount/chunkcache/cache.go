// Package chunkcache keeps chunks of objects in one local file of bounded size, which processes share without locks.
//
// The file is a set-associative cache: a table of records, followed by one slot for each record. A record holds a
// checksum of the chunk's identity and bytes, and each load verifies it. So a race, a crash or damage causes a miss.
package chunkcache

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// ChunkBytes is the size of a slot, and of each chunk except an object's last.
	ChunkBytes = 64 << 10
	// MinSizeBytes is the smallest size of a cache.
	MinSizeBytes = 1 << 20

	fileName = "chunks-v1"
	// A record is the chunk's tag, its checksum and the time of its last use in Unix nanoseconds, all little-endian.
	recordBytes    = 32
	checksumOffset = 8
	timeOffset     = 24
	slotsPerSet    = 8
	setBytes       = slotsPerSet * recordBytes
	pageBytes      = 4096
	// useTimeResolution spares most hits a write.
	useTimeResolution = 10 * time.Second
)

// Cache is safe for concurrent use.
type Cache struct {
	file     *os.File
	setCount int64
	// slotsOffset is the size of the table, rounded up to a page.
	slotsOffset int64
}

// ContentID identifies the bytes of one object. Different contents must have different IDs.
type ContentID [16]byte

// Open creates the directory if necessary. The file has at most sizeBytes, and only its owner may access it.
func Open(directory string, sizeBytes int64) (*Cache, error) {
	if sizeBytes < MinSizeBytes {
		return nil, fmt.Errorf("the cache size is %d bytes, expected at least %d", sizeBytes, MinSizeBytes)
	}
	err := os.MkdirAll(directory, 0o700)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, fileName), os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	// The reserve covers the padding of the table, and the file system's own blocks.
	setCount := (sizeBytes - sizeBytes/256 - ChunkBytes) / (setBytes + slotsPerSet*ChunkBytes)
	slotsOffset := (setCount*setBytes + pageBytes - 1) / pageBytes * pageBytes
	c := &Cache{file: file, setCount: setCount, slotsOffset: slotsOffset}
	err = c.prepareFile()
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cache) prepareFile() error {
	info, err := c.file.Stat()
	if err != nil {
		return err
	}
	ownerID := int(info.Sys().(*syscall.Stat_t).Uid)
	// Another user could read the chunks, or forge them.
	if !info.Mode().IsRegular() || (ownerID != os.Geteuid()) || (info.Mode().Perm()&0o077 != 0) {
		return fmt.Errorf("%q has mode %s and owner %d, expected a regular file that only user %d can access",
			c.file.Name(), info.Mode(), ownerID, os.Geteuid())
	}
	fileBytes := c.slotsOffset + c.setCount*slotsPerSet*ChunkBytes
	if info.Size() == fileBytes {
		return nil
	}
	// Another size has another layout.
	err = c.file.Truncate(0)
	if err != nil {
		return err
	}
	return c.file.Truncate(fileBytes)
}

// Close closes the file. Later loads miss, and later stores fail.
func (c *Cache) Close() error { return c.file.Close() }

// chunkLocation is a set, and the values that identify a chunk in it.
type chunkLocation struct {
	setIndex  int64
	tag, seed uint64
}

// locateChunk maps consecutive chunks to consecutive sets, so that an object fills all of them evenly.
func (c *Cache) locateChunk(id ContentID, chunkIndex int64) chunkLocation {
	hash := xxh3.Hash128Seed(id[:], uint64(chunkIndex))
	firstSet := int64(binary.LittleEndian.Uint64(id[:]) % uint64(c.setCount))
	return chunkLocation{setIndex: (firstSet + chunkIndex) % c.setCount, tag: hash.Hi, seed: hash.Lo}
}

func (c *Cache) getRecordOffset(location chunkLocation, slotIndex int) int64 {
	return location.setIndex*setBytes + int64(slotIndex*recordBytes)
}

// getSlotOffset puts the same slots of consecutive sets next to each other, so that most I/O is sequential.
func (c *Cache) getSlotOffset(location chunkLocation, slotIndex int) int64 {
	return c.slotsOffset + (int64(slotIndex)*c.setCount+location.setIndex)*ChunkBytes
}

// findSlot returns the slot with the chunk's tag, or else the least recently used one.
func (c *Cache) findSlot(location chunkLocation) (slotIndex int, record [recordBytes]byte) {
	var set [setBytes]byte
	// The part that is missing after a truncation reads as unused records.
	_, _ = c.file.ReadAt(set[:], c.getRecordOffset(location, 0))
	now := uint64(time.Now().UnixNano())
	oldestTime := uint64(math.MaxUint64)
	for index := range slotsPerSet {
		candidate := [recordBytes]byte(set[index*recordBytes:])
		if binary.LittleEndian.Uint64(candidate[:]) == location.tag {
			return index, candidate
		}
		useTime := binary.LittleEndian.Uint64(candidate[timeOffset:])
		if useTime > now+uint64(time.Hour) {
			// Damage or a clock jump must not make a record permanent.
			useTime = 0
		}
		if useTime < oldestTime {
			oldestTime = useTime
			slotIndex = index
		}
	}
	return slotIndex, record
}

// LoadChunk reports whether it has filled destination, which has the size of the chunk, with verified bytes.
func (c *Cache) LoadChunk(id ContentID, chunkIndex int64, destination []byte) bool {
	location := c.locateChunk(id, chunkIndex)
	slotIndex, record := c.findSlot(location)
	if binary.LittleEndian.Uint64(record[:]) != location.tag {
		return false
	}
	_, err := c.file.ReadAt(destination, c.getSlotOffset(location, slotIndex))
	if (err != nil) || (xxh3.Hash128Seed(destination, location.seed).Bytes() != [16]byte(record[checksumOffset:])) {
		return false
	}
	now := time.Now().UnixNano()
	if now-int64(binary.LittleEndian.Uint64(record[timeOffset:])) > int64(useTimeResolution) {
		encodedTime := binary.LittleEndian.AppendUint64(nil, uint64(now))
		// A failure only makes an eviction more likely.
		_, _ = c.file.WriteAt(encodedTime, c.getRecordOffset(location, slotIndex)+timeOffset)
	}
	return true
}

// StoreChunk evicts the least recently used chunk of a set. data has at most ChunkBytes.
func (c *Cache) StoreChunk(id ContentID, chunkIndex int64, data []byte) error {
	location := c.locateChunk(id, chunkIndex)
	slotIndex, _ := c.findSlot(location)
	checksum := xxh3.Hash128Seed(data, location.seed).Bytes()
	record := binary.LittleEndian.AppendUint64(make([]byte, 0, recordBytes), location.tag)
	record = binary.LittleEndian.AppendUint64(append(record, checksum[:]...), uint64(time.Now().UnixNano()))
	// The record comes first, so that a concurrent store chooses another slot.
	_, err := c.file.WriteAt(record, c.getRecordOffset(location, slotIndex))
	if err != nil {
		return err
	}
	_, err = c.file.WriteAt(data, c.getSlotOffset(location, slotIndex))
	return err
}
