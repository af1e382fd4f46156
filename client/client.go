// Package client reads and writes objects in a cpstore cluster.
//
// A write is fully visible or not visible at all. The client erasure-codes the
// data, stages the fragments on storage servers, and then commits the object
// with one conditional entry in a replicated log. A read returns the verified
// bytes of one version, or an error.
//
// A context's deadline bounds a whole call. Without one, Config.Timeout bounds
// each step, such as one lookup or one stripe, so a long stream is not cut off.
package client

//go:generate go run ../internal/client/apigen

import (
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/client/watcher"
)

// Client is a connection to one cluster. It is safe for concurrent use.
type Client struct {
	objects *objectio.Client
	runs    *runs.Client
	watches *watcher.Client
}

// New returns a client. It connects on first use.
func New(config Config, options ...Option) (*Client, error) {
	objects, err := objectio.New(config, options...)
	if err != nil {
		return nil, err
	}
	return &Client{objects: objects, runs: runs.New(objects), watches: watcher.New(objects)}, nil
}
