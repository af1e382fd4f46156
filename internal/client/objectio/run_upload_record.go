package objectio

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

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

// RecordCommit stores content with the parts of the members, and has every shard keep those while it exists.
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
	record := &protocol.CommitRecord{
		Checksum: checksum[:], ChunkCount: uint32(len(chunks)), FilesHash: filesHash,
		ManifestBytes: content.ManifestBytes,
	}
	manifestShardID := u.getManifestShardID()
	sendChunk := func(ctx context.Context, index uint32) (uint64, error) {
		chunk := &protocol.CommitRecordChunk{
			Record: record, Index: index, Data: chunks[index], IntentIndex: intent.intentIndex,
		}
		return u.prepareShard(ctx, manifestShardID, chunk)
	}
	hasUnrecordedMember := u.findUnrecordedShards()
	var renewer errgroup.Group
	renewer.Go(func() error {
		return forEachShard(ctx, u.listUsedShards(), func(ctx context.Context, shardID protocol.ShardID) (err error) {
			if (u.usesStageTimeout || hasUnrecordedMember[shardID]) && (shardID != manifestShardID) {
				_, err = u.prepareShard(ctx, shardID, nil)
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

// prepareShard renews the run upload of a shard with prepares_commit, and returns its ID. chunk may be nil.
func (u *RunUpload) prepareShard(
	ctx context.Context, shardID protocol.ShardID, chunk *protocol.CommitRecordChunk,
) (runUploadID uint64, _ error) {
	renewal := &protocol.RenewRunUpload{RecordChunk: chunk, PreparesCommit: true}
	command := &protocol.Command{Operation: &protocol.Command_RenewRunUpload{RenewRunUpload: renewal}}
	return u.proposeCommand(ctx, shardID, u.target.Key, command)
}

func (u *RunUpload) recordMemberFlags(listed *protocol.StagedMember) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if listed.IsUnrecorded {
		u.unrecordedKeys = append(u.unrecordedKeys, listed.Key)
	}
	if listed.AwaitsDisks {
		u.awaitedKeys[listed.Key] = true
	}
}

func (u *RunUpload) findUnrecordedShards() map[protocol.ShardID]bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	shardIDs := map[protocol.ShardID]bool{}
	for _, key := range u.unrecordedKeys {
		shardIDs[u.getShardID(key)] = true
	}
	return shardIDs
}

// ForgetUnrecordedMembers follows LoadMembers, and runs beside no other call. It leaves the members that count for an
// existing commit record: a client of v0.5.0 may have deleted the run's files, and staged them again.
func (u *RunUpload) ForgetUnrecordedMembers() {
	for _, key := range u.unrecordedKeys {
		u.forgetMember(key)
	}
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

// HasChecksum compares CommitRecord.checksum. id may be nil.
func (id *CommitRecordID) HasChecksum(checksum []byte) bool {
	return (id != nil) && bytes.Equal(id.checksum, checksum)
}

// CommitRecord is a result of ReadCommitRecord.
type CommitRecord struct {
	ID      CommitRecordID
	Content protocol.CommitRecordContent
}

// ListCommitRecords returns those of all access keys whose prefixes begin with prefix, with one request to each
// metadata server. After a change of leader, it may return a record twice.
func (c *Client) ListCommitRecords(ctx context.Context, bucket, prefix string) ([]CommitRecordID, error) {
	t, err := c.resolveTarget(ctx, bucket, prefix)
	if err != nil {
		return nil, err
	}
	return c.listShardRecords(ctx, t, ListShardIDs(c.GetSettings().ShardCount))
}

// FindCommitRecord returns the ID of the record that an access key has for prefix, or nil.
func (c *Client) FindCommitRecord(ctx context.Context, bucket, prefix, ownerKeyID string) (*CommitRecordID, error) {
	t, err := c.resolveTarget(ctx, bucket, prefix)
	if err != nil {
		return nil, err
	}
	ids, err := c.listShardRecords(ctx, t, []protocol.ShardID{c.getManifestShardID(t)})
	for _, id := range ids {
		if (id.target.Key == prefix) && (id.ownerKeyID == ownerKeyID) {
			return &id, err
		}
	}
	return nil, err
}

// listShardRecords returns the commit records of some shards whose prefixes begin with the key of t.
func (c *Client) listShardRecords(
	ctx context.Context, t Target, shardIDs []protocol.ShardID,
) (ids []CommitRecordID, _ error) {
	if !c.SupportsCommitRecords() {
		return nil, nil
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
	err := c.queryShards(ctx, t.bucketID, shardIDs, query)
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

// AbortIdleCommit discards one shard's part of a run upload, unless that has been renewed since it was listed.
func (c *Client) AbortIdleCommit(ctx context.Context, bucket string, part protocol.IdleCommit) error {
	return c.RunWithKey(ctx, "abort run upload of", bucket, part.Prefix, func(t Target) error {
		abort := &protocol.AbortRunUpload{LastActiveMs: &part.LastActiveMs}
		command := &protocol.Command{
			RunUpload: &protocol.RunUploadName{Prefix: part.Prefix, OwnerKeyId: part.OwnerKeyID},
			Operation: &protocol.Command_AbortRunUpload{AbortRunUpload: abort},
		}
		_, err := c.proposeToShard(ctx, part.ShardID, t, command, ErrUnavailable)
		return err
	})
}

// ReadCommitRecord returns nil if the run upload has no record, or loses it during the call.
// Unless expected is nil, it also returns nil for any other record, without reading that.
func (u *RunUpload) ReadCommitRecord(ctx context.Context, expected *protocol.CommitRecord) (*CommitRecord, error) {
	readChunk := func(ctx context.Context, index uint32) (*protocol.ListMembersResponse, error) {
		request := u.newListMembersRequest()
		request.ShardId, request.RecordChunkIndex = u.getManifestShardID(), &index
		response := &protocol.ListMembersResponse{}
		return response, u.client.queryQueuedShard(
			ctx, u.target.bucketID, request.ShardId, protocol.Method_LIST_MEMBERS, request, response)
	}
	first, err := readChunk(ctx, 0)
	record := first.CommitRecord
	if (err != nil) || (record.GetChunkCount() == 0) || ((expected != nil) && !expected.EqualVT(record)) {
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
	err = decodeRecordContent(encoded, &decoded.Content)
	if err != nil {
		return nil, fmt.Errorf("%w: decode the commit record: %w", ErrInvalidManifest, err)
	}
	return decoded, nil
}

// decodeRecordContent bounds the memory of content by a multiple of the encoding, which any access key may have sent.
func decodeRecordContent(encoded []byte, content *protocol.CommitRecordContent) error {
	// Each RecordedUpload has a checksum of minUploadBytes.
	const maxOtherFieldCount, minUploadBytes = 16, 16
	maxFieldCount := maxOtherFieldCount + len(encoded)/minUploadBytes
	for fieldCount, remainder := 1, encoded; len(remainder) > 0; fieldCount++ {
		_, _, length := protowire.ConsumeField(remainder)
		if (length < 0) || (fieldCount > maxFieldCount) {
			return fmt.Errorf("field %d of %d bytes is malformed, or exceeds the limit of %d fields",
				fieldCount, len(encoded), maxFieldCount)
		}
		remainder = remainder[length:]
	}
	return content.UnmarshalVT(encoded)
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
