// Package readsession keeps an S3 client from combining two versions of a key in one download.
//
// A client that reads an object with several range requests, and sends no If-Match, gives no sign that the
// requests belong together. So the gateway names the reader and says whether a request opens the key or
// continues in it. The shard's leader keeps a Session with the content that each reader last opened,
// and refuses a continuation in any other content. It never serves an old version.
//
// Sessions are not in the log. A majority of the replicas holds each in memory before its request is answered.
package readsession

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Access describes a request to the shard's leader. The zero value takes part in no session.
type Access struct {
	ReaderID uint64
	// Step applies to lookups and listings.
	Step protocol.ReadStep
	// UsesListedSizes means that the reader plans its ranges from a listing, unless it opens the key again.
	UsesListedSizes bool
	// These set the fields of the same names in protocol.ListObjectsRequest and protocol.LookupRequest.
	OpensSmallObjects, OpensOverwrittenObjects, ComparesParts, IgnoresSize bool
	FallbackReaderID                                                       uint64
	SignedUnixSeconds                                                      uint32
	// ContinuesLargeObject selects REOPEN_LIMIT_SMALL.
	ContinuesLargeObject bool
	// ReopenDelay is how long a lookup waits, and then starts again, if it would move the session to other content.
	ReopenDelay time.Duration
	// IsAbandoned, if set, reports whether the reader has stopped waiting for the request.
	IsAbandoned func() bool
	// OnLookup, if set, receives the object that the first lookup has found.
	OnLookup func(*protocol.Object)
	// OnCommit, if set, receives the receipt of a committed write, which may be that of an earlier try.
	OnCommit func(receipt string)
}

type contextKey struct{}

// WithAccess makes package client send access with the first lookup, the listing or the commit of a call.
func WithAccess(ctx context.Context, access Access) context.Context {
	return context.WithValue(ctx, contextKey{}, access)
}

// GetAccess returns the value that was given to WithAccess, or the zero value.
func GetAccess(ctx context.Context) Access {
	access, _ := ctx.Value(contextKey{}).(Access)
	return access
}
