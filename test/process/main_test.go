// Package process tests the cpstore binary on clusters of real processes.
package process

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// waitTimeout bounds every wait; it is not a speed requirement.
const waitTimeout = 3 * time.Minute

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// startCluster starts a cluster that has the bucket "runs".
func startCluster(t *testing.T, configure func(*devcluster.Options)) *testcluster.Cluster {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	cluster := testcluster.Start(t, configure)
	cluster.RunSuccessfully("bucket", "create", "runs")
	return cluster
}

func newRandomReader(seed byte, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{seed}), size)
}

func writeRandomFile(t *testing.T, path string, seed byte, size int64) []byte {
	content, err := io.ReadAll(newRandomReader(seed, size))
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, content, 0o644))
	return content
}

// decodeLastLine decodes the last JSON line of a command's output.
func decodeLastLine[Value any](t require.TestingT, output string) Value {
	lines := strings.Split(strings.TrimSpace(output), "\n")
	var value Value
	require.NoError(t, json.Unmarshal([]byte(lines[len(lines)-1]), &value), output)
	return value
}

type objectLine struct {
	Key     string
	Version uint64
	Size    int64
	WriteID string `json:"write_id"`
	Outcome string
}

func waitUntil(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitTimeout, 200*time.Millisecond)
}
