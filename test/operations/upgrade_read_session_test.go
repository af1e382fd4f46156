//go:build upgrade

package operations

import (
	"net/http"
	"os"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/test/upgrade"
)

// The read sessions of the previous release survive the upgrade.
func TestUpgradeRefusesRetriedGetOfOverwrittenKey(t *testing.T) {
	d := newDeploymentOf(t, buildRelease(t, minRevisionCommit))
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
