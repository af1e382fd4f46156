package shard

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// readabilityCheck finds the staged content with a stripe that has too few fragments outside unreadableDisks.
type readabilityCheck struct {
	*reader
	unreadableDisks map[protocol.DiskID]bool
	isLostByPackID  map[string]bool
}

func (r *reader) newReadabilityCheck(unreadableDisks map[protocol.DiskID]bool) *readabilityCheck {
	return &readabilityCheck{reader: r, unreadableDisks: unreadableDisks, isLostByPackID: map[string]bool{}}
}

func (c *readabilityCheck) isMemberLost(bucketID protocol.BucketID, key string, member *row.Member) bool {
	if len(c.unreadableDisks) == 0 {
		return false
	}
	if len(member.UploadId) == 0 {
		if member.Span == nil {
			return false
		}
		isLost, isCached := c.isLostByPackID[string(member.Span.PackId)]
		if !isCached {
			isLost = c.isPackLost(member.Span.PackId)
			c.isLostByPackID[string(member.Span.PackId)] = isLost
		}
		return isLost
	}
	upload := c.getUpload(bucketID, key, member.UploadId)
	return (upload != nil) && c.hasLostSpan(c.makeContentKey(upload.ContentId, sectionStripes))
}

// hasLostSpan checks the rows of sectionStripes that begin with prefix.
func (c *readabilityCheck) hasLostSpan(prefix rowKey) bool {
	for spanKey, value := range c.scanPrefix(prefix) {
		span := c.decodeContentSpan(spanKey, value)
		if (span == nil) || c.isPackLost(span.PackId) {
			return true
		}
	}
	return false
}

func (c *readabilityCheck) isPackLost(packID []byte) bool {
	located := c.findPack(packID)
	if located == nil {
		return true
	}
	stripe := located.attempt.Stripe
	readableCount := uint32(0)
	for _, diskID := range stripe.DiskIds {
		if !c.unreadableDisks[diskID] {
			readableCount++
		}
	}
	return readableCount < stripe.DataFragmentCount
}

// UnreadableParts is the result of FindUnreadableParts.
type UnreadableParts struct {
	Numbers []uint32
	// IsMultipart is false for the upload of a put.
	IsMultipart bool
}

// FindUnreadableParts returns the parts of command's commit that have a stripe with too few fragments outside
// unreadableDisks. It returns none for an upload that is closed, whose commit the log decides.
func (s *Shard) FindUnreadableParts(
	db *pebble.DB, command *protocol.Command, unreadableDisks map[protocol.DiskID]bool,
) (UnreadableParts, error) {
	return runSnapshotQuery(s, db, func(r *reader) (parts UnreadableParts, _ error) {
		commit := command.GetCommit()
		upload := r.getUpload(command.BucketId, command.Key, commit.UploadId)
		if upload == nil {
			return parts, nil
		}
		parts.IsMultipart = upload.Upload.IsMultipart
		check := r.newReadabilityCheck(unreadableDisks)
		for _, named := range commit.Parts {
			spans := r.makeContentKey(upload.ContentId, sectionStripes).addBytes(named.PartId)
			if r.isFinishedPart(upload, named) && check.hasLostSpan(spans) {
				parts.Numbers = append(parts.Numbers, named.Number)
			}
		}
		return parts, nil
	})
}

// isFinishedPart reports whether named is the present part of its number.
func (r *reader) isFinishedPart(upload *row.Upload, named *protocol.Part) bool {
	return bytes.Equal(r.getFinishedPart(upload, named.Number).GetPartId(), named.PartId)
}

// discardLostParts closes the parts of Command.lost_part_numbers, so that no other try of commit can succeed after
// this refusal. The upload stays open for their replacements.
func (t *transaction) discardLostParts(upload *row.Upload, commit *protocol.Commit) *protocol.Error {
	lostNumbers := t.command.LostPartNumbers
	if (len(lostNumbers) == 0) || (t.getRevision() < protocol.Revision5) {
		return nil
	}
	for _, named := range commit.Parts {
		_, isLost := slices.BinarySearch(lostNumbers, named.Number)
		if isLost && t.isFinishedPart(upload, named) {
			t.deleteRow(t.makeContentKey(upload.ContentId, sectionPartNumbers).addUint32(named.Number))
			t.closePart(upload, named.PartId, &row.Part{Number: named.Number})
		}
	}
	t.renewUpload(upload)
	return protocol.Errorf(protocol.Code_INVALID_PART,
		"%d parts, beginning with part %d, have lost too many disks and were discarded; upload them again",
		len(lostNumbers), lostNumbers[0])
}
