package access

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (f *fixture) setReadAudit(auditsReads bool) {
	update := client.BucketUpdate{AuditsReads: &auditsReads}
	require.NoError(f, f.newClient(f.administrator).UpdateBucket(f.Context(), "runs", update))
	time.Sleep(revocationDelay)
}

// newRecordReader returns a function that summarizes the records that any server has added since its previous call.
func (f *fixture) newRecordReader() func() []string {
	isSeen := map[string]bool{}
	readNewRecords := func() (summaries []string) {
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			for _, line := range f.readAuditLines(node) {
				if !isSeen[line.ID] {
					fields := []string{
						line.Action, line.AccessKeyName + "@" + line.ClientAddress, line.Interface, line.Key,
						line.Operation, line.Reason,
					}
					summaries = append(summaries, strings.Join(strings.Fields(strings.Join(fields, " ")), " "))
				}
				isSeen[line.ID] = true
			}
		}
		slices.Sort(summaries)
		return slices.Compact(summaries)
	}
	readNewRecords()
	return readNewRecords
}

func (f *fixture) listPrefix(store *client.Client, prefix string) error {
	for _, err := range store.List(f.Context(), "runs", client.ListOptions{Prefix: prefix}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestAuditedBucketRecordsNativeRequests(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		creator := f.newClientWithGrants(createGrant)
		outsider := f.newClient(f.createKey("outsider", false, admin.Grant{Bucket: "other", CanRead: true}))
		time.Sleep(revocationDelay)
		sendRequests := func(key string) {
			ifAbsent := client.PutOptions{Condition: client.Condition{IfAbsent: true}}
			require.NoError(f, getError(f.putObject(store, key, ifAbsent)))
			require.NoError(f, f.readObject(store, key))
			require.ErrorIs(f, getError(store.Stat(f.Context(), "runs", "absent")), client.ErrNotFound)
			require.NoError(f, f.listPrefix(store, "seq1/"))
			watcher, err := store.Watch(f.Context(), "runs", client.WatchOptions{Prefix: "seq"})
			require.NoError(f, err)
			require.Contains(f, f.readWatchedKeys(watcher), key)
			watcher.Close()
			f.requireAccess(false, getError(f.putObject(creator, key, client.PutOptions{})))
			f.requireAccess(false, f.readObject(creator, "seq2/a"))
			f.requireAccess(false, f.listPrefix(creator, "seq3/"))
			f.requireAccess(false, getError(creator.Delete(f.Context(), "runs", "seq1/x", client.DeleteOptions{})))
			require.ErrorIs(f, f.readObject(outsider, key), client.ErrBucketNotFound)
		}
		readNewRecords := f.newRecordReader()
		sendRequests("seq1/before")
		require.Empty(f, readNewRecords())

		f.setReadAudit(true)
		sendRequests("seq1/\"}\n{")
		require.ElementsMatch(f, []string{
			"update_bucket operator@user", `create user@user seq1/"} {`, `read user@user seq1/"} {`,
			"stat user@user absent", "list user@user seq1/", "watch user@user seq",
			`refuse restricted@user seq1/"} { write AccessDenied`, "refuse restricted@user seq2/a read AccessDenied",
			"refuse restricted@user seq3/ read AccessDenied", "refuse restricted@user seq1/x write AccessDenied",
			`refuse outsider@user seq1/"} { AccessDenied`,
		}, readNewRecords())

		f.requireAccess(false, store.UpdateBucket(f.Context(), "runs", client.BucketUpdate{AuditsReads: new(false)}))
		f.requireAccess(false, creator.DeleteBucket(f.Context(), "runs"))
		require.Equal(f, []string{
			"refuse restricted@user delete_bucket AccessDenied", "refuse user@user update_bucket AccessDenied",
		}, readNewRecords())
		for _, sendRequest := range []func() error{
			func() error { return getError(outsider.Watch(f.Context(), "runs", client.WatchOptions{})) },
			func() error { return outsider.DeleteBucket(f.Context(), "runs") },
			func() error {
				return outsider.UpdateBucket(f.Context(), "runs", client.BucketUpdate{AuditsReads: new(false)})
			},
		} {
			require.ErrorIs(f, sendRequest(), client.ErrBucketNotFound)
			require.Equal(f, []string{"refuse outsider@user AccessDenied"}, readNewRecords())
		}
		f.setReadAudit(false)
		sendRequests("seq1/after")
		require.Equal(f, []string{"update_bucket operator@user"}, readNewRecords())
	})
}

func TestAuditedBucketRecordsS3Requests(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		f.putKeys(f.newClient(f.user), "seq1/get", "seq1/head", "seq1/link", "seq1/source")
		creator := f.createKey("creator", false, createGrant)
		f.setReadAudit(true)
		gateway := f.cluster.ListNodes(config.RoleGateway)[0].Config.Address
		link, err := f.newClient(creator).Presign(f.Context(), "runs", "seq1/link",
			client.PresignOptions{Endpoint: "http://" + gateway, Lifetime: time.Minute})
		require.NoError(f, err)
		parsedLink, err := url.Parse(link)
		require.NoError(f, err)
		getLink := func() int { return f.newHTTPGetter(nil)(gateway+parsedLink.RequestURI(), rpc.Credential{}) }
		copyObject := func(source string) int {
			return f.newHTTPGetter(func(request *http.Request, credential rpc.Credential) {
				request.Method = http.MethodPut
				request.Header.Set("X-Amz-Copy-Source", "/runs/"+source)
				signRequest(request, credential)
			})(gateway+"/runs/seq1/copy", creator)
		}
		readNewRecords := f.newRecordReader()

		require.Equal(f, http.StatusOK, f.sendS3Request(creator, http.MethodGet, "/runs/seq1/get"))
		require.Equal(f, http.StatusOK, f.sendS3Request(creator, http.MethodHead, "/runs/seq1/head"))
		require.Equal(f, http.StatusOK, f.sendS3Request(creator, http.MethodGet, "/runs?prefix=seq1"))
		require.Equal(f, http.StatusOK, copyObject("seq1/source"))
		require.Equal(f, http.StatusForbidden, copyObject("seq2/source"))
		require.Equal(f, http.StatusForbidden, f.sendS3Request(creator, http.MethodGet, "/runs/seq2/a"))
		swapped := rpc.Credential{KeyID: f.user.Secret, Secret: f.user.KeyID}
		require.Equal(f, http.StatusForbidden, f.sendS3Request(swapped, http.MethodGet, "/runs/seq2/b"))
		require.Equal(f, http.StatusOK, getLink())
		time.Sleep(2 * time.Minute)
		require.Equal(f, http.StatusForbidden, getLink())
		require.ElementsMatch(f, []string{
			"read creator@user s3 seq1/get", "stat creator@user s3 seq1/head", "list creator@user s3 seq1",
			"read creator@user s3 seq1/source", "create creator@user s3 seq1/copy",
			"refuse creator@user s3 seq2/source CopyObject AccessDenied",
			"refuse creator@user s3 seq2/a GetObject AccessDenied",
			"refuse @user s3 seq2/b authenticate InvalidAccessKeyId",
			"read creator@user s3_presigned seq1/link",
			"refuse creator@user s3_presigned seq1/link authenticate AccessDenied",
		}, readNewRecords())
	})
}

func TestEveryLookupPathRecordsItsCaller(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		version := f.putKeys(f.newClient(f.user), "key").Version
		f.setReadAudit(true)
		view, err := f.cluster.NewRouter("admin").Refresh(f.Context())
		require.NoError(f, err)
		bucketID := view.BucketByName("runs").Id
		leader := f.cluster.GetLeader(f.getShardID("key"))
		nodes := f.cluster.ListNodes(config.RoleMetadata)
		follower := nodes[(slices.Index(nodes, leader)+1)%len(nodes)]
		pool := f.newPool(f.user, f.tlsConfig)
		readNewRecords := f.newRecordReader()
		requireRecord := func(node *simcluster.Node, method protocol.Method, message rpc.Message) {
			f.Helper()
			_, err := pool.Call(f.Context(), node.Config.Address, rpc.Request{
				Method: method, Message: message,
				OnProvisional: func([]byte) { f.Error("a location preceded its record") },
			})
			require.NoError(f, err)
			require.Equal(f, []string{"read user@user key"}, readNewRecords())
		}
		lookUp := func(node *simcluster.Node, request *protocol.LookupRequest) {
			f.Helper()
			request.BucketId = bucketID
			request.Key = "key"
			request.Length = uint64(len(stripedContent))
			request.AcceptsSpans = true
			requireRecord(node, protocol.Method_LOOKUP, request)
		}
		lookUp(leader, &protocol.LookupRequest{Caller: &protocol.Caller{KeyId: f.administrator.KeyID}})
		lookUp(leader, &protocol.LookupRequest{AcceptsClaim: true})
		lookUp(leader, &protocol.LookupRequest{AcceptsProvisional: true, ForcesProvisional: true})
		lookUp(leader, &protocol.LookupRequest{WaitMs: 1000})
		lookUp(follower, &protocol.LookupRequest{LeaderNodeId: view.NodeByName(leader.Config.Name).Id})

		batch := &protocol.LookupBatchRequest{BucketId: bucketID, LocatesContent: true}
		batch.EncodeKeys([]string{"key"})
		requireRecord(leader, protocol.Method_LOOKUP_BATCH, batch)
		extension := &protocol.ExtendRead{Version: version, Length: 1, AcceptsSpans: true}
		requireRecord(leader, protocol.Method_PROPOSE, &protocol.ProposeRequest{
			ShardId: f.getShardID("key"),
			Command: &protocol.Command{
				BucketId: bucketID, Key: "key", Operation: &protocol.Command_ExtendRead{ExtendRead: extension},
			},
		})
	})
}

func TestReadsAreRefusedWhileTheirLogFails(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		f.putKeys(store, "key")
		require.NoError(f, store.CreateBucket(f.Context(), "other", client.BucketOptions{}))
		require.NoError(f, getError(store.Put(f.Context(), "other", "key", bytes.NewReader(nil), client.PutOptions{})))
		f.setReadAudit(true)
		readNewRecords := f.newRecordReader()
		setLogError := func(logErr error) {
			for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
				node.GetFileSystem().SetFaultHook(func(_ filesystem.Operation, name string) error {
					if strings.HasSuffix(name, ".jsonl") {
						return logErr
					}
					return nil
				})
			}
		}
		setLogError(syscall.EIO)
		ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
		defer cancel()
		_, err := store.Stat(ctx, "runs", "key")
		require.ErrorIs(f, err, client.ErrUnavailable)
		require.ErrorContains(f, err, "audit_log_directory")
		require.NoError(f, getError(store.Stat(f.Context(), "other", "key")))

		setLogError(nil)
		require.NoError(f, f.readObject(store, "key"))
		require.Contains(f, readNewRecords(), "read user@user key")
	})
}

// failAuditLog is a fault hook that fills the disk of the audit log.
func failAuditLog(_ filesystem.Operation, name string) error {
	if strings.HasSuffix(name, ".jsonl") {
		return syscall.ENOSPC
	}
	return nil
}

func TestReadsContinueWhileOneServersLogFails(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		f.putKeys(store, "key")
		f.setReadAudit(true)
		leader := f.cluster.GetLeader(f.getShardID("key"))
		leader.GetFileSystem().SetFaultHook(failAuditLog)
		defer leader.GetFileSystem().SetFaultHook(nil)
		for range 20 {
			ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
			_, err := store.Stat(ctx, "runs", "key")
			cancel()
			require.NoError(f, err)
			time.Sleep(time.Second)
		}
		require.NotSame(f, leader, f.cluster.GetLeader(f.getShardID("key")))

		status, err := f.cluster.GetStatus()
		require.NoError(f, err)
		require.Equal(f, admin.LevelDegraded, status.Verdict.Level)
		require.Regexp(f, "audit_log_directory.*: "+leader.Config.Name+"$", status.Verdict.Warnings[0])
		require.Regexp(f, leader.Config.Name+".* record of reads", status.ListProblems())
		leader.GetFileSystem().SetFaultHook(nil)
		time.Sleep(5 * time.Second)
		status, err = f.cluster.GetStatus()
		require.NoError(f, err)
		require.Empty(f, status.Verdict.Warnings)
	})
}

func TestReadAuditNeedsEveryServerAndGateway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.GatewayCount = 1
			simcluster.UseMinRevision(options)
		})
		store := cluster.NewClient("admin")
		require.NoError(t, store.CreateBucket(t.Context(), "runs", client.BucketOptions{}))
		update := client.BucketUpdate{AuditsReads: new(true)}
		cluster.UseLatestRevision()
		for _, role := range []string{config.RoleMetadata, config.RoleGateway} {
			require.ErrorContains(t, store.UpdateBucket(t.Context(), "runs", update), "v0.5.0")
			err := store.CreateBucket(t.Context(), "audited", client.BucketOptions{AuditsReads: true})
			require.ErrorContains(t, err, "v0.5.0")
			for _, node := range cluster.ListNodes(role) {
				require.NoError(t, node.Shutdown())
				require.NoError(t, node.Start())
				cluster.WaitUntilReady()
			}
			time.Sleep(10 * time.Second)
		}

		gateway := cluster.ListNodes(config.RoleGateway)[0]
		require.NoError(t, gateway.Shutdown())
		require.NoError(t, store.UpdateBucket(t.Context(), "runs", update))
		waitForReadAudit := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			return admin.WaitForReadAudit(ctx, cluster.NewRouter("admin"), "runs")
		}
		require.ErrorContains(t, waitForReadAudit(), gateway.Config.Name)
		require.NoError(t, gateway.Start())
		require.NoError(t, waitForReadAudit())
	})
}

func TestRefusedDeletionOfRetainedVersionIsRecorded(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		options := client.BucketOptions{Retention: time.Hour, AuditsReads: true}
		require.NoError(f, store.CreateBucket(f.Context(), "kept", options))
		info, err := store.Put(f.Context(), "kept", "key", bytes.NewReader(nil), client.PutOptions{})
		require.NoError(f, err)
		readNewRecords := f.newRecordReader()
		_, err = store.DeleteVersion(f.Context(), "kept", "key", info.VersionID, client.DeleteVersionOptions{})
		require.Error(f, err)
		require.Contains(f, readNewRecords(), "refuse user@user key delete_version AccessDenied")

		refusal, _ := errors.AsType[*client.Error](err)
		_, err = f.newClient(f.administrator).Resolve(f.Context(), "kept", "key", refusal.WriteID)
		require.NoError(f, err)
		require.Empty(f, readNewRecords(), "the resolution is no refusal")
	})
}

func TestStoppedServerLosesNoAnsweredRead(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		f.setReadAudit(true)
		readNewRecords := f.newRecordReader()
		var expected []string
		for nodeIndex, node := range f.cluster.ListNodes(config.RoleMetadata) {
			isGraceful := nodeIndex == 0
			for keyIndex := range 50 {
				time.Sleep(20 * time.Millisecond)
				key := fmt.Sprint(nodeIndex, "/", keyIndex)
				require.ErrorIs(f, getError(store.Stat(f.Context(), "runs", key)), client.ErrNotFound)
				expected = append(expected, "stat user@user "+key)
			}
			if isGraceful {
				require.NoError(f, node.Shutdown())
			} else {
				node.PowerOff()
			}
			require.NoError(f, node.Start())
			f.cluster.WaitUntilReady()
		}
		require.Subset(f, readNewRecords(), expected)
	})
}
