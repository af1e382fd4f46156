package erasure

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
)

func ignoreBlock(int, int, []byte) {}

func drawData(t *rapid.T) []byte {
	size := rapid.OneOf(
		rapid.IntRange(1, 100), rapid.IntRange(1, 1<<20), rapid.SampledFrom([]int{1 << 16, 1<<17 + 1, 1<<19 - 1}),
	).Draw(t, "size")
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")}).Read(data)
	return data
}

func TestAnyKFragmentsReconstructTheOthers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := drawData(t)
		dataCount := rapid.IntRange(1, 20).Draw(t, "k")
		parityCount := rapid.IntRange(1, 5).Draw(t, "m")
		fragments, scratch := Encode(data, dataCount, parityCount, ignoreBlock)
		defer scratch.Release()
		joined := slices.Concat(fragments[:dataCount]...)
		require.True(t, bytes.Equal(data, joined[:len(data)]), "the code is not systematic")
		require.Equal(t, make([]byte, len(joined)-len(data)), joined[len(data):], "padding")

		lostIndexes := rapid.SliceOfNDistinct(
			rapid.IntRange(0, len(fragments)-1), 1, parityCount, rapid.ID,
		).Draw(t, "lost")
		requiredIndexes := lostIndexes[:rapid.IntRange(1, len(lostIndexes)).Draw(t, "required")]
		survivors := make([]*buffer.Buffer, len(fragments))
		for index, fragment := range fragments {
			if !slices.Contains(lostIndexes, index) {
				survivors[index] = buffer.Wrap(fragment)
			}
		}
		require.NoError(t, Reconstruct(survivors, dataCount, requiredIndexes))
		for _, index := range requiredIndexes {
			require.True(t, bytes.Equal(fragments[index], survivors[index].Bytes), "fragment %d", index)
			survivors[index].Release()
		}
	})
}

// Stored parity must stay decodable after an upgrade of the coding library.
func TestParityMatrixIsStable(t *testing.T) {
	fragments, _ := Encode([]byte{1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1}, 4, 2, ignoreBlock)
	require.Equal(t, [][]byte{{27, 28, 18, 20}, {28, 27, 20, 18}}, fragments[4:])
}

// The header of a rewritten stripe reaches its parity fragments only through this property of the matrix.
func TestParityOfEqualDataFragmentsEqualsThem(t *testing.T) {
	const header = "\x00\x01\x80\xff"
	for dataCount := 1; dataCount < protocol.MaxStripeFragments; dataCount++ {
		for parityCount := 1; dataCount+parityCount <= protocol.MaxStripeFragments; parityCount++ {
			fragments, _ := Encode(bytes.Repeat([]byte(header), dataCount), dataCount, parityCount, ignoreBlock)
			for _, fragment := range fragments {
				require.Equal(t, header, string(fragment), "coding is %d+%d", dataCount, parityCount)
			}
		}
	}
}

func TestReconstructRefusesFewerThanKFragments(t *testing.T) {
	require.Error(t, Reconstruct([]*buffer.Buffer{buffer.Wrap([]byte{1}), nil, nil}, 2, []int{1}))
}

func TestExtentsCoverARangeWithOnlyItsBlocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := drawData(t)
		stripe := &protocol.Stripe{Size: uint32(len(data)), DataFragmentCount: rapid.Uint32Range(1, 10).Draw(t, "k")}
		fragments, scratch := Encode(data, int(stripe.DataFragmentCount), 1, ignoreBlock)
		defer scratch.Release()
		start := rapid.IntRange(0, len(data)-1).Draw(t, "start")
		end := len(data) - rapid.IntRange(0, len(data)-start-1).Draw(t, "tail")
		maxBytes := rapid.IntRange(checksum.BlockSize, 2<<20).Draw(t, "maxBytes")
		for offset := start; offset < end; {
			extent := PlanExtent(stripe, offset, end, maxBytes)
			var blocks []byte
			lastBlockSize := 0
			for _, fragment := range fragments[extent.FirstFragment:][:extent.FragmentCount] {
				for block := range slices.Chunk(
					fragment[extent.FirstBlock*checksum.BlockSize:min(
						len(fragment), (extent.FirstBlock+extent.BlockCount)*checksum.BlockSize,
					)], checksum.BlockSize,
				) {
					blocks = append(blocks, block...)
					lastBlockSize = len(block)
				}
			}
			require.Positive(t, extent.Length)
			require.LessOrEqual(t, offset+extent.Length, end)
			require.LessOrEqual(t, len(blocks), maxBytes)
			require.Less(t, extent.Skip, checksum.BlockSize, "the first block is not needed")
			require.Less(t, len(blocks)-extent.Skip-extent.Length, lastBlockSize, "the last block is not needed")
			require.True(
				t, bytes.Equal(data[offset:][:extent.Length], blocks[extent.Skip:][:extent.Length]), "extent %+v",
				extent,
			)
			offset += extent.Length
		}
	})
}

func TestSmallStripeIsOneExtent(t *testing.T) {
	extent := PlanExtent(&protocol.Stripe{Size: 64 << 10, DataFragmentCount: 2}, 0, 64<<10, 1<<20)
	require.Equal(t, Extent{FragmentCount: 2, BlockCount: 1, Length: 64 << 10}, extent)
}

func TestChooseDataFragmentCount(t *testing.T) {
	settings := &protocol.Settings{DataFragmentCount: 8, MinFragmentBytes: 32 << 10}
	for size, expected := range map[int]int{1: 1, 64<<10 - 1: 1, 64 << 10: 2, 200 << 10: 6, 32 << 20: 8} {
		require.Equal(t, expected, ChooseDataFragmentCount(size, settings), "size %d", size)
	}
	rapid.Check(t, func(t *rapid.T) {
		settings := &protocol.Settings{
			DataFragmentCount: rapid.Uint32Range(2, 31).Draw(t, "k"),
			MinFragmentBytes:  rapid.Uint32Range(1, protocol.MaxFragmentBytes/2).Draw(t, "minFragmentBytes"),
		}
		size := rapid.IntRange(64<<10, int(settings.DataFragmentCount)*protocol.MaxFragmentBytes).Draw(t, "size")
		stripe := &protocol.Stripe{
			Size: uint32(size), DataFragmentCount: uint32(ChooseDataFragmentCount(size, settings)),
		}
		require.GreaterOrEqual(t, stripe.DataFragmentCount, uint32(2))
		require.LessOrEqual(t, stripe.FragmentSize(), protocol.MaxFragmentBytes)
	})
}
