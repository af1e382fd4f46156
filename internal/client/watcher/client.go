// Package watcher follows the commits of a bucket's objects or runs, and resumes from a cursor.
package watcher

import (
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// Client starts watches. It has no state of its own, and is safe for concurrent use.
type Client struct {
	objects *objectio.Client
	runs    *runs.Client
}

// New returns a Client that works until objects is closed.
func New(objects *objectio.Client) *Client { return &Client{objects: objects, runs: runs.New(objects)} }
