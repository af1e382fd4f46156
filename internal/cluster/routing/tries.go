package routing

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// encodedMessage keeps a reply undecoded, because concurrent tries cannot share the caller's Response.
type encodedMessage struct{ data []byte }

func (m *encodedMessage) SizeVT() int { return len(m.data) }

func (m *encodedMessage) MarshalToSizedBufferVT(target []byte) (int, error) {
	return copy(target[len(target)-len(m.data):], m.data), nil
}

func (m *encodedMessage) UnmarshalVT(data []byte) error {
	m.data = slices.Clone(data)
	return nil
}

// try is one transmission of a request to one server.
type try struct {
	address string
	pending *rpc.Pending
	// reply is nil if the pool decodes into the caller's Response.
	reply *encodedMessage
	// followsUnansweredTry is the value that this try transmitted.
	followsUnansweredTry bool
}

func followsUnansweredTry(request rpc.Request) bool {
	proposal, _ := request.Message.(*protocol.ProposeRequest)
	return proposal.GetFollowsUnansweredTry()
}

// getError returns the error of an ended try.
func (t *try) getError() error {
	_, err := t.pending.Result()
	return err
}

// decodeResult returns the error of an ended try, or fills response, which may be nil. It may be called once.
func (t *try) decodeResult(response rpc.Message) error {
	payload, err := t.pending.Result()
	payload.Release()
	if err != nil || t.reply == nil || response == nil {
		return err
	}
	err = response.UnmarshalVT(t.reply.data)
	if err != nil {
		return protocol.Errorf(protocol.Code_INTERNAL, "malformed reply from %s: %v", t.address, err)
	}
	return nil
}

// trySet holds the open tries of one request. A try stays open while its server is
// unresponsive, so a server that is merely slow can still answer.
type trySet struct {
	pool *rpc.Pool
	// events is signalled when a try ends or its server becomes unresponsive.
	events chan struct{}
	open   []try
}

func newTrySet(pool *rpc.Pool) trySet { return trySet{pool: pool, events: make(chan struct{}, 1)} }

func (s *trySet) start(address string, request rpc.Request) {
	reply := new(encodedMessage)
	request.Response = reply
	s.open = append(s.open, try{
		address: address, pending: s.pool.StartWithEvents(address, request, s.events), reply: reply,
		followsUnansweredTry: followsUnansweredTry(request),
	})
}

func (s *trySet) takeEnded() (ended []try) {
	s.open = slices.DeleteFunc(s.open, func(t try) bool {
		isDone := t.pending.IsDone()
		if isDone {
			ended = append(ended, t)
		}
		return isDone
	})
	return ended
}

// cancelAll ends the open tries and returns them.
func (s *trySet) cancelAll() []try {
	for _, t := range s.open {
		t.pending.Cancel()
	}
	return s.takeEnded()
}

func (s *trySet) isOpenAt(address string) bool {
	return slices.ContainsFunc(s.open, func(t try) bool { return t.address == address })
}

func (s *trySet) hasResponsiveServer() bool {
	return slices.ContainsFunc(s.open, func(t try) bool { return s.pool.IsResponsive(t.address) })
}

func (s *trySet) probeServers() {
	for _, t := range s.open {
		s.pool.Probe(t.address)
	}
}
