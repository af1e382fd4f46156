package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const setTagsOperation = "set tags of"

// TagsOptions are the options of SetTagsWithOptions.
type TagsOptions struct {
	// Identity needs v0.4.0 on every metadata server.
	Identity
	// VersionID is as in GetOptions.
	VersionID VersionID
}

// SetTags replaces the tags of a key's current version, which keeps its version number.
func (c *Client) SetTags(ctx context.Context, bucket, key string, tags map[string]string) error {
	return c.SetVersionTags(ctx, bucket, key, 0, tags)
}

// SetVersionTags is SetTags for the version that versionID selects, as in GetOptions.
func (c *Client) SetVersionTags(
	ctx context.Context, bucket, key string, versionID VersionID, tags map[string]string,
) error {
	_, err := c.SetTagsWithOptions(ctx, bucket, key, tags, TagsOptions{VersionID: versionID})
	return err
}

// SetTagsWithOptions is SetTags with options. It returns the ID of the version that received the tags.
// It is a write like Delete: it takes effect at most once, and a repetition with its Identity returns the first result.
func (c *Client) SetTagsWithOptions(
	ctx context.Context, bucket, key string, tags map[string]string, options TagsOptions,
) (VersionID, error) {
	_, encodedTags, err := encodeMetadata(nil, nil, tags)
	if err == nil {
		err = options.validate()
	}
	if err != nil {
		return 0, wrapError(setTagsOperation, bucket, key, err)
	}
	var outcome Outcome
	setTags := func(t target, write *protocol.Write) error {
		change := &protocol.SetTags{Tags: encodedTags, VersionId: uint64(options.VersionID)}
		switch {
		case c.getSettings().Revision >= protocol.Revision3:
			change.Write = write
			outcome, err = c.proposeWrite(ctx, setTagsOperation, t, write, newTagsCommand(change))
		case options.isZero():
			outcome.VersionID, err = c.setTagsAfterLookup(ctx, t, change)
		default:
			err = fmt.Errorf("%w: tags with an Identity need v0.4.0 on every metadata server", ErrUnavailable)
		}
		return err
	}
	err = c.runWithWrite(ctx, setTagsOperation, bucket, key, options.Identity, setTags)
	return outcome.VersionID, err
}

func newTagsCommand(change *protocol.SetTags) *protocol.Command {
	return &protocol.Command{Operation: &protocol.Command_SetTags{SetTags: change}}
}

// setTagsAfterLookup serves clusters below Revision3, which apply change only to the state that a lookup has returned.
func (c *Client) setTagsAfterLookup(ctx context.Context, t target, change *protocol.SetTags) (VersionID, error) {
	request := &protocol.LookupRequest{VersionId: change.VersionId}
	response, err := c.lookUpKey(ctx, t, request, nil)
	if err == nil {
		err = checkSelectedVersion(request, response.Object)
	}
	if err != nil {
		return 0, err
	}
	change.Version = response.Object.GetVersion()
	change.TagsRevision = response.TagsRevision
	_, err = c.proposeCommand(ctx, t, newTagsCommand(change), ErrOutcomeUnknown)
	err = convertUnrecordedChangeError(err)
	if errors.Is(err, ErrPreconditionFailed) || errors.Is(err, ErrNotFound) {
		return 0, fmt.Errorf("%w: the key changed during the call: %s", ErrUnavailable, err.Error())
	}
	return VersionID(response.Object.ResolveVersionID()), err
}
