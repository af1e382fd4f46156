package shard

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A commit record lets any process of its access key, or a server on its behalf, finish the commit of a run.
// See journal/commit-records.md.
//
// Invariants: all records of one prefix have the same files_hash. No intent with CommitRecordSourceID outlasts the
// removal of one of them.

// recordChunkFlag, added to the ID of a run upload, gives the ID whose inline members are the chunks of its records.
// So no listing or commit finds them, and releaseMembers deletes them.
const recordChunkFlag = 1 << 63

// recordChecksumSize is that of CommitRecord.checksum.
const recordChecksumSize = 16

func validateRecordCommand(command *protocol.Command) error {
	chunk := command.GetRenewRunUpload().GetRecordChunk()
	record := chunk.GetRecord()
	abort := command.GetAbortRunUpload()
	isConditionalAbort := (abort != nil) && ((len(abort.RecordChecksum) > 0) || (abort.LastActiveMs != nil))
	switch {
	case (chunk == nil) && !isConditionalAbort:
		return nil
	case command.Revision < protocol.Revision5:
		// The sender has seen that revision in a later map.
		return protocol.Errorf(protocol.Code_STALE_MAP,
			"a commit record needs revision %d, and the leader's map has %d", protocol.Revision5, command.Revision)
	case chunk == nil:
		return nil
	case len(record.GetChecksum()) != recordChecksumSize:
		return newInvalidError("the commit record has a checksum of %d bytes, expected %d",
			len(record.GetChecksum()), recordChecksumSize)
	case (chunk.Index >= record.ChunkCount) || (record.ChunkCount > protocol.MaxRecordChunkCount):
		return newInvalidError("the chunk has index %d and chunk_count %d, expected index < chunk_count <= %d",
			chunk.Index, record.ChunkCount, protocol.MaxRecordChunkCount)
	}
	return nil
}

func (p keyspace) makeRecordChunkKey(runUploadID uint64, record *protocol.CommitRecord, index uint32) rowKey {
	return p.makeMemberKey(runUploadID|recordChunkFlag, fmt.Sprintf("%x/%d", record.Checksum, index))
}

// listRecordedRunUploads returns the run uploads of prefix, of any access key, that have chunks.
func (t *transaction) listRecordedRunUploads(prefix string) (runUploads []*row.RunUpload) {
	rows := t.makeRunUploadKey(t.command.BucketId, &protocol.RunUploadName{Prefix: prefix})
	for key, value := range t.scanPrefix(rows) {
		runUpload := &row.RunUpload{}
		isOpen := t.decodeRow(key, value, runUpload) && (runUpload.Id >= t.getSealState().deletionIndex)
		if isOpen && runUpload.HasRecordChunks {
			runUploads = append(runUploads, runUpload)
		}
	}
	return runUploads
}

func (t *transaction) addRecordChunk(chunk *protocol.CommitRecordChunk) *protocol.Error {
	bucketID, name := t.command.BucketId, t.command.RunUpload
	intent := &row.Intent{}
	isOpen := t.getRow(t.makeIntentKey(bucketID, name.Prefix+runfence.ManifestName), intent)
	if !isOpen || (intent.Index != chunk.IntentIndex) {
		return protocol.Errorf(protocol.Code_NOT_FOUND,
			"the manifest has intent %d, and the commit record has intent_index %d", intent.Index, chunk.IntentIndex)
	}
	for _, other := range t.listRecordedRunUploads(name.Prefix) {
		hasOtherFiles := (other.CommitRecord != nil) && (other.CommitRecord.FilesHash != chunk.Record.FilesHash)
		if hasOtherFiles && (other.Name.OwnerKeyId != name.OwnerKeyId) {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"access key %s has begun to commit other files to the prefix; "+
					"repeat that publish, or abort its run upload", other.Name.OwnerKeyId)
		}
	}
	runUploadID := t.renewRunUpload()
	t.setRow(t.makeRecordChunkKey(runUploadID, chunk.Record, chunk.Index), &row.Member{InlineData: chunk.Data})
	runUpload := t.findRunUpload()
	runUpload.HasRecordChunks = true
	if chunk.Index == chunk.Record.ChunkCount-1 {
		if runUpload.CommitRecord == nil {
			t.state.CommitRecordCount++
			t.saveState()
		}
		runUpload.CommitRecord = chunk.Record
	}
	t.setRow(t.makeRunUploadKey(bucketID, name), runUpload)
	return nil
}

// closeRecordedRunUploads follows the commit of the command's key on the condition of its intent.
func (t *transaction) closeRecordedRunUploads() {
	if (t.getRevision() < protocol.Revision5) || !runfence.IsManifestKey(t.command.Key) {
		return
	}
	for _, runUpload := range t.listRecordedRunUploads(strings.TrimSuffix(t.command.Key, runfence.ManifestName)) {
		t.closeRunUpload(t.command.BucketId, runUpload)
	}
}

// releaseCommitRecord precedes the removal of the commit record of runUpload, if it has one.
func (t *transaction) releaseCommitRecord(bucketID protocol.BucketID, runUpload *row.RunUpload) {
	if runUpload.CommitRecord == nil {
		return
	}
	t.state.CommitRecordCount -= min(t.state.CommitRecordCount, 1)
	t.saveState()
	key := t.makeIntentKey(bucketID, runUpload.Name.Prefix+runfence.ManifestName)
	intent := &row.Intent{}
	if t.getRow(key, intent) && (intent.SourceId == protocol.CommitRecordSourceID) {
		t.deleteRow(key)
	}
}

// ListIdleCommits reads every run upload of this replica. Its result has no ShardID, and may be outdated.
func (s *Shard) ListIdleCommits(db *pebble.DB, stageTimeoutMs uint64) ([]protocol.IdleCommit, error) {
	shardTimeMs := s.GetStats().ShardTimeMs
	return runSnapshotQuery(s, db, func(r *reader) (commits []protocol.IdleCommit, _ error) {
		for key, value := range r.scanPrefix(r.makeKey(tableRunUploads)) {
			runUpload := &row.RunUpload{}
			if !r.decodeRow(key, value, runUpload) {
				break
			}
			awaitsRecord := runUpload.UsesStageTimeout && (runUpload.PreparedIndex != 0)
			hasBegunCommit := (runUpload.CommitRecord != nil) || awaitsRecord
			if hasBegunCommit && (runUpload.LastActiveMs+stageTimeoutMs < shardTimeMs) {
				commits = append(commits, protocol.IdleCommit{
					BucketID: protocol.BucketID(binary.BigEndian.Uint32(r.trimTable(key))),
					Prefix:   runUpload.Name.Prefix, OwnerKeyID: runUpload.Name.OwnerKeyId,
					LastActiveMs: runUpload.LastActiveMs, Record: runUpload.CommitRecord,
				})
			}
		}
		return commits, nil
	})
}

// ReadCommitRecord answers a request with record_chunk_index. The chunk is empty if the record has no such index.
func (s *Shard) ReadCommitRecord(
	db *pebble.DB, request *protocol.ListMembersRequest, ownerKeyID string,
) (*protocol.ListMembersResponse, error) {
	return runSnapshotQuery(s, db, func(r *reader) (*protocol.ListMembersResponse, error) {
		deletionIndex, err := s.checkQueriedBucket(request.BucketId)
		name := &protocol.RunUploadName{Prefix: request.Prefix, OwnerKeyId: ownerKeyID}
		runUpload := r.getRunUpload(request.BucketId, name)
		if (err != nil) || (runUpload.GetCommitRecord() == nil) || (runUpload.Id < deletionIndex) {
			return &protocol.ListMembersResponse{}, err
		}
		chunk := &row.Member{}
		r.getRow(r.makeRecordChunkKey(runUpload.Id, runUpload.CommitRecord, request.GetRecordChunkIndex()), chunk)
		return &protocol.ListMembersResponse{CommitRecord: runUpload.CommitRecord, RecordChunk: chunk.InlineData}, nil
	})
}
