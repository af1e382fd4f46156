// Package upgrade exposes the client package through net/rpc, so that one test can call clients of several
// releases. TestRollingUpgrade in test/operations copies it into the released source tree, so it may import
// only the standard library and the released API of package client.
package upgrade

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/curlew-genomics/cpstore/client"
)

// Request holds the arguments of every method. Each method ignores the fields that do not apply to it.
type Request struct {
	Bucket, Key string
	client.Identity
	client.Condition
	Content []byte
}

// Response holds the results of every method. Version is 0 for an absent key and for a failed condition.
type Response struct {
	Version uint64
	Content []byte
	Keys    []string
}

// Service is the receiver of the remote calls.
type Service struct{ Client *client.Client }

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}

// Put writes Content.
func (s Service) Put(request Request, response *Response) error {
	options := client.PutOptions{Identity: request.Identity, Condition: request.Condition}
	source := bytes.NewReader(request.Content)
	info, err := s.Client.Put(context.Background(), request.Bucket, request.Key, source, options)
	response.Version = info.Version
	return ignoreError(err, client.ErrPreconditionFailed)
}

// PutParts writes Content as a multipart upload of two parts.
func (s Service) PutParts(request Request, response *Response) error {
	ctx := context.Background()
	upload, err := s.Client.CreateUpload(ctx, request.Bucket, request.Key, client.UploadOptions{})
	if err != nil {
		return err
	}
	var parts []client.PartInfo
	for content := range slices.Chunk(request.Content, len(request.Content)/2+1) {
		staged, err := s.Client.StagePart(ctx, request.Bucket, request.Key, upload.UploadID, len(parts)+1,
			bytes.NewReader(content), client.PartOptions{})
		if err != nil {
			return err
		}
		part, err := staged.Finish(ctx, client.CommitOptions{})
		if err != nil {
			return err
		}
		parts = append(parts, part)
	}
	options := client.CompleteOptions{Identity: request.Identity, Condition: request.Condition}
	info, err := s.Client.CompleteUpload(ctx, request.Bucket, request.Key, upload.UploadID, parts, options)
	response.Version = info.Version
	return ignoreError(err, client.ErrPreconditionFailed)
}

// Delete removes Key.
func (s Service) Delete(request Request, response *Response) error {
	options := client.DeleteOptions{Identity: request.Identity, Condition: request.Condition}
	outcome, err := s.Client.Delete(context.Background(), request.Bucket, request.Key, options)
	response.Version = outcome.Version
	return ignoreError(err, client.ErrPreconditionFailed)
}

// Resolve returns the version that Identity committed.
func (s Service) Resolve(request Request, response *Response) error {
	outcome, err := s.Client.ResolveIdentity(context.Background(), request.Bucket, request.Key, request.Identity)
	response.Version = outcome.Version
	return err
}

// Get reads the current version of Key.
func (s Service) Get(request Request, response *Response) error {
	reader, err := s.Client.Get(context.Background(), request.Bucket, request.Key, client.GetOptions{})
	if err != nil {
		return ignoreError(err, client.ErrNotFound)
	}
	defer reader.Close()
	response.Version = reader.Info().Version
	response.Content, err = io.ReadAll(reader)
	return err
}

// List returns the keys that have Key as a prefix.
func (s Service) List(request Request, response *Response) error {
	options := client.ListOptions{Prefix: request.Key}
	for entry, err := range s.Client.List(context.Background(), request.Bucket, options) {
		if err != nil {
			return err
		}
		response.Keys = append(response.Keys, entry.Key)
	}
	return nil
}
