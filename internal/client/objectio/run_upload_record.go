package objectio

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxConcurrentRecordChunks bounds the chunks of a commit record in flight. They all go to one shard.
const maxConcurrentRecordChunks = 16

// SupportsCommitRecords requires that a bucket has been resolved.
func (c *Client) SupportsCommitRecords() bool {
	return c.GetSettings().GetEffectiveRevision() >= protocol.Revision5
}

// getManifestShardID requires a prefix as the key of t.
func (c *Client) getManifestShardID(t Target) protocol.ShardID {
	t.Key += runfence.ManifestName
	return c.GetShardID(t)
}

func (u *RunUpload) getManifestShardID() protocol.ShardID {
	return u.client.getManifestShardID(u.target)
}

// forEachChunk calls visit concurrently for the indexes from start to end, exclusive, and returns its first error.
func forEachChunk(ctx context.Context, start, end uint32, visit func(context.Context, uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRecordChunks)
	for index := start; index < end; index++ {
		group.Go(func() error { return visit(ctx, index) })
	}
	return group.Wait()
}

// RecordCommit stores content with the parts of the members, and has every shard keep those for multipart_timeout.
// filesHash is that of CommitRecord. It fails with ErrNotFound if intent has ended, and with
// ErrPreconditionFailed if another access key has recorded other files. Only ForgetLostMembers may run beside it.
func (u *RunUpload) RecordCommit(
	ctx context.Context, content *protocol.CommitRecordContent, filesHash uint64, intent Condition,
) error {
	content.Uploads = u.describeUploads()
	encoded, err := content.MarshalVT()
	if err != nil {
		return err
	}
	chunks := slices.Collect(slices.Chunk(encoded, protocol.RecordChunkBytes))
	checksum := xxh3.Hash128(encoded).Bytes()
	record := &protocol.CommitRecord{Checksum: checksum[:], ChunkCount: uint32(len(chunks)), FilesHash: filesHash}
	manifestShardID := u.getManifestShardID()
	sendChunk := func(ctx context.Context, index uint32) (uint64, error) {
		chunk := &protocol.CommitRecordChunk{
			Record: record, Index: index, Data: chunks[index], IntentIndex: intent.intentIndex,
		}
		return u.extendTimeout(ctx, manifestShardID, chunk)
	}
	var renewer errgroup.Group
	renewer.Go(func() error {
		return forEachShard(ctx, u.listUsedShards(), func(ctx context.Context, shardID protocol.ShardID) (err error) {
			if u.usesStageTimeout && (shardID != manifestShardID) {
				_, err = u.extendTimeout(ctx, shardID, nil)
			}
			return err
		})
	})
	lastIndex := record.ChunkCount - 1
	err = forEachChunk(ctx, 0, lastIndex, func(ctx context.Context, index uint32) error {
		_, err := sendChunk(ctx, index)
		return err
	})
	if err == nil {
		u.recordedID, err = sendChunk(ctx, lastIndex)
	}
	return u.target.wrapError("record the commit of", cmp.Or(err, renewer.Wait()))
}

// extendTimeout renews the run upload of a shard for multipart_timeout, and returns its ID. chunk may be nil.
func (u *RunUpload) extendTimeout(
	ctx context.Context, shardID protocol.ShardID, chunk *protocol.CommitRecordChunk,
) (runUploadID uint64, _ error) {
	return u.proposeCommand(ctx, shardID, u.target.Key, &protocol.Command{
		RunUpload: &protocol.RunUploadName{Prefix: u.target.Key},
		Operation: &protocol.Command_RenewRunUpload{RenewRunUpload: &protocol.RenewRunUpload{RecordChunk: chunk}},
	})
}

// ForgetRecordedShard follows the commit of the manifest, which has closed the run upload that holds the record.
func (u *RunUpload) ForgetRecordedShard() { u.recordClosing(u.getManifestShardID(), u.recordedID) }

func (u *RunUpload) describeUploads() (uploads []*protocol.RecordedUpload) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for key, upload := range u.uploads {
		uploads = append(uploads, &protocol.RecordedUpload{
			Key: key, PartCount: uint32(len(upload.contentParts)), PartsChecksum: hashParts(upload.contentParts),
		})
	}
	return uploads
}

// hashParts returns RecordedUpload.parts_checksum. An element of parts may be nil.
func hashParts(parts []*protocol.Part) []byte {
	var encoded []byte
	for _, part := range parts {
		encoded = append(binary.BigEndian.AppendUint64(encoded, part.GetSize()), part.GetChecksum()...)
	}
	checksum := xxh3.Hash128(encoded).Bytes()
	return checksum[:]
}

// CommitRecordID identifies one commit record of a prefix.
type CommitRecordID struct {
	target Target
	// ownerKeyID is empty for the caller's access key.
	ownerKeyID string
	checksum   []byte
}

// CommitRecord is a result of ReadCommitRecord.
type CommitRecord struct {
	ID      CommitRecordID
	Content protocol.CommitRecordContent
}

// ListCommitRecords returns those of all access keys whose prefixes begin with prefix, with one request to each
// metadata server. After a change of leader, it may return a record twice.
func (c *Client) ListCommitRecords(ctx context.Context, bucket, prefix string) (ids []CommitRecordID, _ error) {
	t, err := c.resolveTarget(ctx, bucket, prefix)
	if (err != nil) || !c.SupportsCommitRecords() {
		return nil, err
	}
	var mutex sync.Mutex
	query := func(send sendFunction, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		records, redirects, err := listServerRecords(send, t, shardIDs)
		mutex.Lock()
		defer mutex.Unlock()
		for _, record := range records {
			id := CommitRecordID{target: t, ownerKeyID: record.Name.GetOwnerKeyId(), checksum: record.RecordChecksum}
			id.target.Key = record.Name.GetPrefix()
			ids = append(ids, id)
		}
		return redirects, err
	}
	err = c.queryShards(ctx, t.bucketID, ListShardIDs(c.GetSettings().ShardCount), query)
	return ids, t.wrapError("list the commit records of", err)
}

// listServerRecords returns at least the commit records below t of the shards that one server does not redirect.
func listServerRecords(
	send sendFunction, t Target, shardIDs []protocol.ShardID,
) (records []*protocol.RunUploadSummary, redirects []*protocol.Redirect, _ error) {
	request := &protocol.ListRunUploadsRequest{BucketId: t.bucketID, Prefix: t.Key}
	request.RecordShardIds = slices.Clone(shardIDs)
	for len(request.RecordShardIds) > 0 {
		response := &protocol.ListRunUploadsResponse{}
		err := send(protocol.Method_LIST_RUN_UPLOADS, request, response)
		if err != nil {
			return nil, nil, err
		}
		records = append(records, response.RunUploads...)
		redirects = append(redirects, response.Redirects...)
		if response.NextAfter == nil {
			break
		}
		request.After = response.NextAfter
		request.RecordShardIds = slices.DeleteFunc(request.RecordShardIds, func(id protocol.ShardID) bool {
			return isRedirected(redirects, id)
		})
	}
	return records, redirects, nil
}

// DiscardCommitRecord keeps the members, and any later record. Another owner's record needs a write grant.
func (c *Client) DiscardCommitRecord(ctx context.Context, id CommitRecordID) error {
	command := &protocol.Command{
		RunUpload: &protocol.RunUploadName{Prefix: id.target.Key, OwnerKeyId: id.ownerKeyID},
		Operation: &protocol.Command_AbortRunUpload{
			AbortRunUpload: &protocol.AbortRunUpload{RecordChecksum: id.checksum},
		},
	}
	_, err := c.proposeToShard(ctx, c.getManifestShardID(id.target), id.target, command, ErrUnavailable)
	return id.target.wrapError("discard the commit record of", err)
}

// ReadCommitRecord returns nil if the run upload has no record, or loses it during the call.
func (u *RunUpload) ReadCommitRecord(ctx context.Context) (*CommitRecord, error) {
	readChunk := func(ctx context.Context, index uint32) (*protocol.ListMembersResponse, error) {
		request := u.newListMembersRequest()
		request.ShardId, request.RecordChunkIndex = u.getManifestShardID(), &index
		response := &protocol.ListMembersResponse{}
		return response, u.client.queryQueuedShard(
			ctx, u.target.bucketID, request.ShardId, protocol.Method_LIST_MEMBERS, request, response)
	}
	first, err := readChunk(ctx, 0)
	record := first.CommitRecord
	if (err != nil) || (record.GetChunkCount() == 0) {
		return nil, err
	}
	chunks := make([][]byte, min(record.ChunkCount, protocol.MaxRecordChunkCount))
	chunks[0] = first.RecordChunk
	err = forEachChunk(ctx, 1, uint32(len(chunks)), func(ctx context.Context, index uint32) error {
		response, err := readChunk(ctx, index)
		chunks[index] = response.RecordChunk
		return err
	})
	encoded := slices.Concat(chunks...)
	checksum := xxh3.Hash128(encoded).Bytes()
	if (err != nil) || !bytes.Equal(checksum[:], record.Checksum) {
		return nil, err
	}
	decoded := &CommitRecord{ID: CommitRecordID{target: u.target, checksum: record.Checksum}}
	err = decoded.Content.UnmarshalVT(encoded)
	if err != nil {
		return nil, err
	}
	return decoded, nil
}

// RestoreUpload gives the member of recorded.Key the content of its record, if it still has the recorded parts.
func (u *RunUpload) RestoreUpload(ctx context.Context, recorded *protocol.RecordedUpload, content Content) (err error) {
	member, _ := u.getMember(recorded.Key)
	if member.uploadID == nil {
		return nil
	}
	member.parts, err = u.client.listFinishedParts(ctx, u.makeTarget(recorded.Key), member.uploadID, "")
	if errors.Is(err, ErrUploadNotFound) {
		return nil
	}
	if (err != nil) || (recorded.PartCount == 0) || (int(recorded.PartCount) > len(member.parts)) {
		return err
	}
	for index := range recorded.PartCount {
		member.contentParts = append(member.contentParts, member.parts[index+1])
	}
	if bytes.Equal(hashParts(member.contentParts), recorded.PartsChecksum) {
		member.content = content
		u.setMember(recorded.Key, member)
	}
	return nil
}
