package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const metadataRoundTrip = 20 * time.Millisecond

// delayMetadataLinks gives the links between the metadata servers metadataRoundTrip, and leaves all others fast.
func (f *fixture) delayMetadataLinks() {
	nodes := f.cluster.ListNodes(config.RoleMetadata)
	for _, source := range nodes {
		for _, destination := range nodes {
			f.cluster.Network.SetDelay(source.Config.Name, destination.Config.Name, metadataRoundTrip/2)
		}
	}
}

// createSmallKey stores the first version of runs/key, and opens the connections that a read of it needs.
func (f *fixture) createSmallKey() {
	f.overwriteSmallKey(1)
	f.withUserAgent("other").send("HEAD /runs/key", nil).requireOK()
	time.Sleep(10 * time.Second)
}

func TestFirstOpenTakesOneRoundTripAmongMetadataServers(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.createSmallKey()
		f.delayMetadataLinks()
		for _, userAgent := range []string{htslibAgent, awsCopyAgent, mcAgent} {
			startTime := time.Now()
			f.withUserAgent(userAgent).send("GET /runs/key", nil).requireOK()
			require.EqualValues(t, 1, time.Since(startTime)/metadataRoundTrip, userAgent)
		}
	})
}

func TestFirstOpenSurvivesCrashRightAfterReply(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.createSmallKey()
		f.delayMetadataLinks()
		leader := f.getLeader("key")
		// The reader's copy waits for the message that is in flight, and its round does not.
		var earlierReads sync.WaitGroup
		earlierReads.Go(func() { f.withUserAgent("earlier").send("HEAD /runs/key", nil) })
		time.Sleep(metadataRoundTrip / 4)
		f.send("GET /runs/key", nil).requireOK()
		leader.PowerOff()
		earlierReads.Wait()
		f.overwriteSmallKey(2)
		f.requireRefusal(laterRange)
		f.withUserAgent("new").requireContinuation(make([]byte, 200))
	})
}

func TestDeposedLeaderAnswersNoFirstOpen(t *testing.T) {
	for _, userAgent := range []string{htslibAgent, awsCopyAgent} {
		t.Run(userAgent, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				f.createSmallKey()
				leader := f.getLeader("key")
				otherHosts := []string{f.cluster.ListNodes(config.RoleGateway)[1].Config.Name}
				for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
					if node != leader {
						otherHosts = append(otherHosts, node.Config.Name)
					}
				}
				// The commit completes after the election, and before the old leader steps down.
				firstGateway := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
				f.cluster.Network.Partition([]string{leader.Config.Name, firstGateway}, otherHosts)
				f.viaGateway(1).overwriteSmallKey(2)
				time.AfterFunc(10*time.Millisecond, f.cluster.Network.Heal)
				reader := f.withUserAgent(userAgent)
				content := append(make([]byte, 999), 2)
				require.Equal(t, content, reader.send("GET /runs/key", nil).requireOK().body)
				reader.requireContinuation(content)
			})
		})
	}
}

func TestWholeGetThatIsNoFirstOpenReadsItsRowAgain(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(awsCopyAgent)
		reader.send("GET /runs/key", nil).requireError(http.StatusNotFound, "NoSuchKey")
		for fill := range byte(3) {
			f.overwriteSmallKey(fill)
			newReader := f.withUserAgent(fmt.Sprint(awsCopyAgent, " exec-env/", fill))
			require.Equal(t, fill, newReader.send("GET /runs/key", nil).requireOK().body[999])
		}
	})
}

// Before Revision4, the row of a key that is written again does not show its deleted version.
func TestRepeatedGetOfRecreatedKeyIsRefusedDuringAnUpgrade(t *testing.T) {
	// The follower that misses the session becomes the next leader in about half of the runs.
	const runCount = 10
	for runIndex := range runCount {
		t.Run(fmt.Sprint(runIndex), func(t *testing.T) {
			runWithOptions(t, "http", simcluster.UseMinRevision, func(f *fixture) {
				f.overwriteKey()
				f.send("HEAD /runs/key", nil).requireOK()
				time.Sleep(10 * time.Second)
				leader := f.getLeader("key")
				followers := slices.DeleteFunc(f.cluster.ListNodes(config.RoleMetadata),
					func(node *simcluster.Node) bool { return node == leader })
				f.cluster.Network.Block(leader.Config.Name, followers[runIndex%len(followers)].Config.Name)
				reader := f.withUserAgent(awsCopyAgent)
				reader.send("HEAD /runs/key", nil).requireOK()
				leader.PowerOff()
				f.recreateSmallKey(1)
				reader.requireRefusal()
			})
		})
	}
}
