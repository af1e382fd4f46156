package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// startLogBacklog limits the links between the metadata servers, and proposes twice as much as they carry for
// duration. The last proposal then waits for that long.
func (f *scanFixture) startLogBacklog(duration time.Duration) (wait func()) {
	const interval, keyBytes = 20 * time.Millisecond, 1000
	for _, from := range f.ListNodes(config.RoleMetadata) {
		for _, to := range f.ListNodes(config.RoleMetadata) {
			f.Network.SetBandwidth(from.Config.Name, to.Config.Name, keyBytes*int(time.Second/interval)/2)
		}
	}
	objects := f.NewObjectClient("load")
	var proposers sync.WaitGroup
	for index := range duration / interval {
		key := fmt.Sprint(strings.Repeat("k", keyBytes), int(index))
		proposers.Go(func() { assert.NoError(f.t, proposeIntent(f.ctx, objects, key+"/manifest.json")) })
		time.Sleep(interval)
	}
	return proposers.Wait
}

// proposeIntent sends one proposal, without admission.
func proposeIntent(ctx context.Context, objects *objectio.Client, key string) error {
	return objects.RunWithKey(ctx, "open intent of", bucket, key, func(target objectio.Target) error {
		command := &protocol.Command{Operation: &protocol.Command_OpenIntent{OpenIntent: &protocol.OpenIntent{}}}
		_, err := objects.ProposeCommand(ctx, target, command, objectio.ErrUnavailable)
		return err
	})
}

func TestStepsOfARunWaitWhileTheirShardCommits(t *testing.T) {
	runWithScanDelays(t, 1, protocol.Revision5, func(t *testing.T, f *scanFixture) {
		// With a third server, the congested leader would hand over.
		f.ListNodes(config.RoleMetadata)[0].Kill()
		time.Sleep(10 * time.Second)
		f.countKeys(bucket)
		objects := f.store.GetObjectClient()
		runCtx := admission.WithoutQueueBound(f.ctx)
		defer f.startLogBacklog(scanTestTimeout + time.Second)()
		startTime := time.Now()
		var steps sync.WaitGroup
		for name, runStep := range map[string]func() error{
			"proposal": func() error { return proposeIntent(runCtx, objects, "run/manifest.json") },
			"lookup": func() error {
				return objects.StatBatch(runCtx, bucket, []string{"a"}, false, func(int, objectio.KeyState) {})
			},
			"listing": func() error {
				_, err := objects.ListPage(runCtx, bucket, client.ListOptions{})
				return err
			},
		} {
			steps.Go(func() {
				assert.NoError(t, runStep(), name)
				assert.Greater(t, time.Since(startTime), scanTestTimeout, "the %s has met no backlog", name)
			})
		}
		assert.ErrorIs(t, proposeIntent(f.ctx, objects, "other/manifest.json"), context.DeadlineExceeded)
		steps.Wait()
	})
}

func TestStepsOfARunTimeOutWithoutAQuorum(t *testing.T) {
	runWithScanDelays(t, 1, protocol.Revision5, func(t *testing.T, f *scanFixture) {
		_, err := f.publishRun(writeUniformRun(t, 2, 1), "run")
		require.NoError(t, err)
		leader := f.getShardLeader("key")
		for _, server := range f.ListNodes(config.RoleMetadata) {
			if server != leader {
				f.Network.Isolate(server.Config.Name)
			}
		}
		startTime := time.Now()
		err = proposeIntent(admission.WithoutQueueBound(f.ctx), f.store.GetObjectClient(), "run/manifest.json")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.LessOrEqual(t, time.Since(startTime), 2*scanTestTimeout+admission.ProgressInterval)
	})
}
