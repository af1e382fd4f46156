package workload

import (
	"context"
	"io"

	"github.com/curlew-genomics/cpstore/client"
)

// store is one way to reach the cluster. Its errors match those of package client.
type store interface {
	getName() string
	put(ctx context.Context, key string, source io.Reader, options client.PutOptions) (version uint64, err error)
	// putParts writes a multipart upload. It leaves the upload behind after a failure.
	putParts(ctx context.Context, key string, parts []*io.SectionReader, options client.PutOptions) (version uint64, err error)
	remove(ctx context.Context, key string, options client.DeleteOptions) (client.Outcome, error)
	// open selects the whole object if byteRange is nil.
	open(ctx context.Context, key string, byteRange *client.Range) (client.ObjectInfo, io.ReadCloser, error)
	stat(ctx context.Context, key string) (client.ObjectInfo, error)
	list(ctx context.Context, options client.ListOptions) (client.Page, error)
}

type nativeStore struct {
	*client.Client
	name, bucket string
}

func (s nativeStore) getName() string { return s.name }

func (s nativeStore) put(ctx context.Context, key string, source io.Reader, options client.PutOptions) (uint64, error) {
	info, err := s.Put(ctx, s.bucket, key, source, options)
	return info.Version, err
}

func (s nativeStore) putParts(ctx context.Context, key string, parts []*io.SectionReader, options client.PutOptions) (uint64, error) {
	upload, err := s.CreateUpload(ctx, s.bucket, key, client.UploadOptions{})
	if err != nil {
		return 0, err
	}
	finished := make([]client.PartInfo, len(parts))
	for index, part := range parts {
		staged, err := s.StagePart(ctx, s.bucket, key, upload.UploadID, index+1, part, client.PartOptions{Size: part.Size()})
		if err == nil {
			finished[index], err = staged.Finish(ctx, client.CommitOptions{})
		}
		if err != nil {
			return 0, err
		}
	}
	info, err := s.CompleteUpload(ctx, s.bucket, key, upload.UploadID, finished, client.CompleteOptions{Identity: options.Identity, Condition: options.Condition})
	return info.Version, err
}

func (s nativeStore) remove(ctx context.Context, key string, options client.DeleteOptions) (client.Outcome, error) {
	return s.Delete(ctx, s.bucket, key, options)
}

func (s nativeStore) open(ctx context.Context, key string, byteRange *client.Range) (client.ObjectInfo, io.ReadCloser, error) {
	reader, err := s.Get(ctx, s.bucket, key, client.GetOptions{Range: byteRange})
	if err != nil {
		return client.ObjectInfo{}, nil, err
	}
	return reader.Info(), reader, nil
}

func (s nativeStore) stat(ctx context.Context, key string) (client.ObjectInfo, error) {
	return s.Stat(ctx, s.bucket, key)
}

func (s nativeStore) list(ctx context.Context, options client.ListOptions) (client.Page, error) {
	return s.ListPage(ctx, s.bucket, options)
}
