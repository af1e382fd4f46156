package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func (f *fixture) overwriteSmallKey(fill byte) {
	f.withUserAgent("writer").put("/runs/key", append(make([]byte, 999), fill))
}

func TestReadSessionSurvivesCrashRightAfterOpen(t *testing.T) {
	for _, opening := range []string{"HEAD /runs/key", "GET /runs?list-type=2"} {
		for isolatedIndex := range 3 {
			t.Run(fmt.Sprint(opening, isolatedIndex), func(t *testing.T) {
				runWithGateways(t, func(f *fixture) {
					reader := f.withUserAgent(cppSDKAgent)
					f.overwriteSmallKey(1)
					f.send("HEAD /runs/key", nil).requireOK()
					time.Sleep(10 * time.Second)
					leader := f.getLeader("key")
					// The follower that misses the session may be the next leader.
					isolated := f.cluster.ListNodes(config.RoleMetadata)[isolatedIndex]
					if isolated != leader {
						f.cluster.Network.Block(leader.Config.Name, isolated.Config.Name)
					}
					reader.send(opening, nil).requireOK()
					leader.PowerOff()
					f.overwriteSmallKey(2)
					reader.requireRefusal(laterRange)
					f.withUserAgent("new").requireContinuation(make([]byte, 200))
				})
			})
		}
	}
}

func TestFirstRangeAfterListingOpensKeyAtNextLeader(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := f.overwriteKey()
		f.sendListing()
		require.NoError(f, f.getLeader("key").Shutdown())
		f.requireContinuation(content)
		f.overwriteKey()
		f.requireRefusal(laterRange)
	})
}

func TestRangeIsRefusedIfSessionMayBeLost(t *testing.T) {
	faults := map[string]func(*fixture){
		"eviction": func(f *fixture) {
			for index := range 20_000 {
				f.withUserAgent(fmt.Sprint(index)).send("HEAD /runs/key", nil)
			}
		},
		"restart of all servers": func(f *fixture) {
			for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
				node.Kill()
			}
			for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
				require.NoError(f, node.Start())
			}
			f.cluster.WaitUntilReady()
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				f.overwriteSmallKey(1)
				f.send("HEAD /runs/key", nil).requireOK()
				time.Sleep(2 * time.Second)
				injectFault(f)
				f.withUserAgent("new").requireContinuation(make([]byte, 200))
				f.overwriteSmallKey(2)
				f.requireRefusal(laterRange)
				f.send("HEAD /runs/key", nil).requireOK()
				f.requireContinuation(make([]byte, 200))
			})
		})
	}
}

func TestRollingRestartRefusesNoUnknownReader(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.requireContinuation(f.overwriteKey())
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			time.Sleep(time.Second)
			require.NoError(f, node.Shutdown())
			require.NoError(f, node.Start())
			f.cluster.WaitUntilReady()
		}
		f.requireContinuation(f.overwriteKey())
	})
}
