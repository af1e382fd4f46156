//go:build upgrade

package operations

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/test/upgrade"
)

func buildRelease(t *testing.T, releasedCommit string) string {
	return testcluster.BuildProgram(t, extractReleasedSource(t, releasedCommit), "./cmd/cpstore")
}

// runWithExecutable is run with another release of the command.
func (d *deployment) runWithExecutable(executable string, arguments ...string) testcluster.Output {
	previousExecutable := d.executable
	defer func() { d.executable = previousExecutable }()
	d.executable = executable
	return d.run(arguments...)
}

// The recover of v0.3.0 cannot activate a replica of this release, so it must not fence any.
func TestUpgradeRefusesOldRecoverBeforeAnyChange(t *testing.T) {
	for _, lostGroups := range []string{"control group", "shards"} {
		t.Run(lostGroups, func(t *testing.T) {
			d := newDeployment(t)
			releasedExecutable := buildRelease(t, revision2Commit)
			require.NoError(t, os.RemoveAll(d.joinPath("cluster")))
			d.inventory.Settings.ShardCount = 10
			d.addServer(config.RoleMetadata, 4)
			d.addServer(config.RoleMetadata, 5)
			d.runInit()
			d.launchNodes(d.listNames(config.RoleMetadata)...)
			if lostGroups == "control group" {
				// These servers install any recovered map, and the others then fetch it.
				d.executable = releasedExecutable
			}
			d.startNodes(d.listNames(config.RoleStorage)...)
			d.executable = testcluster.Executable
			d.waitUntilHealthy()

			view := d.fetchView()
			hostsControlGroup := map[protocol.NodeID]bool{}
			for _, replica := range view.Group(protocol.ControlGroupID).Replicas {
				hostsControlGroup[replica.NodeID()] = true
			}
			var lostNames []string
			for _, name := range d.listNames(config.RoleMetadata) {
				if hostsControlGroup[view.NodeByName(name).Id] == (lostGroups == "control group") {
					lostNames = append(lostNames, name)
				}
			}
			lostNames = lostNames[:2]
			for _, name := range lostNames {
				d.processes[name].Kill()
			}

			output := d.runWithExecutable(releasedExecutable,
				"recover", "--config", d.getNodePath("metadata-1"), "--accept-data-loss")
			require.NotZero(t, output.ExitCode)
			advice := output.Stderr
			if lostGroups == "control group" {
				require.Contains(t, output.Stderr, "see its log")
				advice = d.readLog(regexp.MustCompile(`metadata-\d`).FindString(output.Stderr))
			}
			assert.Contains(t, advice, "run recover of v0.4.0")
			d.startNodes(lostNames...)
			require.Zero(t, d.waitUntilHealthy().UnconfirmedRecoveryShardCount)
			require.False(t, d.fetchView().HasRecoveryAfter(0))
		})
	}
}

// Released clients do not limit the fragments of a stripe on provisional disks, but the shards do.
func TestUpgradeKeepsOldWritersWorkingAfterDiskReplacements(t *testing.T) {
	d := newDeployment(t)
	releasedExecutables := []string{buildRelease(t, revision1Commit), buildRelease(t, revision2Commit)}
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("settings", "--repair-delay", "1h")
	d.runSuccessfully("bucket", "create", bucketName)
	for _, name := range []string{"storage-1", "storage-2"} {
		path := d.getServer(name).Disks[0]
		d.processes[name].Stop()
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Mkdir(path, 0o700))
		d.startNodes(name)
		d.waitUntilHealthy()
	}
	require.True(t, d.fetchView().HasProvisionalDisks())

	const putCount = 3
	require.NoError(t, os.WriteFile(d.joinPath("content"), newRandomContent(40<<20), 0o600))
	for releaseIndex, executable := range releasedExecutables {
		for putIndex := range putCount {
			objectPath := fmt.Sprint(bucketName, "/", releaseIndex, "-", putIndex)
			output := d.runWithExecutable(executable, "put", d.joinPath("content"), objectPath)
			require.Zero(t, output.ExitCode, output.Stderr)
		}
	}
	result := decodeOutput[admin.CheckResult](d, "fsck", "--verify-data")
	require.Zero(t, result.DegradedStripeCount)
	require.EqualValues(t, putCount*len(releasedExecutables), result.ObjectCount)
}

// The read sessions of v0.3.0 have no size, which decides whether a repeated GET may reopen its key.
func TestUpgradeRefusesRetriedGetOfOverwrittenKey(t *testing.T) {
	d := newDeploymentOf(t, buildRelease(t, revision2Commit))
	gatewayName := d.addServer(config.RoleGateway, 1)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("bucket", "create", bucketName)
	putKey := func(key string, sizeBytes int) {
		require.NoError(t, os.WriteFile(d.joinPath("content"), newRandomContent(sizeBytes), 0o600))
		d.runSuccessfully("put", d.joinPath("content"), bucketName+"/"+key)
	}
	s3Client := d.newBalancedS3Client()
	useAWSCLIAgent := func(options *s3.Options) {
		httpClient := options.HTTPClient
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			request.Header.Set("User-Agent", "aws-cli/2.9.19 Python/3.11.2 command/s3.cp")
			return httpClient.Do(request)
		})
	}
	getKey := func(key string) error {
		request := upgrade.Request{Bucket: bucketName, Key: key}
		_, err := s3Client.readContent(t.Context(), request, []func(*s3.Options){s3Client.pickGateway, useAWSCLIAgent})
		return err
	}
	sizesByKey := map[string]int{"read-before": 1 << 20, "read-again": 1 << 20, "small": 1000}
	for key, sizeBytes := range sizesByKey {
		putKey(key, sizeBytes)
		require.NoError(t, getKey(key))
	}

	d.executable = testcluster.Executable
	for _, name := range append(d.listNames(config.RoleMetadata), gatewayName) {
		d.restartNode(name)
		d.waitUntilHealthy()
	}
	require.NoError(t, getKey("read-again"))
	for key := range sizesByKey {
		putKey(key, 500)
	}
	assert.ErrorContains(t, getKey("read-before"), "PreconditionFailed")
	assert.ErrorContains(t, getKey("read-again"), "PreconditionFailed")
	assert.NoError(t, getKey("small"))
}
