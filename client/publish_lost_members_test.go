package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
)

func TestPublishUntilUploadsLostMembersAgain(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				directory := writeRun(t, generateStagedRun())
				p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
				time.Sleep(settleTime)
				require.EqualValues(t, 31, f.listRunUploads(bucket)[0].FileCount)
				// That is one more than the parity fragments.
				for _, node := range f.ListNodes(config.RoleStorage)[:3] {
					node.Kill()
					node.ReplaceDisk(filesystem.NewMemory())
					require.NoError(t, node.Start())
				}
				time.Sleep(time.Minute)
				if isRestarted {
					p.stopPublisher()
					p = f.startPublisher(f.newClient("restarted"), bucket, directory, client.PublishOptions{})
				}
				writeMarker(t, directory)
				f.requirePublished(p, bucket, directory)
			})
		})
	}
}

func TestPublishUntilShowsNoFileBeforeItHasReplacedAbortedMembers(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		directory := writeRun(t, generateStagedRun())
		// The renewals, which would detect the abort, are stage_timeout apart.
		var isAborted atomic.Bool
		store := f.newHookedClient(func(method protocol.Method, _ []byte) {
			if (method != protocol.Method_WRITE_FRAGMENT) || !isAborted.Load() {
				return
			}
			_, err := f.store.Stat(f.ctx, writeOnceBucket, "run/"+instrument.MarkerName)
			if err == nil {
				_, err = f.store.Stat(f.ctx, writeOnceBucket, "run/reads")
				assert.NoError(t, err, "only the manifest may be uploaded once a file is visible")
			}
		})
		p := f.startPublisher(store, writeOnceBucket, directory, client.PublishOptions{})
		time.Sleep(settleTime)
		require.NoError(t, f.store.AbortRunUpload(f.ctx, f.listRunUploads(writeOnceBucket)[0]))
		isAborted.Store(true)
		writeMarker(t, directory)
		f.requirePublished(p, writeOnceBucket, directory)
	})
}
