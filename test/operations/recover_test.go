package operations

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The step numbers in this file are those of "A metadata majority is lost" in docs/operations/recovery.md.

func (d *deployment) fetchView() *clustermap.View {
	clientConfig, err := config.LoadClient(d.getClientPath())
	require.NoError(d.t, err)
	router, err := clientConfig.NewRouter(nil)
	require.NoError(d.t, err)
	defer router.Close()
	view, err := router.Refresh(d.t.Context())
	require.NoError(d.t, err)
	return view
}

func (d *deployment) runRecover(flags ...string) string {
	d.t.Helper()
	return d.runSuccessfully(append([]string{"recover", "--config", d.getNodePath("metadata-1")}, flags...)...)
}

func (d *deployment) waitUntilSearchEnds() {
	d.waitUntil(func(t *assert.CollectT) { assert.Contains(t, d.run("status").Stdout, "; 0 are searching") })
}

// confirmRecovery also waits until the fragments that the recovery has held are reclaimed.
func (d *deployment) confirmRecovery() {
	require.NotZero(d.t, d.waitUntilHealthy().UnconfirmedRecoveryShardCount)
	d.runSuccessfully("confirm-recovery")
	d.waitUntil(func(t *assert.CollectT) {
		assert.Zero(t, decodeOutput[admin.CheckResult](d, "fsck").OrphanFragmentCount)
	})
	require.NotContains(d.t, d.runSuccessfully("status"), "recovery:")
}

// Two of five metadata servers are lost, and with them the majority of the control group and of some shards.
func TestOtherShardsFailNoOperationDuringRecovery(t *testing.T) {
	d := newDeployment(t)
	require.NoError(t, os.RemoveAll(d.joinPath("cluster")))
	d.inventory.Settings.ShardCount = 10
	d.addServer(config.RoleMetadata, 4)
	d.addServer(config.RoleMetadata, 5)
	d.addServer(config.RoleStorage, 5)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("settings", "--stage-timeout", "5s")
	load := d.startLoad()

	// One server is drained, and the fragments of another are rebuilt.
	d.retireNode("storage-1")
	d.destroyNodes("storage-2")
	require.NoError(t, os.RemoveAll(d.getServer("storage-2").Disks[0]))
	require.NoError(t, os.Mkdir(d.getServer("storage-2").Disks[0], 0o700))
	d.startNodes("storage-2")
	load.stop()
	d.waitUntilHealthy()

	view := d.fetchView()
	var lostNames []string
	for _, replica := range view.Group(protocol.ControlGroupID).Replicas[:2] {
		lostNames = append(lostNames, view.Node(replica.NodeID()).Name)
	}
	servedIndexes, unservedIndexes := partitionLoadKeys(view, lostNames)
	require.NotEmpty(t, servedIndexes)
	require.NotEmpty(t, unservedIndexes)
	load.resumeOnKeys(func() int { return servedIndexes[rand.N(len(servedIndexes))] })

	// Steps 1 to 4.
	d.destroyNodes(lostNames...)
	d.launchNodes(lostNames...)
	require.Contains(t, d.run("recover", "--config", d.getNodePath("metadata-1")).Stderr, "LOST")
	require.Contains(t, d.runRecover("--ignore-backup", "--dry-run"), "control group: on ")
	unservedPath := bucketName + "/" + formatKey(unservedIndexes[0])
	require.Equal(t, exitUnavailable, d.run("stat", unservedPath, "--request-timeout", "1s").ExitCode)
	require.Contains(t, d.runRecover("--ignore-backup", "--accept-data-loss"), "LOST")
	require.Contains(t, d.runRecover("--accept-data-loss"), "every group has a majority")
	// Steps 5 to 7. The survivors had caught up, so nothing is lost.
	load.stop()
	load.resume()
	d.waitUntilSearchEnds()
	d.runSuccessfully("fsck")
	load.stop()
	d.confirmRecovery()
	load.finish()

	// The groups have three voters again.
	d.destroyNodes(view.Node(view.Group(protocol.ControlGroupID).Replicas[2].NodeID()).Name)
	load.finish()
}

// partitionLoadKeys returns the indexes of the keys whose shards keep a majority without lostNames, and the others.
func partitionLoadKeys(view *clustermap.View, lostNames []string) (servedIndexes, unservedIndexes []int) {
	isLost := func(replica *protocol.Replica) bool {
		return slices.Contains(lostNames, view.Node(replica.NodeID()).Name)
	}
	for index := range loadKeyCount {
		shardID := protocol.ComputeShardID(
			view.BucketByName(bucketName).Id, formatKey(index), view.Settings().ShardCount,
		)
		if len(slices.DeleteFunc(slices.Clone(view.Group(shardID).Replicas), isLost)) >= 2 {
			servedIndexes = append(servedIndexes, index)
		} else {
			unservedIndexes = append(unservedIndexes, index)
		}
	}
	return servedIndexes, unservedIndexes
}

func TestRecoverFromOldBackup(t *testing.T) { runRecoveryFromOldBackup(newDeployment(t)) }

// runRecoveryFromOldBackup runs d.executable until the loss, and the present binary afterwards.
func runRecoveryFromOldBackup(d *deployment) {
	t := d.t
	d.addServer(config.RoleGateway, 1)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("settings", "--stage-timeout", "5s")
	load := d.startLoad()
	load.stop()
	require.NoError(t, os.WriteFile(d.joinPath("content"), testutil.GenerateBytes(100_000), 0o600))
	d.runSuccessfully("put", d.joinPath("content"), bucketName+"/deleted")
	d.runSuccessfully("backup", d.joinPath("backup"))

	// The backup lacks a delete, a put, two new servers and two drains.
	d.runSuccessfully("rm", bucketName+"/deleted")
	lost := decodeOutput[map[string]any](d, "put", d.joinPath("content"), bucketName+"/lost")
	addedNames := []string{d.addServer(config.RoleStorage, 5), d.addServer(config.RoleStorage, 6)}
	d.runInit()
	d.startNodes(addedNames...)
	d.retireNode("storage-1")
	d.retireNode("storage-2")

	// Steps 1 to 5.
	d.destroyNodes(d.listNames(config.RoleMetadata)...)
	if d.executable != testcluster.Executable {
		d.executable = testcluster.Executable
		for _, name := range d.listNames(config.RoleStorage) {
			d.processes[name].Stop()
			d.launchNodes(name)
		}
	}
	d.startNodes(d.listNames(config.RoleMetadata)...)
	require.Contains(t, d.runRecover("--backup", d.joinPath("backup"), "--dry-run"), "5 groups lack a majority")
	d.runRecover("--backup", d.joinPath("backup"), "--accept-data-loss")
	d.waitUntilSearchEnds()
	require.Contains(t, d.run("confirm-recovery").Stderr, "the recovery is incomplete")
	// Step 6.
	output := d.run("fsck", "--list-unreadable").Stdout
	require.Contains(t, output, "unreadable: "+bucketName+"/deleted")
	require.Contains(t, output, " 1 unreadable objects")
	d.runSuccessfully("rm", bucketName+"/deleted")
	const exitOutcomeUnknown = 5
	require.Equal(t, exitOutcomeUnknown, d.run("resolve", bucketName+"/lost", lost["write_id"].(string)).ExitCode)
	// Step 7.
	require.NotZero(t, decodeOutput[admin.CheckResult](d, "fsck").OrphanFragmentCount)
	d.confirmRecovery()
	load.finish()
}

func TestFsckNamesManifestsOfFilesThatRecoveryLeftUnreadable(t *testing.T) {
	d := newDeployment(t)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("bucket", "create", bucketName)
	require.NoError(t, os.MkdirAll(d.joinPath("run/lane"), 0o700))
	require.NoError(t, os.WriteFile(d.joinPath("run/samples.csv"), []byte("sample"), 0o600))
	d.runSuccessfully("publish", d.joinPath("run"), bucketName+"/intact")
	require.NoError(t, os.WriteFile(d.joinPath("run/lane/reads.bam"), testutil.GenerateBytes(100_000), 0o600))
	d.runSuccessfully("publish", d.joinPath("run"), bucketName+"/removed")
	d.runSuccessfully("put", d.joinPath("run/lane/reads.bam"), bucketName+"/intact/unlisted")
	d.runSuccessfully("backup", d.joinPath("backup"))
	d.runSuccessfully("rm", bucketName+"/removed", "--recursive")
	d.runSuccessfully("rm", bucketName+"/intact/unlisted")
	d.waitUntil(func(t *assert.CollectT) { assert.Zero(t, decodeOutput[admin.CheckResult](d, "fsck").FragmentCount) })

	d.destroyNodes(d.listNames(config.RoleMetadata)...)
	d.startNodes(d.listNames(config.RoleMetadata)...)
	d.runRecover("--backup", d.joinPath("backup"), "--accept-data-loss")
	d.waitUntilSearchEnds()
	output := d.run("fsck", "--list-unreadable").Stdout
	require.Contains(t, output, "incomplete: "+bucketName+"/removed/manifest.json")
	require.NotContains(t, output, "intact/manifest.json")
	require.Contains(t, output, " 2 unreadable objects")

	d.runSuccessfully("rm", bucketName+"/intact/unlisted")
	d.runSuccessfully("rm", bucketName+"/removed/lane/reads.bam")
	d.waitUntil(func(t *assert.CollectT) {
		assert.NotContains(t, d.run("confirm-recovery").Stderr, "the recovery is incomplete")
	})
	require.Contains(t, d.run("confirm-recovery").Stderr, bucketName+"/removed/manifest.json")
	d.runSuccessfully("rm", bucketName+"/removed", "--recursive")
	d.runSuccessfully("confirm-recovery")
}
