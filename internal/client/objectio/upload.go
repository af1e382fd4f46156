package objectio

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/crc"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// UploadOptions are the options of CreateUpload.
type UploadOptions struct {
	UserMetadata, SystemMetadata, Tags map[string]string
}

// UploadInfo describes a multipart upload that is in progress.
type UploadInfo struct {
	Bucket, Key, UploadID              string
	CreatedAt                          time.Time
	UserMetadata, SystemMetadata, Tags map[string]string
}

func newUploadInfo(bucket string, upload *protocol.Upload) (info UploadInfo, err error) {
	uploadID, err := uuid.FromBytes(upload.GetUploadId())
	if err != nil {
		return UploadInfo{}, fmt.Errorf("decode the upload ID: %w", err)
	}
	info = UploadInfo{
		Bucket: bucket, Key: upload.Key, UploadID: uploadID.String(), CreatedAt: convertTime(upload.CreatedUnixMs),
	}
	info.UserMetadata, info.SystemMetadata, info.Tags, err = decodeMetadata(upload.Attributes, upload.Tags)
	return info, err
}

func parseUploadID(text string) ([]byte, error) {
	id, err := uuid.Parse(text)
	if err != nil || id.Version() != 7 {
		return nil, fmt.Errorf("%w: upload ID %.80q is not a UUIDv7", ErrUploadNotFound, text)
	}
	return id[:], nil
}

// runWithUpload is RunWithKey for one upload.
func (c *Client) runWithUpload(
	ctx context.Context, operation, bucket, key, uploadID string, use func(t Target, uploadID []byte) error,
) error {
	return c.RunWithKey(ctx, operation, bucket, key, func(t Target) error {
		parsedID, err := parseUploadID(uploadID)
		if err != nil {
			return err
		}
		return use(t, parsedID)
	})
}

// CreateUpload starts a multipart upload, whose parts may come from several
// processes. The cluster aborts it after multipart_timeout without activity.
// Put needs none, whatever the size.
func (c *Client) CreateUpload(
	ctx context.Context, bucket, key string, options UploadOptions,
) (info UploadInfo, err error) {
	err = c.RunWithKey(ctx, "create upload of", bucket, key, func(t Target) error {
		upload := &protocol.Upload{IsMultipart: true}
		systemMetadata := replaceMirrorStamp(options.SystemMetadata, "")
		upload.Attributes, upload.Tags, err = encodeMetadata(options.UserMetadata, systemMetadata, options.Tags)
		if err != nil {
			return err
		}
		createErr := c.createUpload(ctx, t, upload)
		if createErr != nil {
			return createErr
		}
		info, err = newUploadInfo(bucket, upload)
		return err
	})
	return info, err
}

// createUpload fills in upload's key, ID and time, and records it.
func (c *Client) createUpload(ctx context.Context, t Target, upload *protocol.Upload) error {
	now := c.wallClock()
	uploadID := protocol.NewUUIDv7(now)
	upload.Key = t.Key
	upload.UploadId = uploadID[:]
	upload.CreatedUnixMs = now.UnixMilli()
	operation := &protocol.Command_CreateUpload{CreateUpload: &protocol.CreateUpload{Upload: upload}}
	undecided := ErrUnavailable
	if upload.IsMultipart {
		// Unlike the upload of a put, it appears in ListUploads.
		undecided = ErrOutcomeUnknown
	}
	_, err := c.ProposeCommand(ctx, t, &protocol.Command{Operation: operation}, undecided)
	return err
}

// PartOptions are the options of StagePart. The fields are as in PutOptions.
type PartOptions struct {
	Size     int64
	Progress func(byteCount int64)
}

// StagedPart is a part that is durable but does not yet belong to its upload.
// Unless it is finished, the cluster reclaims it.
type StagedPart struct {
	client   *Client
	target   Target
	uploadID []byte
	part     *protocol.Part
}

// StagePart makes the source durable as a candidate for the part with the given number.
func (c *Client) StagePart(
	ctx context.Context, bucket, key, uploadID string, number int, source io.Reader, options PartOptions,
) (*StagedPart, error) {
	staged := &StagedPart{client: c}
	ctx, traced := c.startOperation(ctx, "stage_part", bucket, key)
	err := c.runWithUpload(ctx, "stage part of", bucket, key, uploadID, func(t Target, uploadID []byte) error {
		if number < 1 || number > MaxPartCount {
			return fmt.Errorf("%w: part number is %d, expected 1 to %d", ErrInvalidArgument, number, MaxPartCount)
		}
		// An upload cannot move to a re-created bucket, and the source cannot be read twice.
		if staged.uploadID != nil {
			return fmt.Errorf("%w: its bucket was deleted", ErrUploadNotFound)
		}
		staged.target = t
		staged.uploadID = uploadID
		reader, err := c.newSourceReader(source, options.Size)
		if err != nil {
			return err
		}
		staged.part, err = c.newPartPipeline(t, uploadID, reader, options.Progress).run(ctx, stripeData{})
		return err
	})
	c.endOperation(traced, err)
	if err != nil {
		return nil, err
	}
	staged.part.Number = uint32(number)
	return staged, nil
}

// Size returns the length of the part.
func (p *StagedPart) Size() int64 { return int64(p.part.Size) }

// Checksum returns the checksum of the part.
func (p *StagedPart) Checksum() Checksum { return Checksum(p.part.Checksum) }

// Finish makes this the upload's part of its number, and replaces any earlier one.
func (p *StagedPart) Finish(ctx context.Context, options CommitOptions) (PartInfo, error) {
	var err error
	p.part.Etag, p.part.ModifiedUnixMs = options.ETag, p.client.wallClock().UnixMilli()
	p.part.Attributes, _, err = encodeMetadata(nil, options.SystemMetadata, nil)
	if err == nil {
		err = p.client.finishPart(ctx, p.target, p.uploadID, p.part, ErrOutcomeUnknown)
	}
	var infos []PartInfo
	if err == nil {
		infos, err = newPartInfos([]*protocol.Part{p.part})
	}
	if err != nil {
		return PartInfo{}, p.target.wrapError("finish part of", err)
	}
	return infos[0], nil
}

func (c *Client) finishPart(
	ctx context.Context, t Target, uploadID []byte, part *protocol.Part, undecided error,
) error {
	operation := &protocol.Command_FinishPart{FinishPart: &protocol.FinishPart{UploadId: uploadID, Part: part}}
	_, err := c.ProposeCommand(ctx, t, &protocol.Command{Operation: operation}, undecided)
	return err
}

// CompleteOptions are the options of CompleteUpload.
type CompleteOptions struct {
	Identity
	Condition
	ETag string
	// IsImmutable is as in PutOptions.
	IsImmutable bool
	// Receipt is as in CommitOptions.
	Receipt string
	// These replace those of CreateUpload. If both metadata maps, or Tags, are empty, the
	// object keeps the upload's, which the returned ObjectInfo does not show.
	UserMetadata, SystemMetadata, Tags map[string]string

	readerID uint64
}

// CompleteUpload commits the concatenation of parts, which come from Finish or
// ListAllParts, in ascending order of number. It fails with ErrInvalidPart if one
// has been replaced since, or has another Size, Checksum or CRC64 than the stored part.
// Repeating it with the same Identity returns the first result.
func (c *Client) CompleteUpload(
	ctx context.Context, bucket, key, uploadID string, parts []PartInfo, options CompleteOptions,
) (info ObjectInfo, err error) {
	const operation = "complete upload of"
	ctx, traced := c.startOperation(ctx, "complete_upload", bucket, key)
	defer func() { c.endOperation(traced, err) }()
	err = c.runWithUpload(ctx, operation, bucket, key, uploadID, func(t Target, uploadID []byte) error {
		validateErr := options.validate()
		if validateErr != nil {
			return validateErr
		}
		if len(parts) == 0 || len(parts) > MaxPartCount {
			return fmt.Errorf("%w: the list has %d parts, expected 1 to %d", ErrInvalidPart, len(parts), MaxPartCount)
		}
		sum := combineChecksums(parts)
		object := &protocol.Object{Checksum: sum[:], Etag: options.ETag, PartCount: uint32(len(parts))}
		if (object.Etag == "") && (len(parts) > 1) {
			// S3 tools take the part count from the suffix, which is always 1 in the default of ComputeETag.
			object.Etag = fmt.Sprintf("%x-%d", sum[:], len(parts))
		}
		object.Crc64 = combineCRCs(parts)
		object.IsImmutable = options.IsImmutable
		systemMetadata := replaceMirrorStamp(options.SystemMetadata, "")
		object.Attributes, object.Tags, err = encodeMetadata(options.UserMetadata, systemMetadata, options.Tags)
		if err != nil {
			return err
		}
		commit := &protocol.Commit{
			Write: c.newWrite(options.Identity), Condition: options.encode(), Object: object, UploadId: uploadID,
		}
		commit.Receipt = []byte(options.Receipt)
		for _, part := range parts {
			object.Size += uint64(part.Size)
			commit.Parts = append(commit.Parts, &protocol.Part{
				Number: uint32(part.Number), PartId: part.ID[:], Size: uint64(part.Size),
				Checksum: part.Checksum[:], Crc64: part.CRC64,
			})
		}
		t.readerID = options.readerID
		result, err := c.commitObject(ctx, operation, t, commit, !options.isZero())
		info = result.ObjectInfo
		// Like the first result, a repeated one omits what the object has kept from the upload.
		if len(object.Attributes) == 0 {
			info.UserMetadata = nil
			info.SystemMetadata = nil
		}
		if len(object.Tags) == 0 {
			info.Tags = nil
		}
		return err
	})
	return info, err
}

// combineChecksums returns the checksum of a multipart object.
func combineChecksums(parts []PartInfo) Checksum {
	var concatenated []byte
	for _, part := range parts {
		concatenated = append(concatenated, part.Checksum[:]...)
	}
	return xxh3.Hash128(concatenated).Bytes()
}

// combineCRCs returns the CRC of the concatenated parts, or 0 if that of a part is unknown.
func combineCRCs(parts []PartInfo) (combined uint64) {
	for _, part := range parts {
		if (part.CRC64 == 0) && (part.Size > 0) {
			return 0
		}
		combined = crc.Combine64(combined, part.CRC64, part.Size)
	}
	return combined
}

// AbortUpload discards an upload and its parts.
func (c *Client) AbortUpload(ctx context.Context, bucket, key, uploadID string) error {
	return c.runWithUpload(ctx, "abort upload of", bucket, key, uploadID, func(t Target, uploadID []byte) error {
		operation := &protocol.Command_AbortUpload{AbortUpload: &protocol.AbortUpload{UploadId: uploadID}}
		_, err := c.ProposeCommand(ctx, t, &protocol.Command{Operation: operation}, ErrOutcomeUnknown)
		return err
	})
}
