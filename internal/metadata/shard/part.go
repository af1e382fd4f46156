package shard

import (
	"bytes"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxOpenParts bounds an upload's finished and unfinished parts, and so the work of its commit.
const maxOpenParts = 2 * protocol.MaxPartCount

func (r *reader) getPartRow(upload *row.Upload, section byte, partID []byte) *row.Part {
	part := &row.Part{}
	if !r.getRow(r.makeContentKey(upload.ContentId, section).addBytes(partID), part) {
		return nil
	}
	return part
}

func (r *reader) getPart(upload *row.Upload, partID []byte) *row.Part {
	return r.getPartRow(upload, sectionParts, partID)
}

// getClosedPart returns the last state of a replaced or abandoned part, or nil.
func (r *reader) getClosedPart(upload *row.Upload, partID []byte) *row.Part {
	return r.getPartRow(upload, sectionClosedParts, partID)
}

// getFinishedPart returns the present part of a number, or nil.
func (r *reader) getFinishedPart(upload *row.Upload, number uint32) *protocol.Part {
	part := &protocol.Part{}
	if !r.getRow(r.makeContentKey(upload.ContentId, sectionPartNumbers).addUint32(number), part) {
		return nil
	}
	return part
}

func newClosedPartError(partID []byte) *protocol.Error {
	return protocol.Errorf(protocol.Code_INVALID_PART, "part %x was replaced or was idle for too long", partID)
}

// openPart returns the row of a part. The row of a new part is stored by renewPart.
func (t *transaction) openPart(upload *row.Upload, partID []byte) (part *row.Part, isNew bool, _ *protocol.Error) {
	part = t.getPart(upload, partID)
	if part != nil {
		return part, false, nil
	}
	if t.getClosedPart(upload, partID) != nil {
		return nil, false, newClosedPartError(partID)
	}
	if upload.PartCount >= maxOpenParts {
		return nil, false, newInvalidError(
			"upload %x has reached the limit of %d finished and unfinished parts", upload.Upload.UploadId, maxOpenParts,
		)
	}
	upload.PartCount++
	return &row.Part{}, true, nil
}

func (t *transaction) renewPart(upload *row.Upload, partID []byte, part *row.Part) {
	part.LastActiveMs = t.state.ShardTimeMs
	t.setRow(t.makeContentKey(upload.ContentId, sectionParts).addBytes(partID), part)
}

// closePart discards a part and prevents the reuse of its ID. The caller saves upload.
func (t *transaction) closePart(upload *row.Upload, partID []byte, part *row.Part) {
	upload.PartCount--
	t.deleteRow(t.makeContentKey(upload.ContentId, sectionParts).addBytes(partID))
	t.setRow(t.makeContentKey(upload.ContentId, sectionClosedParts).addBytes(partID), part)
	t.queueRelease(upload.ContentId, partID)
}

// makeStripeBounds returns the key range of a part's stripes that end above offset.
func (p keyspace) makeStripeBounds(contentID uint64, partID []byte, offset uint64) (start, end rowKey) {
	start = p.makeContentKey(contentID, sectionStripes).addBytes(partID)
	end = start.computeEnd()
	return start.addUint64(offset + 1), end
}

// applyAttachAttempt lets a new attempt replace an attached one of the same range,
// because a client that got no reply may have staged the stripe again.
func (t *transaction) applyAttachAttempt(attach *protocol.AttachAttempt) *protocol.Error {
	upload, err := t.openUpload(attach.UploadId)
	if err != nil {
		return err
	}
	part, isNew, err := t.openPart(upload, attach.PartId)
	if err != nil {
		return err
	}
	stripe := attach.Stripe
	span := protocol.ResolveStagedSpan(stripe, attach.Span)
	endOffset := stripe.Offset + uint64(span.Size)
	var overlap *protocol.LocatedSpan
	for _, located := range t.locatePartSpans(upload.ContentId, attach.PartId, stripe.Offset, endOffset, 1) {
		overlap = located
	}
	isSameRange := overlap != nil && overlap.ObjectOffset == stripe.Offset && overlap.Span.Size == span.Size
	switch {
	case isSameRange && bytes.Equal(overlap.Span.PackId, stripe.AttemptId):
		return nil
	case part.Number != 0 || (overlap != nil && !isSameRange):
		return protocol.Errorf(
			protocol.Code_INVALID_PART, "part %x is finished, or has a stripe that overlaps %d bytes at offset %d",
			attach.PartId, span.Size, stripe.Offset,
		)
	}
	err = t.fenceAttempt(stripe.AttemptId, stripe.DiskIds)
	if err != nil {
		return err
	}
	t.releaseSpan(overlap.GetSpan())
	if overlap == nil {
		part.AttachedBytes += uint64(span.Size)
		part.EndOffset = max(part.EndOffset, endOffset)
	}
	t.saveAttempt(&row.Attempt{Stripe: stripe})
	t.setContentSpan(
		t.makeContentKey(upload.ContentId, sectionStripes).addBytes(attach.PartId).addUint64(endOffset), span,
	)
	t.renewPart(upload, attach.PartId, part)
	t.renewUpload(upload)
	if isNew && (upload.Upload.IsMultipart || upload.IsMember) {
		timer := &row.Timer{
			BucketId: t.command.BucketId, Key: t.command.Key, UploadId: attach.UploadId, PartId: attach.PartId,
		}
		t.startTimer(queueStageTimers, t.state.ShardTimeMs, t.index, timer)
	}
	return nil
}

func (t *transaction) applyFinishPart(finish *protocol.FinishPart) *protocol.Error {
	upload, err := t.openUpload(finish.UploadId)
	if err != nil {
		return err
	}
	finished := finish.Part
	if t.getClosedPart(upload, finished.PartId).GetNumber() == finished.Number {
		return nil // A duplicate must not undo the later replacement.
	}
	part, _, err := t.openPart(upload, finished.PartId)
	switch {
	case err != nil:
		return err
	case part.AttachedBytes != finished.Size || part.EndOffset != finished.Size:
		return protocol.Errorf(protocol.Code_INVALID_PART,
			"part %d has size %d, but its stripes hold %d bytes and end at offset %d",
			finished.Number, finished.Size, part.AttachedBytes, part.EndOffset)
	case part.Number == finished.Number:
		return nil
	case part.Number != 0:
		return protocol.Errorf(
			protocol.Code_INVALID_PART, "part %x was finished with number %d, not %d", finished.PartId, part.Number,
			finished.Number,
		)
	}
	replaced := t.getFinishedPart(upload, finished.Number)
	if replaced != nil {
		t.closePart(upload, replaced.PartId, &row.Part{Number: replaced.Number})
	}
	part.Number = finished.Number
	finished.ModifiedUnixMs = t.command.LeaderUnixMs
	t.setRow(t.makeContentKey(upload.ContentId, sectionPartNumbers).addUint32(finished.Number), finished)
	t.renewPart(upload, finished.PartId, part)
	t.renewUpload(upload)
	return nil
}

// completion is an upload with the finished parts that a commit names.
type completion struct {
	upload *row.Upload
	parts  []*protocol.Part
}

func (t *transaction) checkCompletion(commit *protocol.Commit) (*completion, *protocol.Error) {
	upload, err := t.openUpload(commit.UploadId)
	if err != nil {
		return nil, err
	}
	err = t.discardLostParts(upload, commit)
	if err != nil {
		return nil, err
	}
	result := &completion{upload: upload}
	size := uint64(0)
	for _, named := range commit.Parts {
		part := t.getFinishedPart(upload, named.Number)
		if !bytes.Equal(part.GetPartId(), named.PartId) {
			return nil, protocol.Errorf(
				protocol.Code_INVALID_PART, "part %d is not finished or was replaced", named.Number,
			)
		}
		if (t.getRevision() >= protocol.Revision3) && describesOtherContent(named, part) {
			return nil, protocol.Errorf(protocol.Code_INVALID_PART,
				"part %d has size %d, checksum %x and CRC-64 %x, but the completion gives %d, %x and %x",
				named.Number, part.Size, part.Checksum, part.Crc64, named.Size, named.Checksum, named.Crc64)
		}
		result.parts = append(result.parts, part)
		size += part.Size
	}
	if size != commit.Object.Size {
		return nil, protocol.Errorf(
			protocol.Code_INVALID_PART, "parts hold %d bytes in an object of size %d", size, commit.Object.Size,
		)
	}
	return result, nil
}

// describesOtherContent reports whether named, from which the client has computed the object's checksums,
// contradicts stored. A client before v0.4.0 sends no checksum, and a CRC of 0 is unknown.
func describesOtherContent(named, stored *protocol.Part) bool {
	if len(named.Checksum) == 0 {
		return false
	}
	hasOtherCRC := (named.Crc64 != 0) && (stored.Crc64 != 0) && (named.Crc64 != stored.Crc64)
	return hasOtherCRC || (named.Size != stored.Size) || !bytes.Equal(named.Checksum, stored.Checksum)
}

// completeUpload gives the named parts to version and discards the others. Stripe rows do not move.
func (t *transaction) completeUpload(completion *completion, version *row.Version) {
	upload, contentID := completion.upload.Upload, completion.upload.ContentId
	version.ContentId = contentID
	if len(version.Object.Attributes) == 0 {
		version.Object.Attributes = upload.Attributes
	}
	if len(version.Object.Tags) == 0 {
		version.Object.Tags = upload.Tags
	}
	isUsed := map[string]bool{}
	endOffset := uint64(0)
	for _, part := range completion.parts {
		isUsed[string(part.PartId)] = true
		endOffset += part.Size
		t.setRow(t.makeContentKey(contentID, sectionExtents).addUint64(endOffset).addUint32(part.Number), part)
	}
	parts := t.makeContentKey(contentID, sectionParts)
	for key := range t.scanPrefix(parts) {
		partID := key[len(parts):]
		if !isUsed[string(partID)] {
			t.queueRelease(contentID, partID)
		}
	}
	t.deleteRange(parts, t.makeContentKey(contentID, sectionClosedParts).computeEnd())
	t.closeUpload(t.command.BucketId, upload, &row.ClosedUpload{})
}
