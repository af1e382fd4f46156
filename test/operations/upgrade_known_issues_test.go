//go:build upgrade && known

package operations

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The commands that stage an upload carry no write ID, so the shard cannot exempt a retry from the quota.
func TestKnownIssueEarlierClientReportsCommittedPutAsUnavailable(t *testing.T) {
	const severalStripesBytes = 17 << 20
	const exitUnavailable = 6
	d := newDeployment(t)
	releasedExecutable := buildRelease(t, previousCommit)
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("bucket", "create", bucketName)
	path := d.joinPath("content")
	require.NoError(t, os.WriteFile(path, make([]byte, severalStripesBytes), 0o600))
	writeID := client.WriteID(protocol.NewUUIDv7(time.Now()))
	arguments := []string{"put", path, bucketName + "/key", "--write-id", writeID.String()}
	require.Zero(t, d.runWithExecutable(releasedExecutable, arguments...).ExitCode)
	d.runSuccessfully("bucket", "update", bucketName, "--quota", "1MiB")

	d.runSuccessfully(arguments...)
	output := d.runWithExecutable(releasedExecutable, arguments...)
	isReproduced := (output.ExitCode == exitUnavailable) && strings.Contains(output.Stderr, "quota")
	testutil.RequireKnownIssue(t, isReproduced, "the retry of a committed put exits with 6")
}
