package cli

import (
	"context"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
)

// linkDelay is the one-way delay of the links in these tests. Interruptions are that far apart.
const linkDelay = 5 * time.Millisecond

// runInterrupted runs a command line, cancels it after delay as a signal does, and returns its exit code.
// It calls beforeInterrupt just before that, even if the command has ended.
func (f *fixture) runInterrupted(delay time.Duration, beforeInterrupt func(), arguments ...string) int {
	ctx, cancel := context.WithCancel(f.t.Context())
	time.AfterFunc(delay, func() {
		beforeInterrupt()
		cancel()
	})
	app := &application{
		stdout: io.Discard, stderr: io.Discard, signals: absentSignals{},
		loadConfig: func(string) (client.Config, error) { return f.NewClientConfig("client"), nil },
	}
	exitCode := app.runCommandLine(ctx, append(arguments, "--config", "simulated.toml"))
	<-ctx.Done()
	return exitCode
}

func (f *fixture) delayClientLinks() {
	for _, node := range f.ListNodes(config.RoleMetadata) {
		f.Network.SetDelay("client", node.Config.Name, linkDelay)
		f.Network.SetDelay(node.Config.Name, "client", linkDelay)
	}
}

func (f *fixture) listKeys(store *client.Client, prefix string) (keys []string) {
	for entry, err := range store.List(f.t.Context(), "runs", client.ListOptions{Prefix: prefix + "/"}) {
		require.NoError(f.t, err)
		keys = append(keys, strings.TrimPrefix(entry.Key, prefix+"/"))
	}
	return keys
}

func TestInterruptedPublishDeniesNoCommittedManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.delayClientLinks()
		store := f.NewClient("observer")
		directory := writeRunDirectory(t)
		exitCodes := map[int]bool{}
		// The round trips of a publish depend on the shards of its prefix, so one pass may miss the commit.
		for step, passCount, delay := 0, 0, linkDelay/2; passCount < 3; step++ {
			prefix := strconv.Itoa(step)
			exitCode := f.runInterrupted(delay, func() {}, "publish", directory, "runs/"+prefix)
			exitCodes[exitCode] = true
			time.Sleep(time.Second)
			if exitCode == exitInterrupted {
				require.NotContains(t, f.listKeys(store, prefix), client.ManifestName, "interrupted after %s", delay)
			}
			delay += linkDelay
			if exitCode == exitSuccess {
				passCount++
				delay = linkDelay / 2
			}
		}
		require.Equal(t, map[int]bool{exitInterrupted: true, exitOutcomeUnknown: true, exitSuccess: true}, exitCodes)
	})
}

func TestInterruptedPublishDeniesNoCommitThatTheClusterFinishes(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.delayClientLinks()
		store := f.NewClient("observer")
		require.NoError(t, store.CreateBucket(t.Context(), "once", client.BucketOptions{IsWriteOnce: true}))
		directory := writeRunDirectory(t)
		var exitCodes []int
		for delay := linkDelay / 2; !slices.Contains(exitCodes, exitSuccess); delay += linkDelay {
			destination := "once/" + strconv.Itoa(len(exitCodes))
			exitCodes = append(exitCodes, f.runInterrupted(delay, func() {}, "publish", directory, destination))
		}
		view, err := f.NewObjectClient("operator").RefreshView(t.Context())
		require.NoError(t, err)
		time.Sleep(2 * view.Settings().StageTimeout())
		require.Contains(t, exitCodes, exitOutcomeUnknown)
		for index, exitCode := range exitCodes {
			if exitCode == exitInterrupted {
				_, err := store.Stat(t.Context(), "once", strconv.Itoa(index)+"/"+client.ManifestName)
				require.ErrorIs(t, err, client.ErrNotFound, "interruption %d", index)
			}
		}
	})
}

func TestInterruptedRemovalReportsDeletesThatMayStillCommit(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		store := f.NewClient("observer")
		f.delayClientLinks()
		exitCodes := map[int]bool{}
		for step := 0; !exitCodes[exitSuccess]; step++ {
			prefix := strconv.Itoa(step)
			_, err := store.Put(t.Context(), "runs", prefix+"/key", strings.NewReader(""), client.PutOptions{})
			require.NoError(t, err)
			// The simulated network holds the requests in transit until it is healed, as a proxy does.
			isolateClient := func() { f.Network.Isolate("client") }
			delay := time.Duration(2*step+1) * linkDelay / 2
			exitCode := f.runInterrupted(delay, isolateClient, "rm", "--recursive", "runs/"+prefix)
			exitCodes[exitCode] = true
			keys := f.listKeys(store, prefix)
			f.Network.Heal()
			time.Sleep(time.Second)
			if exitCode == exitInterrupted {
				require.Equal(t, keys, f.listKeys(store, prefix), "interrupted after %s", delay)
			}
		}
		require.Equal(t, map[int]bool{exitInterrupted: true, exitOutcomeUnknown: true, exitSuccess: true}, exitCodes)
	})
}

func TestInterruptedKeyCreationReportsUnrevokedKey(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var stderr strings.Builder
		app := &application{stdout: io.Discard, stderr: &stderr, signals: absentSignals{}}
		loadCount := 0
		app.loadConfig = func(string) (client.Config, error) {
			loadCount++
			// The second call follows the key's creation.
			if loadCount == 2 {
				cancel()
			}
			return f.NewClientConfig("client"), nil
		}
		path := filepath.Join(t.TempDir(), "absent", "client.toml")
		arguments := []string{"key", "create", "lost", "--admin", "--output", path, "--config", "simulated.toml"}
		require.Equal(t, exitOutcomeUnknown, app.runCommandLine(ctx, arguments))
		require.Contains(t, stderr.String(), "was created")
	})
}
