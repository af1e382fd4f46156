//go:build known

package metadata_test

import (
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// A full witness still records counts, so the shard elects a leader. The save of its term start needs a new file.
func TestKnownIssueReadsFailAfterFailoverWhileWitnessesAreFull(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const key = "key"
		f.putObject(key, stripedSize)
		storageNodes := f.ListNodes(config.RoleStorage)
		f.setFreeBytes(0, storageNodes...)
		f.requireContents()

		f.GetLeader(f.computeShardID(key)).Kill()
		_, err := f.readObject(f.newContext(30*time.Second), key)
		testutil.RequireKnownIssue(t, err != nil, "a get fails with one metadata server down")

		f.setFreeBytes(1<<30, storageNodes...)
		f.requireContents()
	})
}
