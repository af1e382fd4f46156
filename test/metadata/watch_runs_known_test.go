//go:build known

package metadata_test

import (
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueWatchReportsRunWithDeletedFile(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.requirePublish(f.createRunDirectory(), bucketName, "42")
		f.deleteKey("42/0.bam")
		versions := f.readVersions(f.startWatcher(f.store, client.WatchOptions{RunsOnly: true}), time.Minute)
		testutil.RequireKnownIssue(t, len(versions) == 1, "the watch reports a run that lacks a file")
	})
}
