package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestIdleSequencesAreChargedToTheMemoryBudget(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(16 << 20)
		f.putData("key", data)
		objects := f.store.GetObjectClient()
		for name, read := range map[string]func(*client.Reader){
			"scattered calls": func(reader *client.Reader) {
				for index := range 8 {
					assertReadAt(t, reader, data, 1000+index<<21, 900_000)
				}
			},
			"StartReadAhead": func(reader *client.Reader) { objectio.StartReadAhead(reader, 8<<20) },
		} {
			reader := f.openObject("key", client.GetOptions{})
			read(reader)
			require.Less(t, objects.GetAvailableMemory(), int64(client.DefaultMemoryLimit-4<<20), name)
			time.Sleep(2 * time.Minute)
			require.EqualValues(t, client.DefaultMemoryLimit, objects.GetAvailableMemory(), name)
			assertReadAt(t, reader, data, 0, 1<<20)
			require.NoError(t, reader.Close())
		}
	})
}

func TestSequencesWithoutMemoryFetchFewBytesTwice(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const sequenceBytes, callBytes = 4 << 20, 32 << 10
		data := testutil.GenerateBytes(8 * sequenceBytes)
		f.putData("key", data)
		f.store = f.newClient("small", client.WithMemoryLimit(1<<20))
		reader := f.openObject("key", client.GetOptions{})
		for offset := 0; offset < sequenceBytes; offset += callBytes {
			for start := 0; start < len(data); start += sequenceBytes {
				assertReadAt(t, reader, data, start+offset, callBytes)
			}
		}
		require.NoError(t, reader.Close())
		objects := f.store.GetObjectClient()
		require.Less(t, int(objects.GetReadBytes()), len(data)*5/4)
		require.EqualValues(t, 1<<20, objects.GetAvailableMemory())
	})
}
