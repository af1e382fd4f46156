//go:build upgrade

package operations

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

const (
	repositoryDirectory = "../.."
	revision1Commit     = "684a4a2dcfa2e79c9ac347dbc42a25b4c4e6f251"
	revision2Commit     = "c4ae0f4b86cb677764d7e66c504acd216e4ddbd4"
	// callsPerStep is the least load that each combination of releases receives.
	callsPerStep = 600
	// comparisonTime covers three of the comparisons by which replicas detect a divergence.
	comparisonTime = 30 * time.Second
)

var alarmingLogLine = regexp.MustCompile(`(?im)^.*(level=ERROR|quarantin|diverge|panic).*$`)

// TestUpgradeRefusesWhatOldNodesIgnore requires an error where a node of v0.2.0 would give a weaker answer.
func TestUpgradeRefusesWhatOldNodesIgnore(t *testing.T) {
	d := newDeploymentOf(t, buildRelease(t, revision1Commit))
	gatewayName := d.addServer(config.RoleGateway, 1)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.executable = testcluster.Executable
	d.runSuccessfully("bucket", "create", bucketName)
	sourcePath := filepath.Join(t.TempDir(), "reads")
	require.NoError(t, os.WriteFile(sourcePath, newRandomContent(1<<20), 0o600))
	d.runSuccessfully("put", sourcePath, bucketName+"/reads")

	assert.Contains(t, d.run("maintenance", "start", "node", "storage-1").Stderr, "v0.2.0")
	storageNames := d.listNames(config.RoleStorage)
	for _, name := range storageNames {
		d.processes[name].Stop()
	}
	assert.Contains(t, d.run("fsck", "--list-unreadable").Stderr, "v0.2.0")
	d.startNodes(storageNames...)

	for _, name := range d.listNames(config.RoleMetadata) {
		d.restartNode(name)
		d.waitUntilHealthy()
	}
	d.waitUntil(func(t *assert.CollectT) { assert.Equal(t, protocol.LatestRevision, d.getRevision()) })
	enableVersioning := []string{"bucket", "update", bucketName, "--versioning", "enabled"}
	assert.Contains(t, d.run(enableVersioning...).Stderr, gatewayName)
	assert.Contains(t, d.run("bucket", "update", bucketName, "--retain", "1h").Stderr, gatewayName)
	assert.Contains(t, d.run("bucket", "create", "retained", "--retain", "1h").Stderr, gatewayName)
	d.restartNode(gatewayName)
	d.waitUntil(func(t *assert.CollectT) { assert.Zero(t, d.run(enableVersioning...).ExitCode) })
}

func TestRollingUpgrade(t *testing.T) {
	t.Run("v0.2.0", func(t *testing.T) {
		runRollingUpgrade(t, revision1Commit, protocol.Revision1)
	})
	t.Run("v0.3.0", func(t *testing.T) {
		runRollingUpgrade(t, revision2Commit, protocol.Revision2)
	})
}

// runRollingUpgrade follows "Upgrade" in docs/operations.md, from releasedCommit to the working tree.
func runRollingUpgrade(t *testing.T, releasedCommit string, releasedRevision uint32) {
	releasedSource := extractReleasedSource(t, releasedCommit)
	releasedExecutable := testcluster.BuildProgram(t, releasedSource, "./cmd/cpstore")
	d := newDeploymentOf(t, releasedExecutable)
	d.addServer(config.RoleGateway, 1)
	d.addServer(config.RoleGateway, 2)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("bucket", "create", bucketName)

	const clientPackage = "./test/upgrade/clientprocess"
	s3Client := d.newBalancedS3Client()
	load := startMixedLoad(t, map[string]callFunc{
		releasedClientName: d.startClientProcess(testcluster.BuildProgram(t, releasedSource, clientPackage)),
		currentClientName:  d.startClientProcess(testcluster.BuildProgram(t, repositoryDirectory, clientPackage)),
		s3ClientName:       s3Client.call,
	})
	checkStep := func() {
		d.waitUntilHealthy()
		d.runCommandCycle(releasedExecutable, testcluster.Executable)
		d.runCommandCycle(testcluster.Executable, releasedExecutable)
		load.waitForCalls(callsPerStep)
	}
	d.executable = testcluster.Executable
	checkStep()

	for _, name := range d.listNames(config.RoleMetadata) {
		require.Equal(t, releasedRevision, d.getRevision(), "%s still runs the released binary", name)
		t.Log("upgrade", name)
		// Meanwhile the upgraded servers must renew their generation leases at the released storage servers.
		downtime := d.fetchView().GetGenerationLease() + time.Second
		d.processes[name].Stop()
		time.Sleep(downtime)
		load.waitForCalls(callsPerStep)
		d.startNodes(name)
		checkStep()
	}
	d.waitUntil(func(t *assert.CollectT) { assert.Equal(t, protocol.LatestRevision, d.getRevision()) })
	revisionTime := time.Now()
	for _, name := range d.listNames(config.RoleStorage) {
		t.Log("upgrade", name)
		d.restartNode(name)
		checkStep()
	}
	for _, name := range d.listNames(config.RoleGateway) {
		t.Log("upgrade", name)
		s3Client.removeGateway(d.getServer(name).Address)
		d.restartNode(name)
		s3Client.addGateway(d.getServer(name).Address)
		checkStep()
	}
	time.Sleep(comparisonTime - time.Since(revisionTime))
	d.waitUntilHealthy()
	load.stop()

	// Each restart moves the server's leaderships, so that other replicas give the answers.
	for _, name := range d.listNames(config.RoleMetadata) {
		d.processes[name].Stop()
		load.verifyState()
		d.startNodes(name)
		d.waitUntilHealthy()
	}
	result := decodeOutput[admin.CheckResult](d, "fsck", "--verify-data")
	require.Zero(t, result.DegradedStripeCount)
	require.EqualValues(t, load.countObjects(), result.ObjectCount)
	for _, name := range d.listNames("") {
		assert.False(t, d.processes[name].HasExited(), name)
		assert.NoDirExists(t, filepath.Join(d.getServer(name).DataDirectory, "quarantine"))
		assert.Empty(t, alarmingLogLine.FindAllString(d.readLog(name), 10), "log of %s", name)
	}
	t.Log(load.callCount.Load(), "checked calls")
}

// extractReleasedSource returns a directory with the tree of releasedCommit and the present test/upgrade.
func extractReleasedSource(t *testing.T, releasedCommit string) string {
	directory := testcluster.ExtractCommit(t, repositoryDirectory, releasedCommit)
	serviceDirectory := filepath.Join(directory, "test", "upgrade")
	require.NoError(t, os.RemoveAll(serviceDirectory))
	require.NoError(t, os.CopyFS(serviceDirectory, os.DirFS("../upgrade")))
	return directory
}

// getRevision reads the cluster's revision from the control leader.
func (d *deployment) getRevision() uint32 {
	clientConfig, err := client.LoadConfig(d.getClientPath())
	require.NoError(d.t, err)
	router, err := config.Client(clientConfig).NewRouter(slog.New(slog.DiscardHandler))
	require.NoError(d.t, err)
	defer router.Close()
	status, err := admin.GetStatus(d.t.Context(), router)
	require.NoError(d.t, err)
	return status.Details.Map.Settings.Revision
}

// runCommandCycle creates a bucket and publishes a run with one executable. With the other, it downloads the
// run and deletes the bucket. Every cycle uses the same bucket name.
func (d *deployment) runCommandCycle(writerExecutable, readerExecutable string) {
	previousExecutable := d.executable
	defer func() { d.executable = previousExecutable }()
	sourceDirectory := d.t.TempDir()
	outputDirectory := filepath.Join(d.t.TempDir(), "run")
	content := newRandomContent(100_000)
	require.NoError(d.t, os.WriteFile(filepath.Join(sourceDirectory, "reads"), content, 0o600))

	d.executable = writerExecutable
	d.runSuccessfully("bucket", "create", "scratch")
	d.runSuccessfully("publish", sourceDirectory, "scratch/run")

	d.executable = readerExecutable
	d.runSuccessfully("download", "scratch/run", outputDirectory)
	downloaded, err := os.ReadFile(filepath.Join(outputDirectory, "reads"))
	require.NoError(d.t, err)
	require.Equal(d.t, content, downloaded)
	d.runSuccessfully("rm", "scratch/run/reads")
	require.Contains(d.t, d.run("bucket", "delete", "scratch").Stderr, "not empty")
	d.runSuccessfully("rm", "scratch/run/manifest.json")
	d.runSuccessfully("bucket", "delete", "scratch")
	d.runSuccessfully("status")
}
