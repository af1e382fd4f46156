package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestObjectsOfEverySizeRoundTrip(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		content := testutil.GenerateBytes(stripeSize + 1)
		for _, size := range []int{
			0, 1, 4096, 4097, smallSize, 200_003, 1 << 20, 1<<20 + 1, stripeSize, stripeSize + 1,
		} {
			data := content[:size]
			for index, source := range []io.Reader{bytes.NewReader(data), newStream(data)} {
				key := fmt.Sprint(size, "/", index)
				var stagedBytes atomic.Int64
				info, err := f.store.Put(f.ctx, bucket, key, source, client.PutOptions{Progress: func(byteCount int64) {
					stagedBytes.Add(byteCount)
				}})
				require.NoError(t, err, key)
				require.EqualValues(t, size, stagedBytes.Load())
				require.EqualValues(t, size, info.Size)
				require.EqualValues(t, xxh3.Hash128(data).Bytes(), info.Checksum)
				stored, err := f.store.Stat(f.ctx, bucket, key)
				require.NoError(t, err)
				require.Equal(t, info, stored)
				f.requireContent(key, data)
			}
		}
		require.EqualValues(t, client.DefaultMemoryLimit, f.store.GetObjectClient().GetAvailableMemory())
	})
}

func TestReaderDeliversRanges(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{100, 150_001, stripeSize + 300_000} {
			data := testutil.GenerateBytes(size)
			f.putData("key", data)
			for selected, expected := range map[client.Range][]byte{
				{Offset: 10, Length: 5}:                  data[10:15],
				{Offset: int64(size - 1)}:                data[size-1:],
				{Offset: int64(size - 50), Length: 1e18}: data[size-50:],
				{Suffix: 7}:                              data[size-7:],
				{Suffix: 1e18}:                           data,
			} {
				reader := f.openObject("key", client.GetOptions{Range: &selected})
				actual, err := io.ReadAll(reader)
				require.NoError(t, err)
				requireBytes(t, expected, actual)
				require.NoError(t, reader.SetRange(client.Range{Length: 3}))
				requireRemainder(t, reader, data[:3])
				require.NoError(t, reader.Close())
			}
			for _, invalid := range []client.Range{
				{Offset: int64(size)}, {Offset: 1e18}, {Offset: -1}, {Length: -1}, {Offset: 1, Suffix: 1},
			} {
				_, err := f.store.Get(f.ctx, bucket, "key", client.GetOptions{Range: &invalid})
				require.ErrorIs(t, err, client.ErrInvalidRange)
				failure, _ := errors.AsType[*client.Error](err)
				require.EqualValues(t, size, failure.Size)
			}
			requireConcurrentReadAt(t, f.openObject("key", client.GetOptions{Range: &client.Range{Length: 1}}), data)
		}
	})
}

func requireConcurrentReadAt(t *testing.T, reader *client.Reader, data []byte) {
	defer reader.Close()
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			offset := rand.N(len(data))
			destination := make([]byte, 1+rand.N(min(len(data), 3<<20)))
			readCount, err := reader.ReadAt(destination, int64(offset))
			expected := data[offset:min(offset+len(destination), len(data))]
			if len(expected) < len(destination) {
				assert.Equal(t, io.EOF, err)
			} else {
				assert.NoError(t, err)
			}
			assert.True(
				t, bytes.Equal(expected, destination[:readCount]), "%d bytes at offset %d", len(destination), offset,
			)
		})
	}
	group.Wait()
}

func TestReaderFollowsTheContractsOfIO(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(4100)
		_, err := f.store.Put(
			f.ctx, bucket, "key", iotest.DataErrReader(iotest.HalfReader(newStream(data))),
			client.PutOptions{Size: 4100},
		)
		require.NoError(t, err)
		reader := f.openObject("key", client.GetOptions{})
		require.NoError(t, iotest.TestReader(reader, data))
		require.NoError(t, reader.Close())
		_, err = reader.Read(make([]byte, 1))
		require.ErrorIs(t, err, client.ErrClosed)
		_, err = reader.ReadAt(make([]byte, 1), 0)
		require.ErrorIs(t, err, client.ErrClosed)
	})
}

func TestFailedSourceMakesNothingVisible(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		content := testutil.GenerateBytes(stripeSize + 2<<20)
		for _, size := range []int{10, smallSize, len(content)} {
			data := content[:size]
			for _, sourceErr := range []error{io.ErrUnexpectedEOF, fmt.Errorf("connection lost: %w", io.EOF)} {
				for _, declaredSize := range []int{0, size} {
					_, err := f.store.Put(
						f.ctx, bucket, "key", io.MultiReader(newStream(data), iotest.ErrReader(sourceErr)),
						client.PutOptions{Size: int64(declaredSize)},
					)
					require.ErrorIs(t, err, sourceErr)
				}
			}
			for _, declaredSize := range []int{size - 1, size + 1} {
				_, err := f.store.Put(
					f.ctx, bucket, "key", newStream(data), client.PutOptions{Size: int64(declaredSize)},
				)
				require.ErrorIs(t, err, client.ErrSourceSize)
			}
			ctx, cancel := context.WithCancel(f.ctx)
			_, err := f.store.Put(ctx, bucket, "key", newInterruptedStream(data, size-1, cancel), client.PutOptions{})
			require.ErrorIs(t, err, context.Canceled)
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
		f.requireAbsent("key")
		require.EqualValues(t, client.DefaultMemoryLimit, f.store.GetObjectClient().GetAvailableMemory())
	})
}

func TestBadInputIsRefused(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		putEmpty := func(bucket, key string, options client.PutOptions) error {
			_, err := f.store.Put(f.ctx, bucket, key, strings.NewReader(""), options)
			return err
		}
		for _, key := range []string{"", "\xff", strings.Repeat("k", client.MaxKeyBytes+1)} {
			require.ErrorIs(t, putEmpty(bucket, key, client.PutOptions{}), client.ErrInvalidArgument)
			_, err := f.store.Get(f.ctx, bucket, key, client.GetOptions{})
			require.ErrorIs(t, err, client.ErrInvalidArgument)
		}
		for _, options := range []client.PutOptions{
			{Size: client.MaxObjectBytes + 1},
			{Identity: client.Identity{WriteID: client.WriteID{6: 0x40}}},
			{Identity: client.Identity{WriteID: client.NewWriteID(), IdempotencyKey: "both"}},
			{UserMetadata: map[string]string{"name": strings.Repeat("v", 20_000)}},
			{ETag: strings.Repeat("e", 200)},
		} {
			require.ErrorIs(t, putEmpty(bucket, "key", options), client.ErrInvalidArgument)
		}
		err := putEmpty("absent", "key", client.PutOptions{})
		require.ErrorIs(t, err, client.ErrBucketNotFound)
		require.ErrorContains(t, err, `"absent/key"`)
		require.ErrorIs(t, f.store.CreateBucket(f.ctx, "Upper Case", client.BucketOptions{}), client.ErrInvalidArgument)
		_, err = client.ParseWriteID("6ba7b810-9dad-41d1-80b4-00c04fd430c8")
		require.ErrorContains(t, err, "expected a UUIDv7")
		_, err = client.New(client.Config{})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		f.requireAbsent("key")

		wrongConfig := f.NewClientConfig("other")
		wrongConfig.SecretKey = "wrong"
		unauthenticated, err := client.New(wrongConfig)
		require.NoError(t, err)
		_, err = unauthenticated.Stat(f.ctx, bucket, "key")
		require.ErrorIs(t, err, client.ErrUnauthenticated)
		require.NoError(t, unauthenticated.Close())
		_, err = unauthenticated.Stat(f.ctx, bucket, "key")
		require.ErrorIs(t, err, client.ErrClosed)
	})
}

// The metadata servers still reach the witnesses, so lookups succeed although the client lacks most storage servers.
func TestClientThatReachesFewStorageServersWritesAndReadsNothing(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(stripeSize + smallSize)
		f.putData("before", data)
		for _, node := range f.listStorageNodes()[:6] {
			f.Network.Partition([]string{"client"}, []string{node.Config.Name})
		}
		_, err := f.store.Put(f.ctx, bucket, "after", newStream(data[:smallSize]), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		f.requireAbsent("after")
		reader, err := f.store.Get(f.ctx, bucket, "before", client.GetOptions{})
		if err == nil {
			defer reader.Close()
			_, err = io.Copy(io.Discard, reader)
		}
		require.ErrorIs(t, err, client.ErrUnreadable)

		f.Network.Heal()
		f.requireContent("before", data)
	})
}

func TestObjectsSurviveTheLossOfMServers(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(stripeSize + smallSize)
		f.putData("before", data)
		nodes := f.listStorageNodes()
		// The second stripe is staged while two of its candidate servers have just failed.
		_, err := f.store.Put(f.ctx, bucket, "during", newInterruptedStream(data, stripeSize-1, func() {
			nodes[0].Kill()
			nodes[1].PowerOff()
		}), client.PutOptions{})
		require.NoError(t, err)
		f.requireContent("before", data)
		f.requireContent("during", data)

		// The remaining five servers are too few for a stripe, and are still a witness quorum.
		nodes[2].Kill()
		_, err = f.store.Put(f.ctx, bucket, "after", newStream(data), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		f.requireAbsent("after")
		for _, node := range nodes[:3] {
			require.NoError(t, node.Start())
		}
		f.WaitUntilReady()
		reader := f.openObject("during", client.GetOptions{})
		defer reader.Close()
		holders := f.killFragmentHolders("during")
		_, err = io.Copy(io.Discard, reader)
		require.ErrorIs(t, err, client.ErrUnreadable)

		for _, node := range holders {
			require.NoError(t, node.Start())
		}
		f.requireContent("during", data)
	})
}

func TestStalledTransfersStarveNoOther(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const memoryLimit = 8 << 20
		f.store = f.newClient("gateway", client.WithMemoryLimit(memoryLimit))
		data := testutil.GenerateBytes(5 << 20)
		f.putData("existing", data)
		resume := make(chan struct{})
		var group sync.WaitGroup
		var readers []*client.Reader
		for index := range 6 {
			group.Go(func() {
				_, err := f.store.Put(f.ctx, bucket, fmt.Sprint(index), newInterruptedStream(data, 3<<19, func() {
					<-resume
				}), client.PutOptions{})
				assert.NoError(t, err)
			})
			readers = append(readers, f.openObject("existing", client.GetOptions{}))
			_, err := io.CopyN(io.Discard, readers[index], 3<<19)
			require.NoError(t, err)
		}
		time.Sleep(time.Second)
		require.Less(t, f.store.GetObjectClient().GetAvailableMemory(), int64(memoryLimit/2))
		require.GreaterOrEqual(t, f.store.GetObjectClient().GetAvailableMemory(), int64(0))
		f.putData("other", data)
		f.requireContent("other", data)

		close(resume)
		group.Wait()
		f.requireContent("5", data)
		requireRemainder(t, readers[0], data[3<<19:])
		for _, reader := range readers {
			require.NoError(t, reader.Close())
		}
		require.EqualValues(t, memoryLimit, f.store.GetObjectClient().GetAvailableMemory())
	})
}

func TestCloseInterruptsARead(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(8 << 20)
		f.putData("key", data)
		f.Network.SetDefaultDelay(5 * time.Millisecond)
		for index := range 20 {
			reader := f.openObject("key", client.GetOptions{})
			time.AfterFunc(time.Duration(index)*time.Millisecond, func() { _ = reader.Close() })
			actual, err := io.ReadAll(reader)
			require.ErrorIs(t, err, client.ErrClosed)
			requireBytes(t, data[:len(actual)], actual)
		}
		time.Sleep(time.Second)
		require.EqualValues(t, client.DefaultMemoryLimit, f.store.GetObjectClient().GetAvailableMemory())
	})
}
