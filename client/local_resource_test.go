package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestExhaustedLocalResourceIsNamed(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := make([]byte, smallSize)
		f.putData("key", data)
		for dialErr, expectedCause := range map[error]string{
			syscall.EMFILE:        "ulimit -n",
			syscall.EADDRNOTAVAIL: "no free port",
			&net.DNSError{Err: "socket: " + syscall.EMFILE.Error()}: "ulimit -n",
		} {
			var isRecovered atomic.Bool
			config := f.NewClientConfig("client")
			dial := config.Dial
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				if strings.HasPrefix(address, "storage") && !isRecovered.Load() {
					return nil, &net.OpError{Op: "dial", Err: dialErr}
				}
				return dial(ctx, address)
			}
			store, err := client.New(config)
			require.NoError(t, err)
			t.Cleanup(func() { _ = store.Close() })
			reader, err := store.Get(f.ctx, bucket, "key", client.GetOptions{})
			require.NoError(t, err)
			_, getErr := reader.WriteTo(io.Discard)
			_, putErr := store.Put(f.ctx, bucket, "other", bytes.NewReader(data), client.PutOptions{})
			for _, err := range []error{getErr, putErr} {
				require.NotErrorIs(t, err, client.ErrUnreadable)
				require.ErrorIs(t, err, client.ErrUnavailable)
				require.ErrorContains(t, err, expectedCause)
				require.NotContains(t, err.Error(), "storage servers")
			}
			isRecovered.Store(true)
			require.NoError(t, reader.SetRange(client.Range{}))
			requireRemainder(t, reader, data)
		}
	})
}
