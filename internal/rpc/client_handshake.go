package rpc

import (
	"crypto/hmac"
	"errors"
	"io"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// clientHandshake authenticates both ends of an outbound connection: stageProof, then verifyServer.
type clientHandshake struct {
	socket  *socket
	options *PoolOptions
	tickets *ticketCache
	// embedCall, if set, may add a call to the first message of a short handshake.
	embedCall     func(hello *protocol.Handshake)
	acceptsTiming bool
	tunnel        tunnelRequest

	// stream carries the frames. stageProof sets it and transcript.
	stream     io.ReadWriter
	transcript []byte
	// lacksGenesisID is set by stageProof if the process has yet to learn its genesis ID.
	lacksGenesisID bool
	// serverGenesisID is set by verifyServer.
	serverGenesisID *uint64
	// isTunnelAccepted is set by verifyServer.
	isTunnelAccepted bool
}

func newClientHandshake(socket *socket, pool *Pool) *clientHandshake {
	// Consecutive writes then share a packet.
	socket.isStaging = true
	socket.beforeReceive = socket.flushStaged
	return &clientHandshake{socket: socket, options: &pool.options, tickets: &ticketCache{verified: &pool.tlsSession}}
}

// stageProof runs the handshake up to the client's proof, which leaves before the next read or with the first frames.
func (h *clientHandshake) stageProof(address string) (err error) {
	credential := h.options.Credential
	if credential.KeyID == "" || credential.Secret == "" {
		return newRefusal("missing credentials: an access key ID and its secret are required")
	}
	h.stream = h.socket
	if h.options.TLS != nil {
		h.stream, err = startClientTLS(h.socket, address, h.options.TLS, h.tickets)
		if err != nil {
			return err
		}
	}
	hello := &protocol.Handshake{ClusterId: h.options.ClusterID, KeyId: credential.KeyID, Nonce: newNonce()}
	hello.AcceptsTiming = h.acceptsTiming
	hello.SupportsSiblingGroups = true
	hello.TunnelTarget = h.tunnel.target
	hello.TunnelOrigin = h.tunnel.origin
	hello.GenesisId = new(readGenesisID(h.options.GetGenesisID))
	h.lacksGenesisID = (h.options.GetGenesisID != nil) && (hello.GetGenesisId() == 0)
	response := hello
	var challenge *protocol.Handshake
	if !usesShortHandshake(h.stream) {
		response = &protocol.Handshake{}
		challenge, err = exchangeHandshake(h.stream, hello)
		if err != nil {
			return err
		}
	} else if h.embedCall != nil {
		h.embedCall(hello)
	}
	h.transcript, err = buildTranscript(h.stream, hello, challenge.GetNonce())
	if err != nil {
		return err
	}
	response.Proof = computeProof(credential.Secret, clientProofLabel, h.transcript)
	return writeHandshake(h.stream, response)
}

// isResumed reports whether the server is verified even before verifyServer: see ticketCache.
func (h *clientHandshake) isResumed() bool { return getTLSState(h.stream).DidResume }

// verifyServer reads the server's proof. After a *protocol.Error, the server has acted on no frame.
func (h *clientHandshake) verifyServer() error {
	acceptance, err := readHandshake(h.stream)
	h.socket.beforeReceive = nil
	if err != nil {
		return err
	}
	credential := h.options.Credential
	isValid := hmac.Equal(acceptance.Proof, computeProof(credential.Secret, serverProofLabel, h.transcript))
	if !isValid && h.isResumed() {
		return errors.New("the server accepted a resumed session with an invalid proof")
	}
	if !isValid {
		return newRefusal("the server did not prove that it knows the secret of access key %q", credential.KeyID)
	}
	err = h.checkServerRelease(acceptance)
	if err != nil {
		return err
	}
	h.serverGenesisID = acceptance.GenesisId
	h.isTunnelAccepted = acceptance.IsTunnelAccepted
	h.tickets.shareSession()
	return nil
}
