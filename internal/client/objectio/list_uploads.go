package objectio

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ListPartsOptions are the options of ListParts. Limit is as in ListOptions.
type ListPartsOptions struct{ AfterNumber, Limit int }

// PartPage is one page of an upload's finished parts, in order of number.
type PartPage struct {
	Upload      UploadInfo
	Parts       []PartInfo
	IsTruncated bool
}

// GetUpload describes an upload, or fails with ErrUploadNotFound.
func (c *Client) GetUpload(ctx context.Context, bucket, key, uploadID string) (UploadInfo, error) {
	page, err := c.fetchParts(ctx, bucket, key, uploadID, 0, 0)
	return page.Upload, err
}

// ListParts returns one page of an upload's parts.
func (c *Client) ListParts(
	ctx context.Context, bucket, key, uploadID string, options ListPartsOptions,
) (PartPage, error) {
	return c.fetchParts(
		ctx, bucket, key, uploadID, min(max(options.AfterNumber, 0), MaxPartCount), getPageSize(options.Limit),
	)
}

// ListAllParts returns an upload and all of its parts.
func (c *Client) ListAllParts(ctx context.Context, bucket, key, uploadID string) (UploadInfo, []PartInfo, error) {
	var parts []PartInfo
	for afterNumber := 0; ; afterNumber = parts[len(parts)-1].Number {
		page, err := c.fetchParts(ctx, bucket, key, uploadID, afterNumber, MaxPageSize)
		if err != nil {
			return UploadInfo{}, nil, err
		}
		parts = append(parts, page.Parts...)
		if !page.IsTruncated || len(page.Parts) == 0 {
			return page.Upload, parts, nil
		}
	}
}

func (c *Client) fetchParts(
	ctx context.Context, bucket, key, uploadID string, afterNumber, limit int,
) (page PartPage, err error) {
	err = c.runWithUpload(ctx, "list parts of", bucket, key, uploadID, func(t Target, uploadID []byte) error {
		request := &protocol.ListPartsRequest{
			BucketId: t.bucketID, Key: key, UploadId: uploadID, AfterNumber: uint32(afterNumber), Limit: uint32(limit),
		}
		response := &protocol.ListPartsResponse{}
		queryErr := c.queryShard(ctx, t, protocol.Method_LIST_PARTS, request, response)
		if queryErr != nil {
			return queryErr
		}
		page.Upload, err = newUploadInfo(bucket, response.Upload)
		if err != nil {
			return err
		}
		page.IsTruncated = response.IsTruncated
		page.Parts, err = newPartInfos(response.Parts)
		return err
	})
	return page, err
}

// ListUploadsOptions are the options of ListUploads. Limit is as in ListOptions.
type ListUploadsOptions struct {
	// The page starts after (AfterKey, AfterUploadID). An empty AfterUploadID skips every upload of AfterKey.
	Prefix, AfterKey, AfterUploadID string
	Limit                           int
}

// UploadPage is one page of multipart uploads, in order of key and then of upload ID.
type UploadPage struct {
	Uploads     []UploadInfo
	IsTruncated bool
}

// ListUploads returns one page of a bucket's multipart uploads.
func (c *Client) ListUploads(
	ctx context.Context, bucket string, options ListUploadsOptions,
) (page UploadPage, err error) {
	err = c.runWithBucket(ctx, bucket, func(current Incarnation) error {
		bucketID := current.bucketID
		var afterUploadID []byte
		if options.AfterUploadID != "" {
			id, err := uuid.Parse(options.AfterUploadID)
			if err != nil {
				return fmt.Errorf("%w: AfterUploadID %.80q: %w", ErrInvalidArgument, options.AfterUploadID, err)
			}
			afterUploadID = id[:]
		}
		limit := getPageSize(options.Limit)
		compareUploads := func(a, b *protocol.Upload) int {
			return cmp.Or(cmp.Compare(a.Key, b.Key), bytes.Compare(a.UploadId, b.UploadId))
		}
		uploads, isTruncated, err := mergeShardPages(ctx, c, bucketID, limit, compareUploads,
			func(send sendFunction, shardIDs []protocol.ShardID) (shardPage[*protocol.Upload], error) {
				request := &protocol.ListUploadsRequest{
					ShardIds: shardIDs, BucketId: bucketID, Prefix: options.Prefix, AfterKey: options.AfterKey,
					AfterUploadId: afterUploadID, Limit: uint32(limit),
					Caller: protocol.GetCaller(ctx),
				}
				response := &protocol.ListUploadsResponse{}
				err := send(protocol.Method_LIST_UPLOADS, request, response)
				return shardPage[*protocol.Upload]{response.Uploads, response.IsTruncated, response.Redirects}, err
			})
		if err != nil {
			return err
		}
		page = UploadPage{Uploads: make([]UploadInfo, len(uploads)), IsTruncated: isTruncated}
		for index, upload := range uploads {
			page.Uploads[index], err = newUploadInfo(bucket, upload)
			if err != nil {
				return err
			}
		}
		return nil
	})
	return page, WrapError("list uploads in", bucket, "", err)
}
