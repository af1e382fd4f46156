package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

func TestRetransmittedOpenReopensNoSession(t *testing.T) {
	for _, opening := range []string{"HEAD /runs/key", "GET /runs?list-type=2"} {
		// Index 3 isolates no follower, and keeps the leader.
		for isolatedIndex := range 4 {
			t.Run(fmt.Sprint(opening, isolatedIndex), func(t *testing.T) {
				runWithGateways(t, func(f *fixture) { f.checkRetransmittedOpen(opening, isolatedIndex) })
			})
		}
	}
}

func TestSupersededOpenIsNotContinuedInRestoredContent(t *testing.T) {
	for _, opening := range []string{"HEAD /runs/key", "GET /runs?list-type=2"} {
		for _, hasFailover := range []bool{false, true} {
			t.Run(fmt.Sprint(opening, hasFailover), func(t *testing.T) {
				runWithGateways(t, func(f *fixture) { f.checkSupersededOpen(opening, hasFailover) })
			})
		}
	}
}

func (f *fixture) checkSupersededOpen(opening string, hasFailover bool) {
	reader := f.withUserAgent(awsCopyAgent)
	superseded := reader.newRequest(opening, nil)
	reader.sign(superseded, sigv4.UnsignedPayload)
	time.Sleep(10 * time.Second)
	content := f.overwriteKey()
	reader.send(opening, nil).requireOK()

	f.overwriteKey()
	reader.roundTrip(superseded).requireOK()
	if hasFailover {
		f.getLeader("key").PowerOff()
	}
	reader.requireRefusal(laterRange)
	f.withUserAgent("writer").put("/runs/key", content)
	reader.requireRefusal(laterRange)

	reader.send(opening, nil).requireOK()
	reader.requireContinuation(content)
}

func (f *fixture) checkRetransmittedOpen(opening string, isolatedIndex int) {
	reader := f.withUserAgent(awsCopyAgent)
	f.overwriteKey()
	abandoned := reader.newRequest(opening, nil)
	reader.sign(abandoned, sigv4.UnsignedPayload)
	time.Sleep(10 * time.Second)

	leader := f.getLeader("key")
	servers := f.cluster.ListNodes(config.RoleMetadata)
	hasFailover := isolatedIndex < len(servers)
	if hasFailover && (servers[isolatedIndex] != leader) {
		f.cluster.Network.Block(leader.Config.Name, servers[isolatedIndex].Config.Name)
	}
	reader.send(opening, nil).requireOK()
	if hasFailover {
		leader.PowerOff()
	}
	f.overwriteKey()
	reader.roundTrip(abandoned).requireOK()
	reader.requireRefusal(laterRange)

	reader.send("HEAD /runs/key", nil).requireOK()
	reader.send("GET /runs/key", nil, laterRange).requireStatus(http.StatusPartialContent)
}
