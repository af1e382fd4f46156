package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestBucketRangeGuardSetting(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "bucket", "create", "unguarded", "--range-guard=false")
		require.Contains(t, f.runCommand(exitSuccess, "bucket", "list").stdout, "unguarded  (no range guard)")
		f.runCommand(exitUsage, "bucket", "update", "runs")
		f.runCommand(exitNotFound, "bucket", "update", "absent", "--range-guard=false")
		f.runCommand(exitSuccess, "bucket", "update", "runs", "--range-guard=false")
		f.runCommand(exitSuccess, "bucket", "update", "unguarded", "--range-guard")
		listing := f.runCommand(exitSuccess, "bucket", "list").stdout
		require.Contains(t, listing, "runs  (no range guard)\n")
		require.Contains(t, listing, "unguarded\n")
	})
}

func TestInterruptedBucketUpdateReportsItsEffect(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.Network.SetDefaultDelay(linkDelay)
		store := f.NewClient("observer")
		exitCode := exitInterrupted
		for delay := linkDelay / 2; exitCode != exitSuccess; delay += linkDelay {
			exitCode = f.runInterrupted(delay, func() {}, "bucket", "update", "runs", "--range-guard=false")
			time.Sleep(time.Second)
			bucket, err := store.GetBucket(t.Context(), "runs")
			require.NoError(t, err)
			if bucket.IsRangeGuardDisabled {
				require.Contains(t, []int{exitSuccess, exitOutcomeUnknown}, exitCode, "interrupted after %s", delay)
			} else {
				require.Contains(t, []int{exitInterrupted, exitOutcomeUnknown}, exitCode, "interrupted after %s", delay)
			}
			reset := client.BucketUpdate{IsRangeGuardDisabled: new(false)}
			require.NoError(t, store.UpdateBucket(t.Context(), "runs", reset))
		}
	})
}

func TestShorterRetentionNeedsForceWhileVersionsAreRetained(t *testing.T) {
	for name, test := range map[string]struct{ initial, shorter []string }{
		"lower retention":            {[]string{"--retain", "30d"}, []string{"--retain", "1s"}},
		"end of retention":           {[]string{"--retain", "30d"}, []string{"--retain", "0"}},
		"retention after versioning": {[]string{"--versioning", "enabled"}, []string{"--retain", "1s"}},
		"end of versioning":          {[]string{"--versioning", "enabled"}, []string{"--versioning", "disabled"}},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				updateBucket := func(expectedExitCode int, flags ...string) string {
					arguments := append([]string{"bucket", "update", "runs"}, flags...)
					return f.runCommand(expectedExitCode, arguments...).stderr
				}
				updateBucket(exitSuccess, test.initial...)
				updateBucket(exitSuccess, test.shorter...)
				updateBucket(exitSuccess, "--retain", "0")
				updateBucket(exitSuccess, test.initial...)
				for _, key := range []string{"runs/a", "runs/b"} {
					f.runCommand(exitSuccess, "put", "-", key)
					f.runCommand(exitSuccess, "rm", key)
				}

				refusal := updateBucket(exitPreconditionFailed, test.shorter...)
				require.Contains(t, refusal, "2 retained versions (14 B)")
				require.Contains(t, refusal, "--force")
				time.Sleep(time.Minute)
				f.runCommand(exitSuccess, "undelete", "runs/a")

				updateBucket(exitSuccess, append(test.shorter, "--force")...)
				f.runCommand(exitNotFound, "undelete", "runs/b")
			})
		})
	}
}

func TestBucketReadAuditSetting(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "bucket", "create", "audited", "--audit-reads")
		require.Contains(t, f.runCommand(exitSuccess, "bucket", "list").stdout, "audited  (audits reads)\n")
		f.runCommand(exitSuccess, "bucket", "update", "audited", "--audit-reads=false")
		f.runCommand(exitSuccess, "bucket", "update", "runs", "--audit-reads")
		listing := f.runCommand(exitSuccess, "bucket", "list").stdout
		require.Contains(t, listing, "runs  (audits reads)\n")
		require.Contains(t, listing, "audited\n")
	})
}
