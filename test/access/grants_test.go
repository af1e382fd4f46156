package access

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// runsBucketID belongs to the fixture's only bucket.
const runsBucketID = protocol.SiblingGroupFlag | 1

var (
	readGrant   = admin.Grant{Bucket: "runs", Prefix: "seq1", CanRead: true}
	createGrant = admin.Grant{Bucket: "runs", Prefix: "seq1", CanCreate: true}
	writeGrant  = admin.Grant{Bucket: "runs", Prefix: "seq1", CanWrite: true}
	// stripedContent exceeds inline_limit, so it passes through the storage servers.
	stripedContent = testutil.GenerateBytes(100 << 10)
)

func (f *fixture) newClient(credential rpc.Credential) *client.Client {
	clientConfig := f.clientConfig
	clientConfig.AccessKey = credential.KeyID
	clientConfig.SecretKey = credential.Secret
	store, err := client.New(clientConfig)
	require.NoError(f, err)
	f.Cleanup(func() { store.Close() })
	return store
}

func (f *fixture) newClientWithGrants(grants ...admin.Grant) *client.Client {
	return f.newClient(f.createKey("restricted", false, grants...))
}

func (f *fixture) putObject(store *client.Client, key string, options client.PutOptions) (client.ObjectInfo, error) {
	return store.Put(f.Context(), "runs", key, bytes.NewReader(stripedContent), options)
}

func (f *fixture) putKeys(store *client.Client, keys ...string) (last client.ObjectInfo) {
	for _, key := range keys {
		var err error
		last, err = f.putObject(store, key, client.PutOptions{})
		require.NoError(f, err)
	}
	return last
}

func (f *fixture) readObject(store *client.Client, key string) error {
	reader, err := store.Get(f.Context(), "runs", key, client.GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	return getError(io.ReadAll(reader))
}

func getError[Result any](_ Result, err error) error { return err }

func (f *fixture) requireAccess(isAllowed bool, err error) {
	f.Helper()
	if isAllowed {
		require.NoError(f, err)
	} else {
		require.ErrorIs(f, err, client.ErrPermissionDenied)
	}
}

func (f *fixture) getShardID(key string) protocol.ShardID {
	view, err := f.cluster.NewRouter("admin").Refresh(f.Context())
	require.NoError(f, err)
	return protocol.ComputeShardID(runsBucketID, key, view.Settings().ShardCount)
}

func TestPrefixGrantsLimitNativeOperations(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		ctx := f.Context()
		owner := f.newClient(f.user)
		for index, grant := range []admin.Grant{readGrant, createGrant, writeGrant} {
			store := f.newClientWithGrants(grant)
			for _, prefix := range []string{"seq1/", "seq10/", ""} {
				mayRead := (prefix == "seq1/") && !grant.CanWrite
				mayCreate := (prefix == "seq1/") && !grant.CanRead
				mayWrite := (prefix == "seq1/") && grant.CanWrite
				key := fmt.Sprint(prefix, index)
				existing := f.putKeys(owner, key)
				upload, err := owner.CreateUpload(ctx, "runs", key, client.UploadOptions{})
				require.NoError(f, err)

				f.requireAccess(mayRead, f.readObject(store, key))
				f.requireAccess(mayCreate, getError(f.putObject(store, key+".new", client.PutOptions{})))
				f.requireAccess(mayCreate, getError(store.Resolve(ctx, "runs", key, existing.WriteID)))
				identity := client.Identity{WriteID: existing.WriteID}
				f.requireAccess(mayCreate, getError(store.GetOutcome(ctx, "runs", key, identity)))
				ownUpload, err := store.CreateUpload(ctx, "runs", key, client.UploadOptions{})
				f.requireAccess(mayCreate, err)
				if mayCreate {
					require.NoError(f, store.AbortUpload(ctx, "runs", key, ownUpload.UploadID))
				}
				f.requireAccess(mayCreate, getError(store.GetUpload(ctx, "runs", key, upload.UploadID)))
				f.requireAccess(mayWrite, store.AbortUpload(ctx, "runs", key, upload.UploadID))
				for _, condition := range []client.Condition{{IfVersion: existing.Version}, {IfExists: true}, {}} {
					f.requireAccess(
						mayWrite, getError(f.putObject(store, key, client.PutOptions{Condition: condition})),
					)
				}
				f.requireAccess(mayWrite, getError(store.Delete(ctx, "runs", key, client.DeleteOptions{})))
				current, _ := owner.Stat(ctx, "runs", key)
				require.Equal(f, !mayWrite, current.Version == existing.Version)
			}
		}
		for _, grant := range []admin.Grant{
			{Bucket: "*", CanCreate: true}, {Bucket: "*", Prefix: "a", CanWrite: true},
		} {
			f.requireAccess(false, f.newClientWithGrants(grant).CreateBucket(ctx, "other", client.BucketOptions{}))
		}
	})
}

func TestCreateGrantHasOneWinnerAndRetriesKeepTheirOutcomes(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		const key = "seq1/a"
		store := f.newClientWithGrants(admin.Grant{Bucket: "runs", CanCreate: true})
		type write struct {
			options client.PutOptions
			info    client.ObjectInfo
			err     error
		}
		writes := make([]write, 8)
		var group sync.WaitGroup
		for index := range writes {
			w := &writes[index]
			w.options.WriteID = protocol.NewUUIDv7(time.Now())
			group.Go(func() { w.info, w.err = f.putObject(store, key, w.options) })
		}
		group.Wait()
		requireSameOutcomes := func() {
			winnerCount := 0
			for _, w := range writes {
				info, err := f.putObject(store, key, w.options)
				f.requireAccess(w.err == nil, err)
				require.Equal(f, w.info.Version, info.Version)
				if err == nil {
					winnerCount++
				}
			}
			require.Equal(f, 1, winnerCount)
		}
		f.cluster.GetLeader(f.getShardID(key)).Kill()
		requireSameOutcomes()
		require.NoError(f, getError(f.newClient(f.user).Delete(f.Context(), "runs", key, client.DeleteOptions{})))
		requireSameOutcomes()
		require.ErrorIs(f, f.readObject(store, key), client.ErrNotFound)
	})
}

func TestListingsAndWatchesOmitKeysOutsideGrants(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		owner := f.newClient(f.user)
		store := f.newClientWithGrants(createGrant,
			admin.Grant{Bucket: "runs", Prefix: "lab/a/", CanRead: true},
			admin.Grant{Bucket: "*", Prefix: "x*", CanRead: true},
			admin.Grant{Bucket: "runs", Prefix: "seq2", CanWrite: true},
			admin.Grant{Bucket: "other", CanRead: true})
		expectedKeys := []string{"lab/a/1", "seq1", "seq1/1", "seq1/2", "x", "xy/1"}
		allKeys := append([]string{"a", "lab/a", "lab/b/1", "seq1.txt", "seq10/1", "seq2/1", "z/1"}, expectedKeys...)
		f.putKeys(owner, allKeys...)
		listKeys := func(options client.ListOptions) (keys []string) {
			for entry, err := range store.List(f.Context(), "runs", options) {
				require.NoError(f, err)
				keys = append(keys, entry.Key)
			}
			return keys
		}
		require.Equal(f, expectedKeys, listKeys(client.ListOptions{}))
		require.Equal(f, expectedKeys, listKeys(client.ListOptions{Limit: 1}))
		require.Equal(f, []string{"lab/", "seq1", "seq1/", "x", "xy/"}, listKeys(client.ListOptions{Delimiter: "/"}))
		require.Equal(f, []string{"lab/a/"}, listKeys(client.ListOptions{Prefix: "lab/", Delimiter: "/"}))
		f.requireAccess(false, getError(store.ListPage(f.Context(), "runs", client.ListOptions{Prefix: "seq2/"})))

		watcher, err := store.Watch(f.Context(), "runs", client.WatchOptions{})
		require.NoError(f, err)
		defer watcher.Close()
		require.ElementsMatch(f, expectedKeys, f.readWatchedKeys(watcher), "the initial scan")
		f.putKeys(owner, allKeys...)
		require.ElementsMatch(f, expectedKeys, f.readWatchedKeys(watcher), "the change log")
		options := client.WatchOptions{Prefix: "seq2/", SkipExisting: true}
		f.requireAccess(false, getError(store.Watch(f.Context(), "runs", options)))
	})
}

// readWatchedKeys returns the keys that watcher reports within 5 s.
func (f *fixture) readWatchedKeys(watcher *client.Watcher) (keys []string) {
	ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
	defer cancel()
	for {
		objects, err := watcher.ReadObjects(ctx)
		if err != nil {
			require.ErrorIs(f, err, context.DeadlineExceeded)
			return keys
		}
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
	}
}

func TestCreateGrantResumesPublish(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"a", "b", "c", "d"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), stripedContent, 0o600))
	}
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClientWithGrants(createGrant)
		f.putKeys(store, "seq1/run/a")
		require.NoError(f, getError(f.putObject(store, "seq1/run/b", client.PutOptions{IsImmutable: true})))
		for _, expectedCount := range []int{2, 0} {
			run, err := store.Publish(f.Context(), directory, "runs", "seq1/run", client.PublishOptions{})
			require.NoError(f, err)
			require.Equal(f, expectedCount, run.TransferredCount)
		}
		info, err := store.Stat(f.Context(), "runs", "seq1/run/a")
		require.NoError(f, err)
		require.True(f, info.IsImmutable)
		f.requireAccess(false, getError(store.Publish(f.Context(), directory, "runs", "seq2", client.PublishOptions{})))
	})
}

func TestMetadataServersIgnoreCallerFromAccessKey(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		const key = "seq2/a"
		version := f.putKeys(f.newClient(f.user), key).Version
		pool := f.newPool(f.createKey("instrument", false, createGrant), f.tlsConfig)
		time.Sleep(revocationDelay)
		caller := &protocol.Caller{KeyId: f.administrator.KeyID}
		command := &protocol.Command{BucketId: runsBucketID, Key: key, Caller: caller,
			Operation: &protocol.Command_ExtendRead{ExtendRead: &protocol.ExtendRead{Version: version}}}
		for method, message := range map[protocol.Method]rpc.Message{
			protocol.Method_PROPOSE: &protocol.ProposeRequest{
				ShardId: f.getShardID(key), Command: command, Caller: caller},
			protocol.Method_LOOKUP: &protocol.LookupRequest{
				BucketId: runsBucketID, Key: key, LeaderNodeId: 1, Guard: &protocol.GuardedLookup{ReaderId: 1}},
			protocol.Method_LIST_OBJECTS: &protocol.ListObjectsRequest{
				BucketId: runsBucketID, Prefix: key, Limit: 1, Caller: caller},
			protocol.Method_LIST_UPLOADS: &protocol.ListUploadsRequest{
				BucketId: runsBucketID, Prefix: key, Limit: 1, Caller: caller},
		} {
			for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
				_, err := pool.Call(f.Context(), node.Config.Address, rpc.Request{Method: method, Message: message})
				f.requireCode(protocol.Code_PERMISSION_DENIED, err)
			}
		}
	})
}

func TestStorageServersCheckPrefixGrants(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		fragmentID := protocol.NewFragmentID(protocol.NewAttemptID(runsBucketID, 0, time.Now()), 0)
		read := rpc.Request{
			Method: protocol.Method_READ_FRAGMENT, Message: &protocol.ReadFragmentRequest{FragmentId: fragmentID[:]},
		}
		write := rpc.Request{
			Method: protocol.Method_WRITE_FRAGMENT, Message: &protocol.WriteFragmentRequest{FragmentId: fragmentID[:]},
		}
		for grant, requests := range map[admin.Grant][]rpc.Request{
			readGrant: {write}, writeGrant: {read}, {Bucket: "other", CanCreate: true}: {read, write},
		} {
			pool := f.newPool(f.createKey("restricted", false, grant), f.tlsConfig)
			time.Sleep(revocationDelay)
			for _, node := range f.cluster.ListNodes(config.RoleStorage) {
				for _, request := range requests {
					_, err := pool.Call(f.Context(), node.Config.Address, request)
					f.requireCode(protocol.Code_PERMISSION_DENIED, err)
				}
			}
		}
	})
}

// A node of v0.2.0 reads only can_read and can_write, and applies them to the whole bucket.
func TestPrefixGrantSetsNoBucketPermission(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		grants := []admin.Grant{readGrant, createGrant, writeGrant, {Bucket: "runs", CanCreate: true}}
		credential := f.createKey("restricted", false, grants...)
		router := f.cluster.NewRouter("admin")
		view, err := router.Refresh(f.Context())
		require.NoError(f, err)
		require.Equal(f, grants, admin.ConvertKey(view.Key(credential.KeyID)).Grants)
		for _, grant := range view.Key(credential.KeyID).Grants {
			require.False(f, grant.CanRead || grant.CanWrite)
		}
		for _, prefix := range []string{"a/*/b", "\xff", string(make([]byte, protocol.MaxKeyBytes+1))} {
			invalid := []admin.Grant{{Bucket: "runs", Prefix: prefix, CanRead: true}}
			_, err := admin.CreateKey(f.Context(), router, "invalid", false, invalid)
			f.requireCode(protocol.Code_INVALID_ARGUMENT, err)
		}
	})
}
