package metadata_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// recoveryScenario is what happens between a backup and the confirmation of its restore.
type recoveryScenario struct {
	hasZones bool
	// These follow the backup, and their log entries are lost.
	recodes, deletesFiles, retiresServer bool
	// These coincide with the loss of the metadata servers.
	fillsDisks, destroysServer, drainsServer bool
	// lateServerCount servers start only after lateDelay, which may exceed repair_delay and write_id_retention.
	lateServerCount int
	lateDelay       time.Duration
}

func drawRecoveryScenario(random *rand.Rand) recoveryScenario {
	drawBool := func(percent int) bool { return random.IntN(100) < percent }
	return recoveryScenario{
		hasZones: drawBool(40), recodes: drawBool(60), deletesFiles: drawBool(60), retiresServer: drawBool(50),
		fillsDisks: drawBool(70), destroysServer: drawBool(50), drainsServer: drawBool(40),
		lateServerCount: random.IntN(3), lateDelay: []time.Duration{10 * time.Second, 2 * time.Minute}[random.IntN(2)],
	}
}

// The procedure ends without --force, and loses no object that the backup has and that nobody has deleted.
// RECOVERY_SEED_COUNT selects more scenarios.
func TestRandomRecoveryFinishesWithoutForce(t *testing.T) {
	seedCount, err := strconv.Atoi(os.Getenv("RECOVERY_SEED_COUNT"))
	if err != nil {
		seedCount = 12
	}
	if testing.Short() {
		seedCount = 1
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			runRecoveryScenario(t, drawRecoveryScenario(random), random)
		})
	}
}

func runRecoveryScenario(t *testing.T, scenario recoveryScenario, random *rand.Rand) {
	t.Logf("%+v", scenario)
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		if scenario.hasZones {
			options.ConfigureServer = func(server *config.Server) { server.Zone = getZone(server.Name) }
		}
		options.StorageCount = 12
		options.Settings.ShardCount = 2
		options.Settings.RepairDelay.Duration = time.Minute
		options.Settings.WriteIDRetention.Duration = 30 * time.Second
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		servers := f.ListNodes(config.RoleStorage)
		random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
		retired, destroyed, drained := servers[0], servers[1], servers[2]
		lateServers := servers[3:][:scenario.lateServerCount]
		f.putFullStripes("key-", 10)
		for packIndex := range 4 {
			f.publishSmallFiles(fmt.Sprint("run-", packIndex), 2000+random.IntN(30_000))
		}
		backup := f.copyMetadata()
		var deletedKeys []string
		for _, key := range slices.Sorted(maps.Keys(f.contents)) {
			if scenario.deletesFiles && (random.IntN(3) == 0) {
				f.deleteKey(key)
				deletedKeys = append(deletedKeys, key)
			}
		}
		settings := f.refreshView().Settings()
		coding := client.Coding{
			DataFragments: settings.DataFragmentCount, ParityFragments: settings.ParityFragmentCount,
		}
		if scenario.recodes {
			coding = client.Coding{DataFragments: 5 + random.Uint32N(2), ParityFragments: 2 + random.Uint32N(2)}
			if scenario.hasZones {
				coding.ParityFragments = 3
			}
			f.setCoding(coding, 0)
		}
		time.Sleep(2 * compactionTime)
		if scenario.retiresServer {
			require.NoError(t, admin.DrainNode(t.Context(), f.router, retired.Config.Name))
			f.waitForHealthyStatus()
			retired.Kill()
		}

		powerOffNodes(f.listMetadataNodes())
		powerOffNodes(lateServers)
		if scenario.destroysServer {
			destroyed.PowerOff()
		}
		if scenario.fillsDisks {
			f.fillDisks(servers...)
		}
		f.restoreMetadata(backup)
		if scenario.destroysServer {
			f.drainByForce(destroyed)
		}
		if scenario.drainsServer {
			f.drainByForce(drained)
		}
		time.Sleep(scenario.lateDelay)
		f.startNodes(lateServers...)
		f.finishRecovery(deletedKeys)

		for _, server := range servers {
			server.GetFileSystem().SetCapacity(1 << 30)
		}
		removedServers := map[*simcluster.Node]bool{
			retired: scenario.retiresServer, destroyed: scenario.destroysServer, drained: scenario.drainsServer,
		}
		if scenario.hasZones && !canSpreadCoding(coding, servers, removedServers) {
			f.waitUntilOnlySpreadingRemains()
		} else {
			f.waitForHealthyStatus()
		}
		f.WaitUntil(5*time.Minute, func() error {
			result := f.runClusterCheck()
			require.Zero(t, result.IndexMismatchCount)
			if result.DegradedStripeCount+result.OrphanFragmentCount > 0 {
				return fmt.Errorf("fsck found %+v", result)
			}
			return nil
		})
		f.requireContents()
	})
}

// canSpreadCoding reports whether a stripe fits on the servers that are not removed, with at most m in each zone.
func canSpreadCoding(coding client.Coding, servers []*simcluster.Node, isRemoved map[*simcluster.Node]bool) bool {
	var fragmentCount uint32
	countsByZone := map[string]uint32{}
	for _, server := range servers {
		zone := getZone(server.Config.Name)
		if !isRemoved[server] && (countsByZone[zone] < coding.ParityFragments) {
			countsByZone[zone]++
			fragmentCount++
		}
	}
	return fragmentCount >= coding.DataFragments+coding.ParityFragments
}

// waitUntilOnlySpreadingRemains is waitForHealthyStatus for a cluster whose zones have too few servers.
func (f *fixture) waitUntilOnlySpreadingRemains() {
	f.t.Helper()
	isSpreading := func(problem string) bool { return strings.HasSuffix(problem, "not yet spread over the zones") }
	f.WaitUntil(20*time.Minute, func() error {
		status, err := f.GetStatus()
		if err != nil {
			return err
		}
		problems := slices.DeleteFunc(status.ListProblems(), isSpreading)
		if len(problems) > 0 {
			return fmt.Errorf("the cluster is not healthy: %q", problems)
		}
		return nil
	})
}

// publishSmallFiles stores one pack of 8 files, without a manifest.
func (f *fixture) publishSmallFiles(prefix string, fileSize int) {
	directory := f.t.TempDir()
	for index := range 8 {
		content := testutil.GenerateBytes(fileSize)
		f.contents[fmt.Sprint(prefix, "/", index)] = content
		require.NoError(f.t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), content, 0o600))
	}
	_, err := f.store.Publish(f.t.Context(), directory, bucketName, prefix, client.PublishOptions{})
	require.NoError(f.t, err)
	f.deleteKey(prefix + "/manifest.json")
}

// fillDisks leaves servers only a part of their reserve. It restarts the running ones, which would otherwise
// accept the bytes that they have last measured as free.
func (f *fixture) fillDisks(servers ...*simcluster.Node) {
	for _, server := range servers {
		fileSystem := server.GetFileSystem()
		fileSystem.SetCapacity(fileSystem.GetAllocatedBytes("/") + 1<<20)
		if server.GetRunning() != nil {
			server.Kill()
			f.startNodes(server)
		}
	}
}

func (f *fixture) drainByForce(server *simcluster.Node) {
	target := admin.DrainTarget{NodeName: server.Config.Name}
	require.NoError(f.t, admin.StartDrain(f.t.Context(), f.router, target, true))
}

func (f *fixture) waitForSearchEnd() {
	f.t.Helper()
	f.WaitUntil(5*time.Minute, func() error {
		status, err := f.GetStatus()
		if (err == nil) && (status.SearchingShardCount > 0) {
			return fmt.Errorf("%d shards are searching", status.SearchingShardCount)
		}
		return err
	})
}

// finishRecovery follows steps 5 to 7 of the procedure. Only deletedKeys, whose deletes were lost, may be unreadable.
func (f *fixture) finishRecovery(deletedKeys []string) {
	f.t.Helper()
	time.Sleep(10 * time.Second)
	f.waitForSearchEnd()
	for _, name := range f.runClusterCheck().UnreadableObjects {
		require.Contains(f.t, deletedKeys, strings.TrimPrefix(name, bucketName+"/"))
	}
	f.requireContents()
	for _, key := range deletedKeys {
		f.deleteKey(key)
	}
	_, err := admin.WaitUntilHealthy(f.newContext(5*time.Minute), f.router)
	require.NoError(f.t, err)
	require.NoError(f.t, f.confirmRecovery(false))
}

// The stripes that the adoptions retire stay for a read lease.
func TestConfirmationFollowsTheSearchAtOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates several minutes")
	}
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 10 }, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 4)
		backup := f.copyMetadata()
		f.setCoding(wideCoding, 0)
		time.Sleep(8 * time.Minute)
		f.waitForFragmentCount(4 * 9)
		f.restoreMetadata(backup)
		f.waitForSearchEnd()
		require.NoError(t, f.confirmRecovery(false))
		f.requireContents()
	})
}

// The stripes of the outage cannot be spread before the confirmation.
func TestHealthCheckBeforeTheConfirmationAwaitsNoSpreading(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		useThreeZones(options)
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		stopped := f.listZoneServers("zone-1")
		powerOffNodes(stopped)
		time.Sleep(30 * time.Second)
		f.putFullStripes("key-", 1)
		backup := f.copyMetadata()
		powerOffNodes(f.listMetadataNodes())
		isMetadataServer := func(node *simcluster.Node) bool { return node.Config.Role == config.RoleMetadata }
		f.startNodes(slices.DeleteFunc(stopped, isMetadataServer)...)
		f.restoreMetadata(backup)
		status := f.waitForHealthyStatus()
		require.Contains(t, status.Verdict.Warnings, "1 stripes are not yet spread over the zones")
		require.NoError(t, f.confirmRecovery(false))
		require.Zero(t, f.waitForHealthyStatus().Survival.ConcentratedStripeCount)
	})
}
