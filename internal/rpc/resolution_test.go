package rpc

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowResolverNetwork waits for a silent DNS server before each connection, as a resolver does before it asks the next.
type slowResolverNetwork struct{ TCP }

func (n slowResolverNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	timeoutTime := time.Now().Add(failureCheckCount*pingInterval + time.Second)
	resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(time.Until(timeoutTime))
		return nil, errors.New("the DNS server is silent")
	}}
	_, _ = resolver.LookupIPAddr(ctx, "server.invalid.")
	return n.TCP.Dial(ctx, address)
}

// The resolver has global state, so this test cannot run in simulated time.
func TestSlowResolutionDoesNotFailTheConnection(t *testing.T) {
	t.Parallel()
	f := startLoopback(t, false)
	f.poolOptions.Network = slowResolverNetwork{}
	require.NoError(t, f.callEcho(f.newPool(t)))
}
