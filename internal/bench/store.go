package bench

import (
	"context"
	"io"

	"github.com/curlew-genomics/cpstore/client"
)

// store is one client of the bucket under test. Its errors match package client's
// ErrNotFound, ErrPreconditionFailed, ErrUnavailable and ErrOutcomeUnknown.
type store interface {
	createBucket(ctx context.Context) error
	deleteBucket(ctx context.Context) error
	put(ctx context.Context, key string, content *io.SectionReader, options client.PutOptions) (revision, error)
	// abandon sends a write's data and never completes the write.
	abandon(ctx context.Context, key string, content *io.SectionReader) error
	// get reads the whole object if byteRange is nil.
	get(ctx context.Context, key string, byteRange *client.Range, destination io.Writer) (revision, error)
	stat(ctx context.Context, key string) (size int64, err error)
	list(ctx context.Context, prefix, startAfter string) (keys []string, err error)
	wait(ctx context.Context, key string) error
	remove(ctx context.Context, key string) error
	close()
}

// revision is the condition that holds for as long as a version is current.
type revision = client.Condition

type nativeStore struct {
	client      *client.Client
	bucket      string
	auditsReads bool
}

func (s nativeStore) createBucket(ctx context.Context) error {
	return s.client.CreateBucket(ctx, s.bucket, client.BucketOptions{AuditsReads: s.auditsReads})
}

func (s nativeStore) deleteBucket(ctx context.Context) error {
	return s.client.DeleteBucket(ctx, s.bucket)
}

func (s nativeStore) put(
	ctx context.Context, key string, content *io.SectionReader, options client.PutOptions,
) (revision, error) {
	options.Size = content.Size()
	info, err := s.client.Put(ctx, s.bucket, key, content, options)
	return revision{IfVersion: info.Version}, err
}

func (s nativeStore) stage(ctx context.Context, key string, content *io.SectionReader) (*client.StagedObject, error) {
	return s.client.Stage(ctx, s.bucket, key, content, client.PutOptions{Size: content.Size()})
}

func (s nativeStore) abandon(ctx context.Context, key string, content *io.SectionReader) error {
	_, err := s.stage(ctx, key, content)
	return err
}

func (s nativeStore) get(
	ctx context.Context, key string, byteRange *client.Range, destination io.Writer,
) (revision, error) {
	info, err := s.client.GetTo(ctx, s.bucket, key, destination, client.GetOptions{Range: byteRange})
	return revision{IfVersion: info.Version}, err
}

func (s nativeStore) stat(ctx context.Context, key string) (int64, error) {
	info, err := s.client.Stat(ctx, s.bucket, key)
	return info.Size, err
}

func (s nativeStore) list(ctx context.Context, prefix, startAfter string) ([]string, error) {
	page, err := s.client.ListPage(ctx, s.bucket, client.ListOptions{Prefix: prefix, StartAfter: startAfter})
	keys := make([]string, len(page.Entries))
	for index := range page.Entries {
		keys[index] = page.Entries[index].Key
	}
	return keys, err
}

func (s nativeStore) wait(ctx context.Context, key string) error {
	_, err := s.client.Wait(ctx, s.bucket, key, 0)
	return err
}

func (s nativeStore) remove(ctx context.Context, key string) error {
	_, err := s.client.Delete(ctx, s.bucket, key, client.DeleteOptions{})
	return err
}

func (s nativeStore) close() { s.client.Close() }
