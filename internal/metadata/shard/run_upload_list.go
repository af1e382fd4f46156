package shard

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxSummarizedRows is the number of rows after which ListRunUploads starts no further run upload.
const maxSummarizedRows = 4096

// UnreadableDisks holds the disks that cannot supply their fragments.
type UnreadableDisks struct {
	// All includes Replaced, whose fragments never return, or were given up by a drain.
	All, Replaced map[protocol.DiskID]bool
}

// ListMembers returns a page of the members of a run upload, without their spans.
// A member that has lost a stripe with unreadableDisks has only its key, so that its publisher stages it again.
func (s *Shard) ListMembers(
	db *pebble.DB, request *protocol.ListMembersRequest, ownerKeyID string, unreadableDisks UnreadableDisks,
) (*protocol.ListMembersResponse, error) {
	return runSnapshotQuery(s, db, func(r *reader) (*protocol.ListMembersResponse, error) {
		deletionIndex, err := s.checkQueriedBucket(request.BucketId)
		if err != nil {
			return nil, err
		}
		name := &protocol.RunUploadName{Prefix: request.Prefix, OwnerKeyId: ownerKeyID}
		runUpload := r.getRunUpload(request.BucketId, name)
		if (runUpload == nil) || (runUpload.Id < deletionIndex) {
			return &protocol.ListMembersResponse{}, nil
		}
		response := &protocol.ListMembersResponse{RunUploadId: runUpload.Id}
		check, finalCheck := r.newReadabilityCheck(unreadableDisks.All), r.newReadabilityCheck(unreadableDisks.Replaced)
		rows := r.makeMemberKey(runUpload.Id, "")
		start := r.makeMemberKey(runUpload.Id, request.AfterKey).addByte(0)
		for key, value := range r.scanRange(start, rows.computeEnd()) {
			member := &row.Member{}
			response.IsTruncated = len(response.Members) == protocol.MaxListEntries
			if response.IsTruncated || !r.decodeRow(key, value, member) {
				break
			}
			memberKey := string(key[len(rows):])
			isUnrecorded := member.UnrecordedIndex > runUpload.PreparedIndex
			awaitsDisks := false
			if check.isMemberLost(request.BucketId, memberKey, member) {
				awaitsDisks = !finalCheck.isMemberLost(request.BucketId, memberKey, member)
				member = &row.Member{}
			}
			response.Members = append(response.Members, &protocol.StagedMember{
				Key: memberKey, Size: member.Content.GetSize(), Checksum: member.Content.GetChecksum(),
				UploadId: member.UploadId, IsUnrecorded: isUnrecorded, AwaitsDisks: awaitsDisks,
			})
		}
		return response, nil
	})
}

// ListRunUploads returns a page of this shard's run uploads whose prefixes are in scope.
// With record_shard_ids, it omits those without a commit record.
func (s *Shard) ListRunUploads(
	db *pebble.DB, request *protocol.ListRunUploadsRequest, scope KeyScope,
) (*protocol.ListRunUploadsResponse, error) {
	return runSnapshotQuery(s, db, func(r *reader) (*protocol.ListRunUploadsResponse, error) {
		deletionIndex, err := s.checkQueriedBucket(request.BucketId)
		if err != nil {
			return nil, err
		}
		rows := r.makeKey(tableRunUploads).addBucketID(request.BucketId).addEscaped(request.Prefix)
		start := max(string(rows), string(r.makeRunUploadKey(request.BucketId, request.After).addByte(0)))
		response := &protocol.ListRunUploadsResponse{}
		rowCount := uint64(0)
		for key, value := range r.scanRange(rowKey(start), rows.computeEnd()) {
			runUpload := &row.RunUpload{}
			if !r.decodeRow(key, value, runUpload) {
				break
			}
			if (runUpload.Id < deletionIndex) || !scope.ContainsKey(runUpload.Name.Prefix) {
				continue
			}
			summary := &protocol.RunUploadSummary{
				Name: runUpload.Name, RecordChecksum: runUpload.CommitRecord.GetChecksum(),
			}
			if len(request.RecordShardIds) == 0 {
				r.summarizeRunUpload(request.BucketId, runUpload, summary)
			} else if runUpload.CommitRecord == nil {
				continue
			}
			response.RunUploads = append(response.RunUploads, summary)
			rowCount += summary.MemberCount
			if (rowCount >= maxSummarizedRows) || (len(response.RunUploads) == protocol.MaxListEntries) {
				response.NextAfter = runUpload.Name
				break
			}
		}
		return response, nil
	})
}

// summarizeRunUpload sets the times and the totals of summary.
func (r *reader) summarizeRunUpload(
	bucketID protocol.BucketID, runUpload *row.RunUpload, summary *protocol.RunUploadSummary,
) {
	summary.CreatedUnixMs, summary.ActiveUnixMs = runUpload.CreatedUnixMs, runUpload.ActiveUnixMs
	rows := r.makeMemberKey(runUpload.Id, "")
	for key, value := range r.scanPrefix(rows) {
		member := &row.Member{}
		r.decodeRow(key, value, member)
		summary.MemberCount++
		summary.MemberBytes += member.Content.GetSize()
		if len(member.UploadId) > 0 {
			summary.MemberBytes += r.sumPartSizes(r.getUpload(bucketID, string(key[len(rows):]), member.UploadId))
		}
	}
}

// sumPartSizes returns the size of the finished parts of upload, which may be nil.
func (r *reader) sumPartSizes(upload *row.Upload) (size uint64) {
	if upload == nil {
		return 0
	}
	for key, value := range r.scanPrefix(r.makeContentKey(upload.ContentId, sectionPartNumbers)) {
		part := &protocol.Part{}
		r.decodeRow(key, value, part)
		size += part.Size
	}
	return size
}
