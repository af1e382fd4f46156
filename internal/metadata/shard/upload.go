package shard

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// getUpload returns an open upload, or nil.
func (r *reader) getUpload(bucketID protocol.BucketID, key string, uploadID []byte) *row.Upload {
	upload := &row.Upload{}
	if !r.getRow(r.makeUploadKey(bucketID, key, uploadID), upload) {
		return nil
	}
	return upload
}

func newUploadNotFoundError(uploadID []byte) *protocol.Error {
	return protocol.Errorf(
		protocol.Code_UPLOAD_NOT_FOUND,
		"upload %.16x does not exist: it may have been completed, aborted or idle for too long", uploadID,
	)
}

// openUpload returns an upload of the command's key that may be changed.
func (t *transaction) openUpload(uploadID []byte) (*row.Upload, *protocol.Error) {
	err := t.checkBucket()
	if err != nil {
		return nil, err
	}
	upload := t.getUpload(t.command.BucketId, t.command.Key, uploadID)
	if upload == nil {
		return nil, newUploadNotFoundError(uploadID)
	}
	if upload.ContentId < t.getSealState().deletionIndex {
		// The abort keeps a duplicate CreateUpload from overwriting the row.
		t.abortUpload(t.command.BucketId, upload)
		return nil, newUploadNotFoundError(uploadID)
	}
	return upload, t.checkUploadOwner(upload)
}

func (t *transaction) saveUpload(bucketID protocol.BucketID, upload *row.Upload) {
	t.setRow(t.makeUploadKey(bucketID, upload.Upload.Key, upload.Upload.UploadId), upload)
}

// renewUpload saves an upload of the command's key and resets its idle time.
func (t *transaction) renewUpload(upload *row.Upload) {
	upload.LastActiveMs = t.state.ShardTimeMs
	t.saveUpload(t.command.BucketId, upload)
}

func (t *transaction) makeClosedUploadKey(bucketID protocol.BucketID, key string, uploadID []byte) rowKey {
	closedKey := t.makeKey(tableClosedUploads).addBytes(uploadID).addScope(bucketID, key)
	if t.getRevision() < protocol.Revision3 {
		return closedKey
	}
	return closedKey.addKeyDigest(key)
}

// readClosedUpload fills closed if an upload of the command's key was closed, at any revision.
func (t *transaction) readClosedUpload(uploadID []byte, closed *row.ClosedUpload) (isClosed bool) {
	closedKey := t.makeClosedUploadKey(t.command.BucketId, t.command.Key, uploadID)
	if t.getRow(closedKey, closed) {
		return true
	}
	return (t.getRevision() >= protocol.Revision3) && t.getRow(closedKey[:len(closedKey)-keyDigestSize], closed)
}

func (t *transaction) applyCreateUpload(request *protocol.Upload) *protocol.Error {
	bucketID := t.command.BucketId
	key := t.command.Key
	issuedUnixMs := decodeUnixMilli(request.UploadId)
	isMember := createsMember(t.command)
	_, err := t.openUpload(request.UploadId)
	if (err == nil) && isMember {
		t.renewRunUpload()
	}
	if err.GetCode() != protocol.Code_UPLOAD_NOT_FOUND {
		return err
	}
	if (issuedUnixMs < t.state.HorizonUnixMs) || t.readClosedUpload(request.UploadId, &row.ClosedUpload{}) {
		return newUploadNotFoundError(request.UploadId)
	}
	err = t.checkIssueTime("upload", request.UploadId, issuedUnixMs)
	if err != nil {
		return err
	}
	request.Key = key
	request.CreatedUnixMs = t.getEventUnixMs()
	t.renewUpload(&row.Upload{Upload: request, ContentId: t.index, CreatedMs: t.newTimeStamp(), IsMember: isMember})
	if isMember {
		t.replaceMember(t.renewRunUpload(), key, &row.Member{UploadId: request.UploadId})
		return nil
	}
	queue := queueStageTimers
	if request.IsMultipart {
		queue = queueMultipartTimers
	}
	t.startTimer(
		queue, t.state.ShardTimeMs, t.index, &row.Timer{BucketId: bucketID, Key: key, UploadId: request.UploadId},
	)
	return nil
}

func (t *transaction) applyRenewUpload(renew *protocol.RenewUpload) *protocol.Error {
	upload, err := t.openUpload(renew.UploadId)
	if err != nil {
		return err
	}
	t.renewUpload(upload)
	if len(renew.PartId) == 0 {
		return nil
	}
	part := t.getPart(upload, renew.PartId)
	if part != nil {
		t.renewPart(upload, renew.PartId, part)
	} else if t.getClosedPart(upload, renew.PartId) != nil {
		return newClosedPartError(renew.PartId)
	}
	return nil
}

// applyAbortUpload also closes an unknown upload, whose CreateUpload may still be in transit.
// Its error tells the caller that this entry aborted nothing.
func (t *transaction) applyAbortUpload(abort *protocol.AbortUpload) *protocol.Error {
	if t.getRevision() >= protocol.Revision1 {
		err := t.checkBucket()
		if err != nil {
			return err
		}
	}
	bucketID := t.command.BucketId
	key := t.command.Key
	upload := t.getUpload(bucketID, key, abort.UploadId)
	if upload != nil {
		err := t.checkUploadOwner(upload)
		if err == nil {
			t.abortUpload(bucketID, upload)
		}
		return err
	}
	closed := &row.ClosedUpload{}
	if !t.readClosedUpload(abort.UploadId, closed) &&
		t.checkIssueTime("upload", abort.UploadId, decodeUnixMilli(abort.UploadId)) == nil {
		t.closeUpload(bucketID, &protocol.Upload{Key: key, UploadId: abort.UploadId}, closed)
	}
	if closed.IsAborted {
		return nil
	}
	return newUploadNotFoundError(abort.UploadId)
}

func (t *transaction) abortUpload(bucketID protocol.BucketID, upload *row.Upload) {
	t.closeUpload(bucketID, upload.Upload, &row.ClosedUpload{IsAborted: true})
	t.queueRelease(upload.ContentId, nil)
}

// closeUpload removes an upload's row and prevents its re-creation.
func (t *transaction) closeUpload(bucketID protocol.BucketID, upload *protocol.Upload, closed *row.ClosedUpload) {
	t.deleteRow(t.makeUploadKey(bucketID, upload.Key, upload.UploadId))
	if decodeUnixMilli(upload.UploadId) >= t.state.HorizonUnixMs {
		t.setRow(t.makeClosedUploadKey(bucketID, upload.Key, upload.UploadId), closed)
	}
}

// startTimer queues an idle check. id is the log index of the entry that created the timer.
// A renewal does not move the timer: expireTimers restarts it from the last activity.
func (t *transaction) startTimer(queue queue, startMs, id uint64, timer *row.Timer) {
	t.setRow(t.makeKey(queueTables[queue]).addUint64(startMs).addUint64(id), timer)
}

func (t *transaction) expireTimers(queue queue, timeoutMs uint64) {
	// Activity is stamped with the previous tick's time, which is up to one tick early.
	activeSinceMs := t.subtractFromShardTime(timeoutMs + MaxTickElapsedMs)
	t.processQueue(queue, rowKey{}.addUint64(activeSinceMs), func(position, value []byte, budget *int) bool {
		timer := &row.Timer{}
		t.decodeRow(position, value, timer)
		if timer.IntentIndex != 0 {
			t.expireIntentTimer(timer, activeSinceMs)
			return true
		}
		if timer.RunUploadId != 0 {
			t.expireRunUploadTimer(queue, timer, activeSinceMs)
			return true
		}
		if len(timer.UploadId) == 0 {
			return t.expireBucketTimer(timer, budget)
		}
		upload := t.getUpload(timer.BucketId, timer.Key, timer.UploadId)
		if upload == nil {
			return true
		}
		var part *row.Part
		lastActiveMs := upload.LastActiveMs
		if len(timer.PartId) > 0 {
			part = t.getPart(upload, timer.PartId)
			if part == nil || part.Number != 0 {
				return true
			}
			lastActiveMs = part.LastActiveMs
		}
		switch {
		case lastActiveMs >= activeSinceMs:
			t.startTimer(queue, lastActiveMs, decodeSequence(position), timer)
		case part == nil:
			t.abortUpload(timer.BucketId, upload)
		default:
			t.closePart(upload, timer.PartId, part)
			t.saveUpload(timer.BucketId, upload)
		}
		return true
	})
}
