package digest_test

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func computeChecksum(algorithm *digest.Algorithm, data []byte) string {
	hash := algorithm.New()
	hash.Write(data)
	return digest.Encode(hash.Sum(nil))
}

func TestCRCCheckValues(t *testing.T) {
	for algorithm, expected := range map[*digest.Algorithm]string{
		digest.CRC32:     "\xcb\xf4\x39\x26",
		digest.CRC32C:    "\xe3\x06\x92\x83",
		digest.CRC64NVME: "\xae\x8b\x14\x86\x0a\x79\x98\x88",
	} {
		require.Equal(
			t, digest.Encode([]byte(expected)), computeChecksum(algorithm, []byte("123456789")), algorithm.Name,
		)
	}
}

func TestFullObjectChecksumEqualsChecksumOfConcatenation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		algorithm := rapid.SampledFrom([]*digest.Algorithm{
			digest.CRC32, digest.CRC32C, digest.CRC64NVME,
		}).Draw(t, "algorithm")
		contents := rapid.SliceOf(rapid.SliceOfN(rapid.Byte(), 0, 3000)).Draw(t, "contents")
		var parts []digest.Part
		for _, content := range contents {
			parts = append(parts, digest.Part{Checksum: computeChecksum(algorithm, content), Size: int64(len(content))})
		}
		combined, err := algorithm.ComputeFullObject(parts)
		require.NoError(t, err)
		require.Equal(t, computeChecksum(algorithm, slices.Concat(contents...)), combined)
	})
}

func TestCombinationRefusesMissingPartChecksum(t *testing.T) {
	_, err := digest.SHA256.ComputeComposite([]digest.Part{{Size: 1}})
	require.Error(t, err)
	_, err = digest.CRC32.ComputeFullObject([]digest.Part{{Size: 1}})
	require.Error(t, err)
}

func TestPipelineMatchesDirectHashing(t *testing.T) {
	slots := make(chan struct{}, 1)
	checkPipeline(t, slots)
	require.Empty(t, slots)
	slots <- struct{}{}
	checkPipeline(t, slots)
	require.Len(t, slots, 1)
}

func checkPipeline(t *testing.T, slots chan struct{}) {
	data := testutil.GenerateBytes(5 << 20)
	for _, size := range []int{0, 1, 256 << 10, 256<<10 + 1, len(data)} {
		for _, writeSize := range []int{1000, 256 << 10, len(data)} {
			pipeline := digest.Pipeline{Slots: slots}
			md5Hash := pipeline.Add(md5.New())
			sha256Hash := pipeline.Add(sha256.New())
			scratch := make([]byte, writeSize)
			for piece := range slices.Chunk(data[:size], writeSize) {
				pipeline.Write(scratch[:copy(scratch, piece)])
				clear(scratch)
			}
			pipeline.Close()
			pipeline.Close()
			require.Equal(t, md5.Sum(data[:size]), [md5.Size]byte(md5Hash.Sum(nil)))
			require.Equal(t, sha256.Sum256(data[:size]), [sha256.Size]byte(sha256Hash.Sum(nil)))
		}
	}
}

// BenchmarkPipeline hashes an 8 MiB part as the AWS CLI's plain HTTP uploads require.
func BenchmarkPipeline(b *testing.B) {
	data := make([]byte, 8<<20)
	for _, slotCount := range []int{0, 1} {
		b.Run(fmt.Sprintf("slots=%d", slotCount), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				pipeline := digest.Pipeline{Slots: make(chan struct{}, slotCount)}
				pipeline.Add(md5.New())
				pipeline.Add(digest.CRC64NVME.New())
				pipeline.Add(sha256.New())
				for piece := range slices.Chunk(data, 64<<10) {
					pipeline.Write(piece)
				}
				pipeline.Close()
			}
		})
	}
}
