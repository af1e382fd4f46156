package metadata

import (
	"context"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// relayTimeout is short because the client then asks the leader itself.
const relayTimeout = time.Second

// relayedQuery holds the fields that decide a lookup's reply.
type relayedQuery struct {
	bucketID       uint32
	key            string
	offset, length uint64
	includesParts  bool
}

// lookupRelay merges equal lookups, so that a hot key's leader gets one per round trip from each server.
// A call joins only a lookup that has not been sent yet. Its reply, and the read lease, are therefore
// decided after the call began, as if the client had asked the leader itself.
type lookupRelay struct {
	mutex sync.Mutex
	// waiting has an entry, possibly empty, for each query whose goroutine is running.
	waiting map[relayedQuery][]*rpc.Call
}

// addCall reports whether the caller must start the query's goroutine.
func (r *lookupRelay) addCall(query relayedQuery, call *rpc.Call) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.waiting == nil {
		r.waiting = map[relayedQuery][]*rpc.Call{}
	}
	calls, isRunning := r.waiting[query]
	r.waiting[query] = append(calls, call)
	return !isRunning
}

// takeCalls returns the calls for the next lookup. If there are none, the query's goroutine must end.
func (r *lookupRelay) takeCalls(query relayedQuery) []*rpc.Call {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	calls := r.waiting[query]
	if r.waiting[query] = nil; len(calls) == 0 {
		delete(r.waiting, query)
	}
	return calls
}

// relayLookup answers an authorized lookup through the key's leader. The RPC server's limit on unanswered requests bounds the calls that wait.
func (s *Server) relayLookup(call *rpc.Call, request *protocol.LookupRequest) {
	query := relayedQuery{request.BucketId, request.Key, request.Offset, request.Length, request.IncludeParts}
	if !s.relay.addCall(query, call) {
		return
	}
	forwarded := &protocol.LookupRequest{BucketId: query.bucketID, Key: query.key, Offset: query.offset, Length: query.length, IncludeParts: query.includesParts}
	go func() {
		for calls := s.relay.takeCalls(query); len(calls) > 0; calls = s.relay.takeCalls(query) {
			ctx, cancel := context.WithTimeout(s.ctx, relayTimeout)
			response := new(protocol.LookupResponse)
			err := s.options.Router.CallGroup(ctx, s.computeShardID(query.bucketID, query.key), rpc.Request{Method: protocol.Method_LOOKUP, Message: forwarded, Response: response})
			cancel()
			for _, waiter := range calls {
				sendReply(waiter, response, err)
			}
		}
	}()
}
