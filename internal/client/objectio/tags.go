package objectio

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const setTagsOperation = "set tags of"

// TagsOptions are the options of SetTagsWithOptions.
type TagsOptions struct {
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
		return 0, WrapError(setTagsOperation, bucket, key, err)
	}
	var outcome Outcome
	setTags := func(t Target, write *protocol.Write) error {
		change := &protocol.SetTags{Write: write, Tags: encodedTags, VersionId: uint64(options.VersionID)}
		command := &protocol.Command{Operation: &protocol.Command_SetTags{SetTags: change}}
		outcome, err = c.proposeWrite(ctx, setTagsOperation, t, write, command)
		return err
	}
	err = c.runWithWrite(ctx, setTagsOperation, bucket, key, options.Identity, setTags)
	return outcome.VersionID, err
}
