package expiry

import (
	"context"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (p *pass) abortUploads(ctx context.Context, prefix string) error {
	options := objectio.ListUploadsOptions{Prefix: prefix}
	for {
		err := p.admitRequests(ctx, pageRequestCount)
		if err != nil {
			return err
		}
		page, err := p.Client.ListUploads(ctx, p.bucket.Name, options)
		if err != nil {
			return err
		}
		var due []objectio.UploadInfo
		for _, upload := range page.Uploads {
			options.AfterKey = upload.Key
			options.AfterUploadID = upload.UploadID
			if p.isDue(upload.Key, upload.CreatedAt, getUploadAgeMs) {
				due = append(due, upload)
			}
		}
		err = removeEntries(ctx, p, due, p.abortUpload)
		if (err != nil) || !page.IsTruncated {
			return err
		}
	}
}

func (p *pass) abortUpload(ctx context.Context, upload objectio.UploadInfo) error {
	id, err := uuid.Parse(upload.UploadID)
	if err != nil {
		return err
	}
	operation := &protocol.Command_AbortUpload{AbortUpload: &protocol.AbortUpload{UploadId: id[:]}}
	_, err = p.sendRemoval(ctx, &protocol.Command{Key: upload.Key, Operation: operation}, getUploadAgeMs)
	return err
}
