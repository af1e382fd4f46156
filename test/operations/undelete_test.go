package operations

import (
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

var retainedBytesPattern = regexp.MustCompile(`cpstore_metadata_bucket_retained_bytes\{bucket="archive"\} (\S+)`)

type usageResult struct {
	ObjectCount   int     `json:"object_count"`
	Size          float64 `json:"size"`
	RetainedCount int     `json:"retained_object_count"`
	RetainedSize  float64 `json:"retained_size"`
}

func (d *deployment) waitForRetainedBytesMetric(expected float64) {
	administrator, err := config.LoadClient(d.getClientPath())
	require.NoError(d.t, err)
	login := url.UserPassword(administrator.AccessKey, administrator.SecretKey).String() + "@"
	d.waitUntil(func(t *assert.CollectT) {
		sum := 0.0
		for _, name := range d.listNames(config.RoleMetadata) {
			_, body := d.fetchURL(login+d.getServer(name).HTTPAddress, "/metrics/buckets")
			for _, match := range retainedBytesPattern.FindAllStringSubmatch(body, -1) {
				value, err := strconv.ParseFloat(match[1], 64)
				require.NoError(t, err)
				sum += value
			}
		}
		assert.InDelta(t, expected, sum, 0)
	})
}

func TestRestoreDeletedRunAfterDrainAndRepair(t *testing.T) {
	const fileCount = 30
	d, load := deploy(t)
	source := d.joinPath("run")
	require.NoError(t, os.Mkdir(source, 0o700))
	for index := range fileCount {
		size := []int{100, 100_000}[index%2] + index
		if index == 0 {
			size = 9 << 20 // Two stripes.
		}
		require.NoError(
			t, os.WriteFile(filepath.Join(source, strconv.Itoa(index)), testutil.GenerateBytes(size), 0o600),
		)
	}
	d.runSuccessfully("bucket", "create", "archive", "--retain", "30d")
	d.runSuccessfully("publish", source, "archive/42")
	published := decodeOutput[usageResult](d, "du", "archive")

	d.runSuccessfully("rm", "archive/42", "--recursive")
	expected := usageResult{RetainedCount: fileCount + 1, RetainedSize: published.Size}
	require.Equal(t, expected, decodeOutput[usageResult](d, "du", "archive"))
	d.waitForRetainedBytesMetric(published.Size)
	d.runSuccessfully("put", filepath.Join(source, "2"), "archive/42/1")

	// With 2+1 coding, the run survives this only if its retained fragments are moved and rebuilt.
	added := []string{
		d.addServer(config.RoleStorage, 5), d.addServer(config.RoleStorage, 6), d.addServer(config.RoleMetadata, 4),
	}
	d.runInit()
	d.startNodes(added...)
	d.retireNode("storage-1")
	d.retireNode("metadata-1")
	d.destroyNodes("storage-2")
	d.retireNode("storage-2")
	check := decodeOutput[admin.CheckResult](d, "fsck", "--verify-data")
	require.EqualValues(t, fileCount+1, check.RetainedObjectCount)

	require.Contains(t, d.runSuccessfully("undelete", "archive/42", "--recursive", "--dry-run"), "31 objects")
	require.Equal(t, published, decodeOutput[usageResult](d, "undelete", "archive/42", "--recursive"))
	d.runSuccessfully("verify", "archive/42", source)
	d.runSuccessfully("download", "archive/42", d.joinPath("restored"))
	d.runSuccessfully("verify", "archive/42", d.joinPath("restored"))
	load.finish()
}
