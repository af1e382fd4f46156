package s3

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/simnet"
)

func TestListenerClosesConnectionsPastLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		inner, err := network.Host("gateway").Listen("gateway:80")
		require.NoError(t, err)
		listener := &limitedListener{Listener: inner, slots: make(chan struct{}, 2)}
		defer listener.Close()
		accepted := make(chan net.Conn, 4)
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				accepted <- connection
			}
		}()
		dial := func() net.Conn {
			connection, err := network.Host("user").Dial(t.Context(), "gateway:80")
			require.NoError(t, err)
			synctest.Wait()
			return connection
		}

		dial()
		dial()
		_, err = dial().Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.Len(t, accepted, 2)

		// Closing twice frees one slot.
		first := <-accepted
		first.Close()
		first.Close()
		dial()
		dial()
		require.Len(t, accepted, 2)
	})
}
