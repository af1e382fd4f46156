// Package checksum binds fragment data to its position. Each 64 KiB block has a
// seeded XXH3 checksum; the block checksums form the fragment's table; and the
// stripe descriptor holds the checksum of the table.
package checksum

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Sizes of a block and of its table entry, in bytes.
const (
	BlockSize = 64 << 10
	EntrySize = 8
)

// CountBlocks returns the number of blocks in size bytes.
func CountBlocks(size int) int { return (size + BlockSize - 1) / BlockSize }

// ComputeSeed returns a fragment's seed. originalAttemptID is Stripe.AttemptId,
// which repair preserves, so a rebuilt fragment has the same checksums.
func ComputeSeed(originalAttemptID protocol.AttemptID, fragmentIndex int) uint64 {
	id := protocol.NewFragmentID(originalAttemptID, fragmentIndex)
	return xxh3.Hash(id[:])
}

// AppendTable appends the table of a fragment's data to table.
func AppendTable(table []byte, seed uint64, data []byte) []byte {
	for blockIndex := 0; len(data) > 0; blockIndex++ {
		length := min(len(data), BlockSize)
		table = binary.LittleEndian.AppendUint64(table, hashBlock(seed, blockIndex, data[:length]))
		data = data[length:]
	}
	return table
}

// SetEntry stores the checksum of one block in its fragment's table.
func SetEntry(table []byte, seed uint64, blockIndex int, block []byte) {
	binary.LittleEndian.PutUint64(table[blockIndex*EntrySize:], hashBlock(seed, blockIndex, block))
}

// HashTable returns the fragment checksum that the stripe descriptor holds. It is never 0.
func HashTable(table []byte) uint64 { return max(xxh3.Hash(table), 1) }

// VerifyBlocks checks data, which starts at firstBlock, against a fragment's table.
// The caller checks the length of data.
func VerifyBlocks(table []byte, seed uint64, firstBlock int, data []byte) error {
	if (firstBlock+CountBlocks(len(data)))*EntrySize > len(table) {
		return protocol.Errorf(
			protocol.Code_CORRUPT, "checksum table of %d bytes does not cover %d bytes at block %d", len(table),
			len(data), firstBlock,
		)
	}
	for blockIndex := firstBlock; len(data) > 0; blockIndex++ {
		length := min(len(data), BlockSize)
		if hashBlock(seed, blockIndex, data[:length]) != binary.LittleEndian.Uint64(table[blockIndex*EntrySize:]) {
			return protocol.Errorf(protocol.Code_CORRUPT, "checksum mismatch in block %d", blockIndex)
		}
		data = data[length:]
	}
	return nil
}

func hashBlock(seed uint64, blockIndex int, block []byte) uint64 {
	return xxh3.HashSeed(block, seed+uint64(blockIndex))
}
