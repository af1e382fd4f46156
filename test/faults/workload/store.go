package workload

import (
	"context"
	"io"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
)

// store is one way to reach the cluster. Its errors match those of package client.
type store interface {
	getName() string
	put(ctx context.Context, k *key, source io.Reader, options client.PutOptions) (version uint64, err error)
	// putParts writes a multipart upload and returns its version. It leaves the upload behind after a failure.
	putParts(ctx context.Context, k *key, parts []*io.SectionReader, options client.PutOptions) (uint64, error)
	remove(ctx context.Context, k *key, options client.DeleteOptions) (client.Outcome, error)
	// open selects the whole object if byteRange is nil.
	open(ctx context.Context, k *key, byteRange *client.Range) (client.ObjectInfo, io.ReadCloser, error)
	stat(ctx context.Context, k *key) (client.ObjectInfo, error)
	list(ctx context.Context, bucket string, options client.ListOptions) (client.Page, error)
}

type nativeStore struct {
	*client.Client
	name string
	// usesIdempotencyKeys sends the text of each put's and delete's write ID as an idempotency key instead.
	usesIdempotencyKeys bool
	// followsRoutes makes lookups take the paths that the servers select, instead of random ones.
	followsRoutes bool
}

func (s nativeStore) getName() string { return s.name }

func (s nativeStore) convertIdentity(identity client.Identity) client.Identity {
	if s.usesIdempotencyKeys {
		return client.Identity{IdempotencyKey: identity.WriteID.String()}
	}
	return identity
}

func (s nativeStore) selectLookupPaths(ctx context.Context) context.Context {
	if s.followsRoutes {
		return ctx
	}
	return routing.WithRandomLookupPaths(ctx)
}

func (s nativeStore) put(ctx context.Context, k *key, source io.Reader, options client.PutOptions) (uint64, error) {
	options.Identity = s.convertIdentity(options.Identity)
	info, err := s.Put(ctx, k.getBucketName(), k.name, source, options)
	return info.Version, err
}

func (s nativeStore) putParts(
	ctx context.Context, k *key, parts []*io.SectionReader, options client.PutOptions,
) (uint64, error) {
	upload, err := s.CreateUpload(ctx, k.getBucketName(), k.name, client.UploadOptions{})
	if err != nil {
		return 0, err
	}
	finished := make([]client.PartInfo, len(parts))
	for index, part := range parts {
		staged, err := s.StagePart(ctx, k.getBucketName(), k.name, upload.UploadID, index+1, part,
			client.PartOptions{Size: part.Size()})
		if err == nil {
			finished[index], err = staged.Finish(ctx, client.CommitOptions{})
		}
		if err != nil {
			return 0, err
		}
	}
	info, err := s.CompleteUpload(ctx, k.getBucketName(), k.name, upload.UploadID, finished, client.CompleteOptions{
		Identity: options.Identity, Condition: options.Condition, IsImmutable: options.IsImmutable,
	})
	return info.Version, err
}

func (s nativeStore) remove(ctx context.Context, k *key, options client.DeleteOptions) (client.Outcome, error) {
	options.Identity = s.convertIdentity(options.Identity)
	return s.Delete(ctx, k.getBucketName(), k.name, options)
}

func (s nativeStore) open(
	ctx context.Context, k *key, byteRange *client.Range,
) (client.ObjectInfo, io.ReadCloser, error) {
	ctx = s.selectLookupPaths(ctx)
	reader, err := s.Get(ctx, k.getBucketName(), k.name, client.GetOptions{Range: byteRange})
	if err != nil {
		return client.ObjectInfo{}, nil, err
	}
	return reader.Info(), reader, nil
}

func (s nativeStore) stat(ctx context.Context, k *key) (client.ObjectInfo, error) {
	return s.Stat(s.selectLookupPaths(ctx), k.getBucketName(), k.name)
}

func (s nativeStore) list(ctx context.Context, bucket string, options client.ListOptions) (client.Page, error) {
	return s.ListPage(ctx, bucket, options)
}
