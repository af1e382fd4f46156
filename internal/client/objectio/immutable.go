package objectio

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// MakeImmutable gives an existing version the protection of PutOptions.IsImmutable, and keeps its version number.
// It fails with ErrPreconditionFailed if the key has another version. After ErrOutcomeUnknown, repeat it.
func (c *Client) MakeImmutable(ctx context.Context, bucket, key string, version uint64) error {
	return c.RunWithKey(ctx, "make immutable", bucket, key, func(t Target) error {
		response, err := c.lookUpExpectedVersion(ctx, t, version)
		if err != nil {
			return err
		}
		object := response.Object
		if object.GetIsImmutable() {
			return nil
		}
		operation := &protocol.Command_SetTags{SetTags: &protocol.SetTags{
			Version: version, Tags: object.GetTags(), TagsRevision: response.TagsRevision, MakesImmutable: true,
		}}
		_, err = c.ProposeCommand(ctx, t, &protocol.Command{Operation: operation}, ErrOutcomeUnknown)
		err = convertUnrecordedChangeError(err)
		if errors.Is(err, ErrPreconditionFailed) {
			// The shard's refusal has no outcome, which would hold the current version.
			_, lookupErr := c.lookUpExpectedVersion(ctx, t, version)
			return cmp.Or(lookupErr, err)
		}
		return err
	})
}

// lookUpExpectedVersion returns the error of MakeImmutable if the key has another version.
func (c *Client) lookUpExpectedVersion(
	ctx context.Context, t Target, version uint64,
) (*protocol.LookupResponse, error) {
	response, err := c.LookUpKey(ctx, t, &protocol.LookupRequest{}, nil)
	if err != nil {
		return nil, err
	}
	currentVersion := response.Object.GetVersion()
	if currentVersion != version {
		return nil, &Error{
			Operation: "make immutable", Bucket: t.bucket, Key: t.Key, CurrentVersion: currentVersion,
			Err: fmt.Errorf("%w: the key has version %d, expected %d", ErrPreconditionFailed, currentVersion, version),
		}
	}
	return response, nil
}

// newImmutableError describes a put that the shard has refused because of its content.
func (c *Client) newImmutableError(t Target) error {
	if c.router.View().Bucket(t.bucketID).GetIsWriteOnce() {
		return fmt.Errorf("%w: the bucket is write-once, and the key has held other content, or content "+
			"in other parts that cannot be compared", ErrPreconditionFailed)
	}
	return fmt.Errorf("%w: the key is immutable, as the files of a published run are, and holds other content, "+
		"or content in other parts that cannot be compared without a read grant; delete it first to replace it",
		ErrPreconditionFailed)
}
