package access

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// findKey returns a key with prefix that belongs to shard 0, or that does not.
func (f *fixture) findKey(prefix string, isInShard bool) string {
	for index := 0; ; index++ {
		key := fmt.Sprint(prefix, index)
		if (f.getShardID(key) == 0) == isInShard {
			return key
		}
	}
}

// proposeBatch sends a batch to shard 0.
func (f *fixture) proposeBatch(credential rpc.Credential, command *protocol.Command) ([]*protocol.MemberResult, error) {
	command.BucketId = runsBucketID
	command.Key = command.GetMember(0).Key
	result := &protocol.CommandResult{}
	_, err := f.newPool(credential, f.tlsConfig).Call(f.Context(), f.cluster.GetLeader(0).Config.Address, rpc.Request{
		Method: protocol.Method_PROPOSE, Message: &protocol.ProposeRequest{Command: command}, Response: result,
	})
	return result.MemberResults, err
}

func (f *fixture) lookUpBatch(credential rpc.Credential, keys ...string) error {
	request := &protocol.LookupBatchRequest{BucketId: runsBucketID, LocatesContent: true}
	request.EncodeKeys(keys)
	_, err := f.newPool(credential, f.tlsConfig).Call(f.Context(), f.cluster.GetLeader(0).Config.Address, rpc.Request{
		Method: protocol.Method_LOOKUP_BATCH, Message: request,
	})
	return err
}

func newWrite() *protocol.Write {
	id := client.NewWriteID()
	return &protocol.Write{Id: id[:]}
}

func newDeleteBatch(keys ...string) *protocol.Command {
	batch := &protocol.DeleteBatch{Write: newWrite()}
	for _, key := range keys {
		batch.Members = append(batch.Members, &protocol.DeleteMember{Key: key})
	}
	return &protocol.Command{Operation: &protocol.Command_DeleteBatch{DeleteBatch: batch}}
}

func newEmptyPack(keys ...string) *protocol.Command {
	pack := &protocol.CommitPack{Write: newWrite()}
	for _, key := range keys {
		pack.Members = append(pack.Members, &protocol.PackMember{Key: key, Object: &protocol.Object{}})
	}
	return &protocol.Command{Operation: &protocol.Command_CommitPack{CommitPack: pack}}
}

func TestEachMemberNeedsItsOwnGrantAndIsAudited(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		writable, creatable := f.findKey("seq1/", true), f.findKey("seq2/", true)
		otherWritable := f.findKey("seq1/z", true)
		f.putKeys(f.newClient(f.user), writable, otherWritable, creatable)
		otherGrant := admin.Grant{Bucket: "runs", Prefix: "seq2", CanCreate: true}
		credential := f.createKey("mixed", false, writeGrant, otherGrant)

		f.requireCode(protocol.Code_PERMISSION_DENIED,
			getError(f.proposeBatch(credential, newEmptyPack(writable, f.findKey("seq3/", true)))))
		f.requireCode(protocol.Code_PERMISSION_DENIED,
			getError(f.proposeBatch(credential, newDeleteBatch(writable, creatable))))
		f.requireCode(protocol.Code_INVALID_ARGUMENT,
			getError(f.proposeBatch(credential, newDeleteBatch(writable, f.findKey("seq1/z", false)))))

		reader := f.createKey("reader", false, readGrant)
		f.requireCode(protocol.Code_PERMISSION_DENIED, f.lookUpBatch(reader, writable, creatable))
		f.requireCode(protocol.Code_PERMISSION_DENIED, f.lookUpBatch(reader, writable, f.findKey("seq2/", false)))
		require.NoError(f, f.lookUpBatch(reader, writable, f.findKey("seq1/z", false)))
		require.NoError(f, f.lookUpBatch(reader, writable, otherWritable))

		results, err := f.proposeBatch(credential, newEmptyPack(writable, creatable))
		require.NoError(f, err)
		require.Equal(f, protocol.OutcomeKind_OUTCOME_KIND_COMMITTED, results[0].Outcome.Kind)
		require.True(f, results[1].Outcome.LacksWriteGrant)
		require.NoError(f, getError(f.proposeBatch(credential, newDeleteBatch(writable, otherWritable))))

		require.Subset(f, formatAuditLines(f.readAuditLog(f.cluster.ListNodes(config.RoleMetadata)[0])), []string{
			"overwrite,mixed,user,runs/" + writable, "delete,mixed,user,runs/" + writable,
			"delete,mixed,user,runs/" + otherWritable,
		})
	})
}
