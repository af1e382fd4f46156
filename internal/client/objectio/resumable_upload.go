package objectio

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/crc"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// MinResumableBytes is the size from which a file may have several parts.
	MinResumableBytes = 32 << 20
	// A part is the unit in which a resumable put saves its progress. Each costs one log entry and one row.
	minStripesPerPart = 2
	// resumablePartETag marks the parts of a resumable put. Another put must not be taken over, since
	// it may be unable to stage its source again.
	resumablePartETag = "resumable"
	// maxResumeCandidateCount bounds the open uploads of a key that are examined.
	maxResumeCandidateCount = 16
)

// resumableUpload stages a source as a sequence of parts, and reuses those of an interrupted put of the same
// key and access key. The object that it commits is an ordinary one, with the checksum of its whole content.
//
// The upload expires after stage_timeout like that of any put. Its earlier owner may still be running:
// each owner commits only the part IDs whose content it has hashed, and stages again if one was replaced.
type resumableUpload struct {
	*StagedObject
	// storedParts holds the parts that existed at the start, by number.
	storedParts map[uint32]*protocol.Part
	// pipeline is that of the latest part.
	pipeline *partPipeline
}

// stageResumable stages options.Size bytes. It fails with ErrAttemptExpired if a stored part has other content.
func (s *StagedObject) stageResumable(ctx context.Context, source io.Reader) error {
	u := &resumableUpload{StagedObject: s}
	err := u.findInterruptedUpload(ctx)
	if err == nil && s.uploadID == nil {
		err = s.createUpload(ctx)
	}
	if err != nil {
		return err
	}
	hasher := xxh3.New()
	err = u.stageParts(ctx, io.TeeReader(source, hasher))
	if err != nil {
		return err
	}
	s.size = s.options.Size
	s.checksum = hasher.Sum128().Bytes()
	for _, part := range s.parts {
		s.crc64 = crc.Combine64(s.crc64, part.Crc64, int64(part.Size))
	}
	return nil
}

// findInterruptedUpload sets uploadID and storedParts to those of the key's resumable upload with the most parts.
func (u *resumableUpload) findInterruptedUpload(ctx context.Context) error {
	uploads, err := u.listUploads(ctx)
	if err != nil {
		return err
	}
	for _, upload := range uploads {
		hasOtherOwner := (upload.OwnerKeyId != "") && (upload.OwnerKeyId != u.client.accessKey)
		if (upload.Key != u.target.Key) || upload.IsMultipart || hasOtherOwner {
			continue
		}
		parts, err := u.client.listFinishedParts(ctx, u.target, upload.UploadId, resumablePartETag)
		if err != nil && !errors.Is(err, ErrUploadNotFound) {
			return err
		}
		if len(parts) > len(u.storedParts) {
			u.uploadID = upload.UploadId
			u.storedParts = parts
		}
	}
	return nil
}

// listUploads returns the first uploads in the key's shard whose keys begin with it.
func (u *resumableUpload) listUploads(ctx context.Context) ([]*protocol.Upload, error) {
	request := &protocol.ListUploadsRequest{
		ShardIds: []protocol.ShardID{u.client.GetShardID(u.target)}, BucketId: u.target.bucketID, Prefix: u.target.Key,
		Limit: maxResumeCandidateCount, IncludesPuts: true,
	}
	var response *protocol.ListUploadsResponse
	query := func(send sendFunction, _ []protocol.ShardID) ([]*protocol.Redirect, error) {
		response = &protocol.ListUploadsResponse{}
		err := send(protocol.Method_LIST_UPLOADS, request, response)
		return response.Redirects, err
	}
	err := u.client.runQueuedStep(ctx, u.target.bucketID, request.ShardIds, query)
	return response.GetUploads(), err
}

// listFinishedParts returns the parts of an upload that have etag, by number.
func (c *Client) listFinishedParts(
	ctx context.Context, t Target, uploadID []byte, etag string,
) (map[uint32]*protocol.Part, error) {
	parts := map[uint32]*protocol.Part{}
	request := &protocol.ListPartsRequest{
		BucketId: t.bucketID, Key: t.Key, UploadId: uploadID, Limit: MaxPageSize,
	}
	for {
		response := &protocol.ListPartsResponse{}
		err := c.queryShard(ctx, t, protocol.Method_LIST_PARTS, request, response)
		if err != nil {
			return nil, err
		}
		for _, part := range response.Parts {
			request.AfterNumber = part.Number
			if part.Etag == etag {
				parts[part.Number] = part
			}
		}
		if !response.IsTruncated {
			return parts, nil
		}
	}
}

// stageParts fills u.parts, and renews the upload meanwhile.
func (u *resumableUpload) stageParts(parent context.Context, source io.Reader) error {
	// Each part replaces this reader by its own.
	reader, err := u.client.newSourceReader(source, u.options.Size)
	if err != nil {
		return err
	}
	renewer := u.client.newPartPipeline(u.target, u.uploadID, reader, u.options.Progress)
	u.pipeline = renewer
	if len(u.storedParts) > 0 {
		// The interrupted upload may be about to expire.
		err = renewer.renewPart(parent)
	}
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(parent)
	renewalContext, stopRenewals := context.WithCancel(ctx)
	group.Go(func() error { return renewer.renewUntilDone(renewalContext) })
	group.Go(func() error {
		defer stopRenewals()
		stripeBytes := int64(reader.getFullStripeBytes())
		partBytes := stripeBytes * max(minStripesPerPart, 1+u.options.Size/(stripeBytes*MaxPartCount))
		for offset := int64(0); offset < u.options.Size; offset += partBytes {
			size := min(partBytes, u.options.Size-offset)
			part, err := u.startPart(ctx, group, io.LimitReader(source, size), size)
			if err != nil {
				return err
			}
			u.parts = append(u.parts, part)
		}
		return nil
	})
	return group.Wait()
}

// startPart consumes source as the next part. The part is complete once group has succeeded.
func (u *resumableUpload) startPart(
	ctx context.Context, group *errgroup.Group, source io.Reader, size int64,
) (*protocol.Part, error) {
	number := uint32(len(u.parts) + 1)
	stored := u.storedParts[number]
	if stored != nil {
		return stored, u.verifyStoredPart(ctx, stored, source, size)
	}
	reader, err := u.client.newSourceReader(source, size)
	if err != nil {
		return nil, err
	}
	pipeline := u.pipeline.continueWithPart(reader)
	u.pipeline = pipeline
	renewalContext, stopRenewals := context.WithCancel(ctx)
	group.Go(func() error { return pipeline.renewUntilDone(renewalContext) })
	stripes, stripeContext := errgroup.WithContext(ctx)
	part := pipeline.startStripes(stripeContext, stripes, stripeData{})
	if int64(part.Size) < size {
		// The source is not at the start of the next part.
		stopRenewals()
		return nil, stripes.Wait()
	}
	part.Number = number
	part.Etag = resumablePartETag
	group.Go(func() error {
		defer stopRenewals()
		err := stripes.Wait()
		if err != nil {
			return err
		}
		part.Crc64 = pipeline.combineStripeCRCs()
		return u.client.finishPart(ctx, u.target, u.uploadID, part, ErrUnavailable)
	})
	return part, nil
}

func (u *resumableUpload) verifyStoredPart(
	ctx context.Context, stored *protocol.Part, source io.Reader, size int64,
) error {
	sourceChecksum, err := ComputeChecksum(ctx, source)
	if err != nil {
		return err
	}
	if int64(stored.Size) != size || string(stored.Checksum) != string(sourceChecksum[:]) {
		return fmt.Errorf("%w: part %d of the interrupted put has other content", ErrAttemptExpired, stored.Number)
	}
	reportProgress(u.options.Progress, int(size))
	return nil
}
