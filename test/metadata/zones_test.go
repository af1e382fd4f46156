package metadata_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// getZone deals the servers of each role into zone-1, zone-2 and zone-0.
func getZone(name string) string {
	_, suffix, _ := strings.Cut(name, "-")
	number, _ := strconv.Atoi(suffix)
	return fmt.Sprint("zone-", number%3)
}

// useFifteenServers gives 4+2 stripes and three replicas many ways to be concentrated in one of three zones.
func useFifteenServers(options *simcluster.Options) {
	options.StorageCount = 15
	options.MetadataCount = 6
	options.Settings.ShardCount = 4
}

func useThreeZones(options *simcluster.Options) {
	useFifteenServers(options)
	options.ConfigureServer = func(server *config.Server) { server.Zone = getZone(server.Name) }
}

func (f *fixture) listZoneServers(zone string) []*simcluster.Node {
	servers := slices.Concat(f.listMetadataNodes(), f.ListNodes(config.RoleStorage))
	return slices.DeleteFunc(servers, func(node *simcluster.Node) bool { return getZone(node.Config.Name) != zone })
}

// countLeaderCopies returns how many fragments the metadata servers have copied to other zones before a commit.
func (f *fixture) countLeaderCopies() (fragmentCount int) {
	for _, node := range f.listMetadataNodes() {
		families, err := node.GetRunning().Metrics().Gather()
		require.NoError(f.t, err)
		for _, family := range families {
			for _, series := range family.Metric {
				isCounted := (family.GetName() == "cpstore_metadata_repair_fragments_total") &&
					(series.Label[0].GetValue() == "staged_spreading")
				if isCounted {
					fragmentCount += int(series.GetCounter().GetValue())
				}
			}
		}
	}
	return fragmentCount
}

// countClientFragments runs putKey, and returns how many fragments of key its client has itself written to zone-1.
func (f *fixture) countClientFragments(key string, putKey func()) int {
	previousCopyCount := f.countLeaderCopies()
	putKey()
	isInOtherZone := func(name string) bool { return getZone(name) != "zone-1" }
	zoneHolders := slices.DeleteFunc(f.listStripeNodes(key), isInOtherZone)
	return len(zoneHolders) - (f.countLeaderCopies() - previousCopyCount)
}

// requireEachZoneLossIsSurvived compares the status with what happens.
func (f *fixture) requireEachZoneLossIsSurvived() {
	for _, zone := range []string{"zone-0", "zone-1", "zone-2"} {
		require.Equal(f.t, "yes", f.waitForHealthyStatus().Survival.Zone.String())
		powerOffNodes(f.listZoneServers(zone))
		f.requireContents()
		f.startNodes(f.listZoneServers(zone)...)
	}
}

func (f *fixture) startZoneMaintenance(zone string) error {
	selector := admin.NodeSelector{Kind: "zone", Label: zone}
	_, err := admin.SetMaintenance(f.t.Context(), f.router, selector, time.Hour, false)
	return err
}

func TestStripesOfAZoneOutageAreSpreadAfterIt(t *testing.T) {
	for name, outage := range map[string]time.Duration{"short": time.Minute, "beyond repair_delay": 12 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, useThreeZones, func(t *testing.T, f *fixture) {
				f.putFullStripes("before-", 20)
				require.Equal(t, "yes", f.waitForHealthyStatus().Survival.Zone.String())
				powerOffNodes(f.listZoneServers("zone-1"))
				f.putFullStripes("during-", 20)
				f.requireContents()
				time.Sleep(outage)
				survival := f.readStatus().Survival
				require.False(t, survival.Zone.KeepsReads)
				require.GreaterOrEqual(t, survival.ConcentratedStripeCount, uint64(20))

				f.startNodes(f.listZoneServers("zone-1")...)
				f.requireEachZoneLossIsSurvived()
			})
		})
	}
}

// stageDuringZoneOutage returns a concentrated stripe, once the zone is back and the status reports zone survival.
func (f *fixture) stageDuringZoneOutage(key string) *client.StagedObject {
	f.waitForHealthyStatus()
	storageServers := f.listZoneServers("zone-1")[2:]
	powerOffNodes(storageServers)
	// With the outage in its map, the client puts three fragments in each other zone.
	time.Sleep(10 * time.Second)
	_, err := f.store.GetBucket(f.t.Context(), bucketName)
	require.NoError(f.t, err)
	content := testutil.GenerateBytes(fullStripeSize)
	staged, err := f.store.Stage(f.t.Context(), bucketName, key, bytes.NewReader(content), client.PutOptions{})
	require.NoError(f.t, err)
	f.startNodes(storageServers...)
	time.Sleep(10 * time.Second)
	require.Equal(f.t, "yes", f.waitForHealthyStatus().Survival.Zone.String())
	f.contents[key] = content
	return staged
}

func TestLateCommitKeepsZoneSurvival(t *testing.T) {
	runSimulation(t, useThreeZones, func(t *testing.T, f *fixture) {
		staged := f.stageDuringZoneOutage("key")
		committed, err := staged.Commit(t.Context(), client.CommitOptions{})
		require.NoError(t, err)
		powerOffNodes(f.listZoneServers("zone-0"))
		f.requireContents()

		// A retry names the original disks, and keeps its outcome although those no longer suffice.
		repeated, err := staged.Commit(t.Context(), client.CommitOptions{})
		require.NoError(t, err)
		require.Equal(t, committed.Version, repeated.Version)
		if testing.Short() {
			return // The collection of the unused copies takes several simulated minutes.
		}
		f.startNodes(f.listZoneServers("zone-0")...)
		time.Sleep(2 * f.refreshView().Settings().StageTimeout())
		f.requireReclaimed()
		f.requireEachZoneLossIsSurvived()
	})
}

func TestLateCommitIntoALostZoneIsRefused(t *testing.T) {
	for name, outage := range map[string]time.Duration{"undetected": 0, "in the map": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, useThreeZones, func(t *testing.T, f *fixture) {
				staged := f.stageDuringZoneOutage("key")
				powerOffNodes(f.listZoneServers("zone-0")[2:])
				time.Sleep(outage)
				_, err := staged.Commit(t.Context(), client.CommitOptions{})
				require.ErrorIs(t, err, client.ErrAttemptExpired)
			})
		})
	}
}

// Neither the client nor the other storage servers reach those of zone-1. They are not down, so only the marks show it.
func TestConcentratedStripesAreReportedAndRefuseZoneMaintenance(t *testing.T) {
	runSimulation(t, useThreeZones, func(t *testing.T, f *fixture) {
		f.waitForHealthyStatus()
		isolated := listHostNames(f.listZoneServers("zone-1")[2:]...)
		f.separateHosts(append(listHostNames(f.listZoneServers("zone-0")[2:]...), "client"), isolated)
		f.separateHosts(listHostNames(f.listZoneServers("zone-2")[2:]...), isolated)
		f.putFullStripes("key-", 10)
		status := f.readStatus()
		require.Equal(t, "no, since 10 stripes are not yet spread over the zones", status.Survival.Zone.String())
		require.Equal(t, admin.LevelDegraded, status.Verdict.Level)
		require.ErrorContains(t, f.startZoneMaintenance("zone-0"), "objects could become unreadable")

		f.Network.Heal()
		f.waitForHealthyStatus()
		require.NoError(t, f.startZoneMaintenance("zone-0"))
		powerOffNodes(f.listZoneServers("zone-0"))
		f.requireContents()
		require.Error(t, f.startZoneMaintenance("zone-1"))
	})
}

func TestBriefStallConcentratesNoStripe(t *testing.T) {
	runSimulation(t, useThreeZones, func(t *testing.T, f *fixture) {
		f.putFullStripes("warm-up-", 20)
		servers := f.listZoneServers("zone-1")[2:]
		for _, stalled := range [][]*simcluster.Node{servers[:1], servers} {
			for _, name := range listHostNames(stalled...) {
				f.Network.SetDelay("client", name, 200*time.Millisecond)
			}
			for index := range 10 {
				key := fmt.Sprint("key-", len(stalled), "-", index)
				f.putObject(key, 200_000)
				zoneCounts := map[string]int{}
				for _, name := range f.listStripeNodes(key) {
					zoneCounts[getZone(name)]++
				}
				require.Equal(t, map[string]int{"zone-0": 2, "zone-1": 2, "zone-2": 2}, zoneCounts)
			}
		}
		require.Zero(t, f.countLeaderCopies())
	})
}

func TestDistantZoneIsUsedAgainAfterAStall(t *testing.T) {
	runSimulation(t, useThreeZones, func(t *testing.T, f *fixture) {
		f.putFullStripes("warm-up-", 20)
		putWithDelay := func(delay time.Duration, putCount int) (lastFragmentCount int) {
			for _, name := range listHostNames(f.listZoneServers("zone-1")[2:]...) {
				f.Network.SetDelay(name, "client", delay)
			}
			for index := range putCount {
				key := fmt.Sprint("key-", delay, "-", index)
				lastFragmentCount = f.countClientFragments(key, func() { f.putObject(key, 200_000) })
				time.Sleep(100 * time.Millisecond)
			}
			return lastFragmentCount
		}
		require.Zero(t, putWithDelay(600*time.Millisecond, 2))
		require.Equal(t, 2, putWithDelay(100*time.Millisecond, 20))
	})
}

// The zone has too many servers for the client to learn the health of each. The timeout is in simulated time.
func TestLargeSilentZoneFailsNoPut(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useThreeZones(options)
		options.StorageCount = 300
		options.MetadataCount = 3
		options.Settings.MinFragmentSize = 4096
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		putPeriodically := func(putCount int) {
			var puts errgroup.Group
			for index := range putCount {
				puts.Go(func() error {
					content := bytes.NewReader(make([]byte, 20_000))
					ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
					defer cancel()
					_, err := f.store.Put(ctx, bucketName, fmt.Sprint("key-", index), content, client.PutOptions{})
					return err
				})
				time.Sleep(40 * time.Millisecond)
			}
			require.NoError(t, puts.Wait())
		}
		putPeriodically(300)
		f.separateHosts([]string{"client"}, listHostNames(f.listZoneServers("zone-1")[1:]...))
		putPeriodically(125)
	})
}

func TestAddedZonesSpreadExistingData(t *testing.T) {
	runSimulation(t, useFifteenServers, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 40)
		require.Nil(t, f.waitForHealthyStatus().Survival.Zone)
		for _, node := range slices.Concat(f.listMetadataNodes(), f.ListNodes(config.RoleStorage)) {
			survival := f.waitForHealthyStatus().Survival
			require.True(t, (survival.Zone == nil) || strings.Contains(survival.Zone.Obstacle, "have no zone"))
			require.NoError(t, node.Shutdown())
			node.Config.Zone = getZone(node.Config.Name)
			f.startNodes(node)
		}
		f.requireEachZoneLossIsSurvived()
	})
}

func TestCorrectedZoneSurvivesItsLoss(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useFifteenServers(options)
		options.ConfigureServer = func(server *config.Server) {
			server.Zone = getZone(strings.Replace(server.Name, "storage-15", "storage-1", 1))
		}
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.putFullStripes("key-", 40)
		f.waitForHealthyStatus()
		mislabeled := f.GetNode("storage-15")
		mislabeled.Kill()
		mislabeled.Config.Zone = "zone-0"
		f.startNodes(mislabeled)
		f.requireEachZoneLossIsSurvived()
	})
}

// If all witnesses left a zone that is down, each of the two others would be indispensable.
func TestZoneMayFailJustAsAnotherReturns(t *testing.T) {
	for _, failingZone := range []string{"zone-0", "zone-2"} {
		t.Run(failingZone, func(t *testing.T) {
			runSimulation(t, useThreeZones, func(_ *testing.T, f *fixture) {
				f.putFullStripes("key-", 5)
				f.waitForHealthyStatus()
				returning := f.listZoneServers("zone-1")[2:]
				powerOffNodes(returning)
				time.Sleep(time.Minute)
				powerOffNodes(f.listZoneServers(failingZone)[2:])
				f.startNodes(returning...)
				time.Sleep(time.Minute)
				f.requireContents()
			})
		})
	}
}

func TestChangesThatEndTheZoneRuleAreRefused(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useThreeZones(options)
		options.StorageCount = 8
		options.MetadataCount = 4
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		require.Equal(t, "reads only, since the other zones could take 5 of a stripe's 6 fragments",
			f.waitForHealthyStatus().Survival.Zone.String())
		require.ErrorContains(t, admin.DrainNode(t.Context(), f.router, "storage-3"), "would not survive")
		require.ErrorContains(t, admin.DrainNode(t.Context(), f.router, "metadata-2"), "their majority")
		require.NoError(t, errors.Join(
			admin.DrainNode(t.Context(), f.router, "storage-1"), admin.DrainNode(t.Context(), f.router, "metadata-1"),
		))
	})
}
