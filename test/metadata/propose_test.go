package metadata_test

import (
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// newCommit returns a commit of a stripe on diskIDs, or of an inline object if there are none.
func (f *fixture) newCommit(key string, diskIDs ...protocol.DiskID) *protocol.Command {
	writeID := protocol.NewUUIDv7(time.Now())
	attemptID := protocol.NewAttemptID(f.bucketID, protocol.HashKey(f.bucketID, key), time.Now())
	commit := &protocol.Commit{
		Write: &protocol.Write{Id: writeID[:]}, Object: &protocol.Object{Size: 100}, InlineData: make([]byte, 100),
	}
	if len(diskIDs) > 0 {
		commit.InlineData = nil
		commit.Stripe = &protocol.Stripe{
			AttemptId: attemptID[:], Size: 100, DataFragmentCount: 1, DiskIds: diskIDs,
			Checksums: make([]uint64, len(diskIDs)),
		}
		commit.Span = &protocol.Span{
			Size: 100, Key: make([]byte, protocol.SpanKeyBytes), LastTag: make([]byte, protocol.ChunkTagBytes),
		}
	}
	return &protocol.Command{BucketId: f.bucketID, Key: key, Operation: &protocol.Command_Commit{Commit: commit}}
}

func (f *fixture) newRouterWithGrant(grant admin.Grant) *routing.Router {
	key, err := admin.CreateKey(f.t.Context(), f.router, "pipeline", false, []admin.Grant{grant})
	require.NoError(f.t, err)
	clientConfig := f.NewClientConfig("pipeline")
	clientConfig.AccessKey = key.ID
	clientConfig.SecretKey = key.Secret
	router, err := config.Client(clientConfig).NewRouter(nil)
	require.NoError(f.t, err)
	f.t.Cleanup(router.Close)
	return router
}

func TestClientKeysCannotActAsNodes(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		writer := f.newRouterWithGrant(admin.Grant{Bucket: "*", CanRead: true, CanWrite: true})
		for _, router := range []*routing.Router{writer, f.router} {
			for _, method := range []protocol.Method{
				protocol.Method_RAFT_MESSAGES, protocol.Method_RAFT_SNAPSHOT, protocol.Method_GET_GENESIS,
				protocol.Method_GET_WITNESS, protocol.Method_GET_VERDICTS,
			} {
				testutil.RequireCode(
					t, protocol.Code_PERMISSION_DENIED,
					router.CallGroup(f.newContext(10*time.Second), 0, rpc.Request{Method: method}),
				)
			}
			for _, command := range []*protocol.Command{
				{Operation: &protocol.Command_AbortAttempts{AbortAttempts: &protocol.AbortAttempts{}}},
				{Operation: &protocol.Command_ReplaceFragments{ReplaceFragments: &protocol.ReplaceFragments{}}},
				{Operation: &protocol.Command_SealBucket{SealBucket: &protocol.SealBucket{Generation: 1}}},
				{Operation: &protocol.Command_UnsealBucket{UnsealBucket: &protocol.UnsealBucket{Generation: 1}}},
				{Operation: &protocol.Command_Tick{Tick: &protocol.Tick{}}},
				{Operation: &protocol.Command_FenceDisks{FenceDisks: &protocol.FenceDisks{}}},
				{Operation: &protocol.Command_AcknowledgeDeletes{AcknowledgeDeletes: &protocol.AcknowledgeDeletes{}}},
			} {
				command.BucketId = f.bucketID
				command.Key = "key"
				_, err := f.proposeCommand(router, command)
				testutil.RequireCode(t, protocol.Code_PERMISSION_DENIED, err)
			}
		}
	})
}

func TestGrantsLimitEachRequest(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		version := f.putObject("key", 10).Version
		shardID := f.computeShardID("key")
		upload, err := f.store.CreateUpload(t.Context(), bucketName, "key", client.UploadOptions{})
		require.NoError(t, err)
		extend := &protocol.Command{
			BucketId: f.bucketID, Key: "key",
			Operation: &protocol.Command_ExtendRead{ExtendRead: &protocol.ExtendRead{Version: version}},
		}
		commit := f.newCommit("key")
		commit.GetCommit().Condition = &protocol.Condition{IfAbsent: true}
		readRequests := []rpc.Request{
			{Method: protocol.Method_LOOKUP, Message: &protocol.LookupRequest{BucketId: f.bucketID, Key: "key"}},
			{
				Method:  protocol.Method_LIST_OBJECTS,
				Message: &protocol.ListObjectsRequest{BucketId: f.bucketID, Limit: 1},
			},
			{
				Method:  protocol.Method_LIST_UPLOADS,
				Message: &protocol.ListUploadsRequest{BucketId: f.bucketID, Limit: 1},
			},
			{Method: protocol.Method_PROPOSE, Message: &protocol.ProposeRequest{ShardId: shardID, Command: extend}},
		}
		writeRequests := []rpc.Request{
			{Method: protocol.Method_PROPOSE, Message: &protocol.ProposeRequest{ShardId: shardID, Command: commit}},
			{
				Method:  protocol.Method_GET_OUTCOME,
				Message: &protocol.GetOutcomeRequest{BucketId: f.bucketID, Key: "key", Write: commit.GetCommit().Write},
			},
			{
				Method: protocol.Method_LIST_PARTS,
				Message: &protocol.ListPartsRequest{
					BucketId: f.bucketID, Key: "key", UploadId: decodeUploadID(t, upload.UploadID),
				},
			},
		}
		for _, grant := range []admin.Grant{
			{Bucket: "other", CanRead: true, CanWrite: true}, {Bucket: bucketName, CanRead: true},
			{Bucket: bucketName, CanWrite: true},
		} {
			router := f.newRouterWithGrant(grant)
			checkRequests := func(requests []rpc.Request, isGranted bool) {
				for _, request := range requests {
					err := router.CallGroup(f.newContext(10*time.Second), shardID, request)
					if isGranted && grant.Bucket == bucketName {
						require.NoError(t, err, "%s with %+v", request.Method, grant)
					} else {
						testutil.RequireCode(t, protocol.Code_PERMISSION_DENIED, err)
					}
				}
			}
			checkRequests(readRequests, grant.CanRead)
			checkRequests(writeRequests, grant.CanWrite)
		}
	})
}

func decodeUploadID(t *testing.T, uploadID string) []byte {
	id, err := uuid.Parse(uploadID)
	require.NoError(t, err)
	return id[:]
}

func TestInvalidCommitsAreRefused(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.ConfigureServer = func(server *config.Server) {
			if server.Name == "storage-1" || server.Name == "storage-2" {
				server.Machine = "shared"
			}
		}
		options.StorageCount = 7
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		view := f.refreshView()
		diskIDs := map[string]protocol.DiskID{}
		for _, disk := range view.Disks() {
			diskIDs[view.Node(disk.NodeId).Name] = disk.Id
		}
		tooLarge := f.newCommit("key")
		padded := f.newCommit("key")
		tooLarge.GetCommit().InlineData = make([]byte, protocol.MaxInlineBytes+1)
		tooLarge.GetCommit().Object.Size = protocol.MaxInlineBytes + 1
		unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), make([]byte, 1<<20))
		require.NoError(t, padded.GetCommit().Object.UnmarshalVT(unknownField))
		for expectedMessage, command := range map[string]*protocol.Command{
			"no operation":     {BucketId: f.bucketID, Key: "key"},
			"key is empty":     f.newCommit(""),
			"inline_data has":  tooLarge,
			"the limit is":     padded,
			"parity fragments": f.newCommit("key", diskIDs["storage-2"], diskIDs["storage-3"]),
			"both on machine":  f.newCommit("key", diskIDs["storage-1"], diskIDs["storage-2"], diskIDs["storage-3"]),
		} {
			_, err := f.proposeCommand(f.router, command)
			testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, err)
			require.ErrorContains(t, err, expectedMessage)
		}
		for _, shardID := range []protocol.ShardID{(f.computeShardID("key") + 1) % 4, 4, protocol.ControlGroupID} {
			request := rpc.Request{
				Method:  protocol.Method_PROPOSE,
				Message: &protocol.ProposeRequest{ShardId: shardID, Command: f.newCommit("key")},
			}
			testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, f.router.CallGroup(t.Context(), 0, request))
		}
		listing := &protocol.ListObjectsRequest{
			BucketId: f.bucketID, Limit: 1, ShardIds: []protocol.ShardID{protocol.ControlGroupID},
		}
		testutil.RequireCode(
			t, protocol.Code_INVALID_ARGUMENT,
			f.router.CallGroup(t.Context(), 0, rpc.Request{Method: protocol.Method_LIST_OBJECTS, Message: listing}),
		)
		_, err := f.store.Stat(t.Context(), bucketName, "key")
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}

func TestRetriedCommitGetsItsOutcomeAfterTheMapChanged(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 8 }, func(t *testing.T, f *fixture) {
		command := f.newCommit("striped", 1, 2, 3)
		first, err := f.proposeCommand(f.router, command)
		require.NoError(t, err)
		require.Equal(t, protocol.OutcomeKind_OUTCOME_KIND_COMMITTED, first.Outcome.Kind)
		require.NoError(t, admin.DrainDisk(t.Context(), f.router, 1))
		time.Sleep(10 * time.Second)

		retry, err := f.proposeCommand(f.router, command)
		require.NoError(t, err)
		require.True(t, first.Outcome.EqualVT(retry.Outcome))
	})
}

func TestNodesCannotProposeLeaderOperations(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		clientConfig := f.NewClientConfig("other-node")
		clientConfig.AccessKey = protocol.NodeKeyID
		clientConfig.SecretKey = f.listMetadataNodes()[0].Config.NodeSecrets[0]
		router, err := config.Client(clientConfig).NewRouter(nil)
		require.NoError(t, err)
		defer router.Close()
		_, err = f.proposeCommand(router, &protocol.Command{
			Operation: &protocol.Command_AbortAttempts{AbortAttempts: &protocol.AbortAttempts{}},
		})
		require.NoError(t, err)
		tick := &protocol.Tick{
			ElapsedMs: 1000, ReadLeaseMs: 1, StageTimeoutMs: 1, MultipartTimeoutMs: 1, WriteIdRetentionMs: 1,
		}
		_, err = f.proposeCommand(router, &protocol.Command{Operation: &protocol.Command_Tick{Tick: tick}})
		testutil.RequireCode(t, protocol.Code_PERMISSION_DENIED, err)
	})
}
