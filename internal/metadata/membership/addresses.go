package membership

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const addressDiscoveryInterval = time.Second

// discoverAddresses asks which store runs at each configured metadata address that the map lacks. After a majority
// of the control group has changed address, it could otherwise elect no leader to record the changes.
func (m *Member) discoverAddresses(ctx context.Context) {
	addresses := map[uint64]string{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, seed := range m.options.Router.ListUnrecordedSeeds() {
		calls.Go(func() {
			var peer protocol.GetGenesisResponse
			err := m.callPeer(ctx, seed, protocol.Method_GET_GENESIS, &protocol.GetGenesisRequest{}, &peer)
			hasAnswered := err == nil
			if hasAnswered {
				mutex.Lock()
				defer mutex.Unlock()
				addresses[peer.Node.GetStoreId()] = peer.Node.GetAddress()
			}
		})
	}
	calls.Wait()
	m.options.Router.SetUnrecordedAddresses(addresses)
}

func (m *Member) runAddressDiscovery(ctx context.Context) {
	for async.Sleep(ctx, addressDiscoveryInterval) == nil {
		if m.options.Router.View() != nil {
			m.discoverAddresses(ctx)
		}
	}
}

// startAddressDiscovery runs discoverAddresses periodically, until ctx ends or stop is called.
func (m *Member) startAddressDiscovery(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var discovery sync.WaitGroup
	discovery.Go(func() { m.runAddressDiscovery(ctx) })
	return func() {
		cancel()
		discovery.Wait()
	}
}

// refuseRegistration serves REGISTER_NODE until the control service starts. It records the address of a storage
// server, which may have moved and be needed as a witness.
func (m *Member) refuseRegistration(
	_ context.Context, _ *rpc.Call, request *protocol.RegisterNodeRequest,
) (rpc.Message, error) {
	m.options.Agent.GetWitnessClient().RecordRegistration(request.Node)
	return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "this metadata server has not joined the cluster yet")
}
