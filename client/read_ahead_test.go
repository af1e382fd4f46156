package client_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// measureFetchedBytes returns the bytes that read fetches from the object "key", once its read-ahead has finished.
func (f *fixture) measureFetchedBytes(options client.GetOptions, read func(*client.Reader)) int {
	objects := f.store.GetObjectClient()
	initialBytes := objects.GetReadBytes()
	reader := f.openObject("key", options)
	read(reader)
	time.Sleep(time.Second)
	require.NoError(f.t, reader.Close())
	synctest.Wait()
	require.EqualValues(f.t, client.DefaultMemoryLimit, objects.GetAvailableMemory())
	return int(objects.GetReadBytes() - initialBytes)
}

func assertReadAt(t *testing.T, reader *client.Reader, data []byte, offset, length int) {
	actual := make([]byte, length)
	_, err := reader.ReadAt(actual, int64(offset))
	assert.NoError(t, err)
	assert.True(t, bytes.Equal(data[offset:][:length], actual), "%d bytes at offset %d differ", length, offset)
}

func TestReadAheadFollowsTheAccessPattern(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const chunkBytes, pageBytes = 64 << 10, 4 << 10
		data := testutil.GenerateBytes(12 << 20)
		f.putData("key", data)
		readPages := func(starts []int, byteCount int) func(*client.Reader) {
			return func(reader *client.Reader) {
				for offset := 0; offset < byteCount; offset += pageBytes {
					for _, start := range starts {
						assertReadAt(t, reader, data, start+offset, pageBytes)
					}
				}
			}
		}
		scattered := readPages([]int{9 << 20, 1 << 20, 5 << 20}, pageBytes)
		require.Equal(t, 3*chunkBytes, f.measureFetchedBytes(client.GetOptions{}, scattered))
		require.Equal(t, len(data), f.measureFetchedBytes(client.GetOptions{}, readPages([]int{0}, len(data))))

		const consumedBytes = 2 << 20
		fetchedBytes := f.measureFetchedBytes(client.GetOptions{}, readPages([]int{0, 6 << 20}, consumedBytes))
		require.Greater(t, fetchedBytes, 2*(consumedBytes+consumedBytes/4), "two interleaved sequences")
		require.LessOrEqual(t, fetchedBytes, 2*2*consumedBytes)

		// The first read is predicted by a long sequence, and the second by the first.
		readRegion := readPages([]int{0}, 400<<10)
		regionBytes := f.measureFetchedBytes(client.GetOptions{}, readRegion)
		predictedBytes := f.measureFetchedBytes(client.GetOptions{}, func(reader *client.Reader) {
			readRegion(reader)
			readPages([]int{9 << 20, 5 << 20}, pageBytes)(reader)
		})
		require.Equal(t, 512<<10+chunkBytes, predictedBytes-regionBytes)

		abandon := func(reader *client.Reader) {
			_, err := io.CopyN(io.Discard, reader, pageBytes)
			require.NoError(t, err)
		}
		openEnded := client.GetOptions{Range: &client.Range{Offset: 1 << 20}}
		require.LessOrEqual(t, f.measureFetchedBytes(openEnded, abandon), 2*chunkBytes)
		require.GreaterOrEqual(t, f.measureFetchedBytes(client.GetOptions{}, abandon), 1<<20)
	})
}

func TestConcurrentSequencesGetTheirBytes(t *testing.T) {
	configurations := map[string]func(*simcluster.Options){
		"layout 1": func(options *simcluster.Options) { options.Settings.ObjectLayout = 1 },
		"layout 2": func(*simcluster.Options) {},
	}
	for name, configure := range configurations {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
				// Neither the second stripe nor its fragments are aligned to chunks.
				data := testutil.GenerateBytes(stripeSize + 3<<20 + 12345)
				f.putData("key", data)
				f.store.GetObjectClient().SetMaxLargeReaders(3)
				f.measureFetchedBytes(client.GetOptions{}, func(reader *client.Reader) {
					var callers sync.WaitGroup
					for range 40 {
						callers.Go(func() { readRandomSequence(t, reader, data) })
					}
					requireRemainder(t, reader, data)
					callers.Wait()
				})
			})
		})
	}
}

// readRandomSequence makes concurrent calls with gaps and overlaps, near the end of data.
func readRandomSequence(t *testing.T, reader *client.Reader, data []byte) {
	var calls sync.WaitGroup
	offset := len(data) - 1 - rand.N(5<<20)
	for index := 0; (index < 12) && (offset < len(data)); index++ {
		start, length := offset, min(1+rand.N(300<<10), len(data)-offset)
		calls.Go(func() { assertReadAt(t, reader, data, start, length) })
		offset += length + rand.N(20<<10) - 10<<10
		if index%3 == 0 {
			calls.Wait()
		}
	}
	calls.Wait()
}

func TestFailedReadAheadIsRepeated(t *testing.T) {
	// Through a tunnel, the read-ahead would succeed.
	runInConfiguredCluster(t, simcluster.RefuseTunnels, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(8 << 20)
		f.putData("key", data)
		reader := f.openObject("key", client.GetOptions{})
		defer reader.Close()
		assertReadAt(t, reader, data, 0, 2<<20)
		assertReadAt(t, reader, data, 2<<20, 1)
		time.Sleep(time.Second)
		for _, node := range f.listStorageNodes() {
			f.Network.Block("client", node.Config.Name)
		}
		// These bytes have arrived, and their read starts a read-ahead that times out.
		const byteCount = 90
		assertReadAt(t, reader, data, 2<<20+1, 1<<20-1-byteCount)
		// An idle sequence would end, and discard its read-ahead.
		for offset := 3<<20 - byteCount; offset < 3<<20; offset++ {
			assertReadAt(t, reader, data, offset, 1)
			time.Sleep(3 * client.DefaultTimeout / byteCount)
		}
		f.Network.Heal()
		assertReadAt(t, reader, data, 3<<20, 5<<20)
	})
}
