package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestUndeleteWithRunCheckRacesWithRemoval(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		f.Network.SetDefaultDelay(time.Millisecond)
		for delay := time.Duration(0); delay < 40*time.Millisecond; delay += 2 * time.Millisecond {
			prefix := delay.String()
			key := f.publishFiles(bucket, prefix, newTwoFileRun()).ManifestInfo.Key
			require.NoError(t, f.deleteKey(key))
			var removal sync.WaitGroup
			removal.Go(func() {
				time.Sleep(delay)
				_, err := f.store.DeletePrefix(f.ctx, bucket, prefix, client.DeletePrefixOptions{})
				if err != nil {
					assert.ErrorIs(t, err, client.ErrPreconditionFailed)
				}
			})
			time.Sleep(10 * time.Millisecond)
			_, err := f.store.UndeleteWithRunCheck(f.ctx, bucket, key, client.UndeleteOptions{})
			removal.Wait()
			if err != nil {
				require.ErrorIs(t, err, client.ErrRunIncomplete)
			}
			if f.verifyStoredRun(bucket, prefix) != nil {
				f.requireAbsent(key)
			}
		}
	})
}

// Download and DeletePrefix take a manifest without the content type for a run too, although a watch does not.
// Each request of the undelete takes 100 ms, so for some delay, the removal falls between its renewal and its commit.
func TestUndeleteOfManifestWithoutContentTypeRacesWithRemoval(t *testing.T) {
	for name, undelete := range map[string]func(f *fixture, store *client.Client, prefix string) error{
		"manifest": func(f *fixture, store *client.Client, prefix string) error {
			_, err := store.UndeleteWithRunCheck(f.ctx, bucket, prefix+"/manifest.json", client.UndeleteOptions{})
			return err
		},
		"prefix": func(f *fixture, store *client.Client, prefix string) error {
			_, err := store.UndeletePrefix(f.ctx, bucket, prefix, client.UndeletePrefixOptions{})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				f.setRetention(time.Hour)
				manifest := f.copyManifest("original", newRunFiles("reads", "content"))
				slowStore := f.newClient("undeleter")
				for _, node := range f.ListNodes(config.RoleMetadata) {
					f.Network.SetDelay("undeleter", node.Config.Name, 100*time.Millisecond)
				}
				var undeleteErr error
				for delay := 50 * time.Millisecond; delay < 2*time.Second; delay += 100 * time.Millisecond {
					prefix := "copies/" + delay.String()
					key := prefix + "/manifest.json"
					f.putData(prefix+"/reads", []byte("content"))
					f.putData(key, []byte(manifest))
					require.NoError(t, f.deleteKey(key))
					var call sync.WaitGroup
					call.Go(func() { undeleteErr = undelete(f, slowStore, prefix) })
					time.Sleep(delay)
					_, err := f.store.DeletePrefix(f.ctx, bucket, prefix, client.DeletePrefixOptions{})
					call.Wait()
					if err != nil {
						require.ErrorIs(t, err, client.ErrPreconditionFailed)
					}
					if f.verifyStoredRun(bucket, prefix) != nil {
						f.requireAbsent(key)
					}
				}
				require.NoError(t, undeleteErr, "the last removal must follow its undelete")

				_, err := f.undeletePrefix(bucket, "copies")
				require.NoError(t, err)
				watcher := f.startWatcher(client.WatchOptions{RunsOnly: true})
				require.Equal(t, []string{"original/manifest.json"}, f.readKeysWithin(watcher, 5*time.Second))
			})
		})
	}
}

func TestUndeleteWithRunCheckRestoresCopiedManifestAsFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const key = "analysis/input/manifest.json"
		f.setRetention(time.Hour)
		copied := f.copyManifest("input", newRunFiles("reads", "reads"))
		f.publishFiles(bucket, "analysis", newRunFiles("input/manifest.json", copied))
		require.NoError(t, f.deleteKey(key))
		_, err := f.store.UndeleteWithRunCheck(f.ctx, bucket, key, client.UndeleteOptions{})
		require.NoError(t, err)
		require.NoError(t, f.verifyStoredRun(bucket, "analysis"))
	})
}

func TestUndeleteWithRunCheckRepeatsFirstResultOfWriteID(t *testing.T) {
	const key = "run/manifest.json"
	deleteRunKeys := func(f *fixture, keys ...string) {
		f.publishFiles(bucket, "run", newRunFiles("reads", "reads"))
		for _, key := range keys {
			require.NoError(f.t, f.deleteKey(key))
		}
	}
	for name, test := range map[string]struct {
		prepareKey  func(*fixture, client.UndeleteOptions)
		expectedErr error
	}{
		"absent": {func(*fixture, client.UndeleteOptions) {}, client.ErrNotFound},
		"occupied": {
			func(f *fixture, _ client.UndeleteOptions) { f.putData(key, nil) }, client.ErrPreconditionFailed,
		},
		"incomplete": {
			func(f *fixture, _ client.UndeleteOptions) { deleteRunKeys(f, key, "run/reads") }, client.ErrRunIncomplete,
		},
		"complete": {func(f *fixture, _ client.UndeleteOptions) { deleteRunKeys(f, key) }, nil},
		"committed by Undelete": {func(f *fixture, options client.UndeleteOptions) {
			deleteRunKeys(f, key)
			_, err := f.store.Undelete(f.ctx, bucket, key, options)
			require.NoError(f.t, err)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				f.setRetention(time.Hour)
				options := client.UndeleteOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}}
				test.prepareKey(f, options)
				first, err := f.store.UndeleteWithRunCheck(f.ctx, bucket, key, options)
				require.ErrorIs(t, err, test.expectedErr)

				require.NoError(t, f.deleteKey(key))
				f.putData(key, []byte("other"))
				require.NoError(t, f.deleteKey(key))
				repeated, err := f.store.UndeleteWithRunCheck(f.ctx, bucket, key, options)
				require.ErrorIs(t, err, test.expectedErr)
				require.Equal(t, first, repeated)
				f.requireAbsent(key)
			})
		})
	}
}

func TestUndeleteWithRunCheckNeedsNoGrantOnEnclosingManifest(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		team := f.newClientWithGrants("team",
			admin.Grant{Bucket: bucket, Prefix: "team/", CanRead: true, CanWrite: true})
		deleteAndUndelete := func(key string) error {
			require.NoError(t, f.deleteKey(key))
			_, err := team.UndeleteWithRunCheck(f.ctx, bucket, key, client.UndeleteOptions{})
			return err
		}
		copied := f.copyManifest("input", newRunFiles("reads", "reads"))
		f.publishFiles(bucket, "team/analysis", newRunFiles("input/manifest.json", copied))
		f.putData("team/copy/manifest.json", []byte(copied))
		f.putData("manifest.json", nil)

		require.ErrorIs(t, deleteAndUndelete("team/copy/manifest.json"), client.ErrRunIncomplete)
		f.putData("team/copy/reads", []byte("reads"))
		require.NoError(t, deleteAndUndelete("team/copy/manifest.json"))
		require.NoError(t, deleteAndUndelete("team/analysis/input/manifest.json"))
	})
}
