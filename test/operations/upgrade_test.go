//go:build upgrade

package operations

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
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
	// previousCommit is v0.5.0.
	previousCommit = "838234b57c687f1e37cc07314ec71d130de389bf"
	// minRevisionCommit is v0.4.0, the earliest release that runs beside this one.
	minRevisionCommit = "6262b19b9f068921535016f87b6cff62b0ad0307"
	// unsupportedCommit is v0.3.0, whose data this release opens, and whose processes it refuses.
	unsupportedCommit = "c4ae0f4b86cb677764d7e66c504acd216e4ddbd4"
	// callsPerStep is the least load that each combination of releases receives.
	callsPerStep = 600
	// comparisonTime covers three of the comparisons by which replicas detect a divergence.
	comparisonTime = 30 * time.Second
)

var alarmingLogLine = regexp.MustCompile(`(?im)^.*(level=ERROR|quarantin|diverge|panic).*$`)

// TestRollingUpgrade follows docs/operations/upgrade.md, from the previous release to the working tree.
func TestRollingUpgrade(t *testing.T) { runRollingUpgrade(t, previousCommit, protocol.Revision4) }

func TestRollingUpgradeFromMinRevision(t *testing.T) {
	runRollingUpgrade(t, minRevisionCommit, protocol.MinRevision)
}

func runRollingUpgrade(t *testing.T, releasedCommit string, releasedRevision uint32) {
	hasPlaintextLayout := releasedRevision < protocol.Revision4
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
		if hasPlaintextLayout {
			require.NotZero(t, d.run("settings", "--object-layout", "2").ExitCode)
		}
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
		if hasPlaintextLayout {
			require.Contains(t, d.run("settings", "--object-layout", "2").Stderr, "needs v0.5.0 on every node")
		}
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
	if hasPlaintextLayout {
		d.raiseObjectLayout(releasedExecutable)
	} else {
		d.enableSiblingGroups(releasedExecutable)
	}
}

// enableSiblingGroups sets object layout 3. The released command is then refused in a new bucket, and only there.
func (d *deployment) enableSiblingGroups(releasedExecutable string) {
	d.runSuccessfully("settings", "--object-layout", "3")
	// Its bucket has existed before, and keeps its layout.
	d.runCommandCycle(releasedExecutable, testcluster.Executable)

	sourceDirectory := d.t.TempDir()
	sourcePath := filepath.Join(sourceDirectory, "s_1.bcl")
	require.NoError(d.t, os.WriteFile(sourcePath, newRandomContent(100_000), 0o600))
	d.runSuccessfully("bucket", "create", "grouped")
	d.runSuccessfully("publish", sourceDirectory, "grouped/site/run")
	const run, object = "grouped/site/run", "grouped/site/run/s_1.bcl"
	writeID := strings.TrimSpace(d.run("write-id").Stdout)
	for _, arguments := range [][]string{
		{"get", object, "-"}, {"put", sourcePath, object}, {"rm", object}, {"resolve", object, writeID},
		{"ls", run, "--versions"}, {"watch", run}, {"verify", run}, {"uploads", "list", "grouped"},
	} {
		output := d.runWithExecutable(releasedExecutable, arguments...)
		require.Equal(d.t, 1, output.ExitCode, arguments)
		require.Empty(d.t, output.Stdout, arguments)
		require.Contains(d.t, output.Stderr, "upgrade the client to v0.6.0", arguments)
	}
	d.runSuccessfully("verify", run)
}

// raiseObjectLayout is the last step of an upgrade. It checks what the released command can and cannot do afterwards.
func (d *deployment) raiseObjectLayout(releasedExecutable string) {
	content := newRandomContent(1 << 20)
	sourcePath, outputPath := d.joinPath("content"), d.joinPath("downloaded")
	require.NoError(d.t, os.WriteFile(sourcePath, content, 0o600))
	d.runSuccessfully("put", sourcePath, bucketName+"/before")
	require.Contains(d.t, d.run("status").Stdout, "--object-layout 2")
	d.runSuccessfully("settings", "--object-layout", "2")
	require.NotContains(d.t, d.run("status").Stdout, "--object-layout 2")
	require.Zero(d.t, d.runWithExecutable(releasedExecutable, "settings", "--scrub-rate", "1MiB").ExitCode)
	d.runSuccessfully("put", sourcePath, bucketName+"/encrypted")
	require.NotZero(d.t, d.runWithExecutable(releasedExecutable, "get", bucketName+"/encrypted", "-").ExitCode)
	plaintextPut := d.runWithExecutable(releasedExecutable, "put", sourcePath, bucketName+"/released")
	require.Contains(d.t, plaintextPut.Stderr, "the stripe is not encrypted")

	requireContent := func(executable, key string) {
		require.Zero(d.t, d.runWithExecutable(executable, "get", bucketName+"/"+key, outputPath).ExitCode, key)
		downloaded, err := os.ReadFile(outputPath)
		require.NoError(d.t, err)
		require.Equal(d.t, content, downloaded)
		require.NoError(d.t, os.Remove(outputPath))
	}
	requireContent(releasedExecutable, "before")
	requireContent(testcluster.Executable, "before")
	requireContent(testcluster.Executable, "encrypted")
	// A range read checks no object checksum, so it would deliver ciphertext without an error.
	refused := d.runWithExecutable(releasedExecutable, "get", "--range", "5-99", bucketName+"/encrypted", "-")
	require.NotZero(d.t, refused.ExitCode)
	require.Empty(d.t, refused.Stdout)
	require.Contains(d.t, refused.Stderr, "upgrade the client to v0.5.0")

	name := d.listNames(config.RoleStorage)[0]
	d.processes[name].Stop()
	d.executable = releasedExecutable
	d.launchNodes(name)
	d.waitForLog(name, "does not support the cluster's object_layout 2")
}

func buildRelease(t *testing.T, releasedCommit string) string {
	return testcluster.BuildProgram(t, extractReleasedSource(t, releasedCommit), "./cmd/cpstore")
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
