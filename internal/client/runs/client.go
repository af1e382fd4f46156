// Package runs publishes, downloads, verifies, removes and restores runs: sets of files with a manifest.
// A manifest is committed only while all its files are stored; package runfence has the protocol.
package runs

import "github.com/curlew-genomics/cpstore/internal/client/objectio"

// Client implements the operations on runs. It has no state of its own, and is safe for concurrent use.
type Client struct{ objects *objectio.Client }

// New returns a Client that works until objects is closed.
func New(objects *objectio.Client) *Client { return &Client{objects: objects} }
