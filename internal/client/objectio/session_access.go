package objectio

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// SessionAccess describes a request to the shard's leader. The zero value takes part in no session.
type SessionAccess struct {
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

type sessionAccessKey struct{}

// WithSessionAccess makes a Client send access with the first lookup, the listing or the commit of a call.
func WithSessionAccess(ctx context.Context, access SessionAccess) context.Context {
	return context.WithValue(ctx, sessionAccessKey{}, access)
}

// GetSessionAccess returns the value that was given to WithSessionAccess, or the zero value.
func GetSessionAccess(ctx context.Context) SessionAccess {
	access, _ := ctx.Value(sessionAccessKey{}).(SessionAccess)
	return access
}
