package rpc

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
)

const (
	// tlsHandshakeRecordType is the first byte that a TLS client sends.
	tlsHandshakeRecordType = 0x16
	// shortHandshakeProtocol is the ALPN name of the handshake of two messages.
	shortHandshakeProtocol = "cpstore-short-handshake"
	// detachedPayloadProtocol is shortHandshakeProtocol with detached payloads, from v0.5.0.
	detachedPayloadProtocol = "cpstore-detached-payloads"
	ticketKeyLabel          = "cpstore session ticket key"
)

// prepareTLS returns a copy of config, or nil, for TLS 1.3 with full-size records.
func prepareTLS(config *tls.Config) *tls.Config {
	if config != nil {
		config = config.Clone()
		config.MinVersion = tls.VersionTLS13
		config.DynamicRecordSizingDisabled = true
		config.NextProtos = []string{detachedPayloadProtocol, shortHandshakeProtocol}
	}
	return config
}

// prepareServerTLS is prepareTLS with session ticket keys that are derived from ticketSecrets.
func prepareServerTLS(config *tls.Config, ticketSecrets []string) *tls.Config {
	if config == nil {
		return nil
	}
	config = prepareTLS(config)
	config.SessionTicketsDisabled = len(ticketSecrets) == 0
	if config.SessionTicketsDisabled {
		return config
	}
	var keys [][sha256.Size]byte
	for _, secret := range ticketSecrets {
		keys = append(keys, [sha256.Size]byte(computeProof(secret, ticketKeyLabel, nil)))
	}
	config.SetSessionTicketKeys(keys)
	return config
}

// ticketCache is the tls.ClientSessionCache of one connection.
type ticketCache struct {
	// verified is shared by a pool. It is nil, or a session whose server has proved that it knows the key's secret.
	// So a server that resumes it shares its ticket key with a verified one, and needs no further verification.
	verified *atomic.Pointer[tls.ClientSessionState]
	// received is this connection's session, or nil.
	received *tls.ClientSessionState
}

func (c *ticketCache) Get(string) (*tls.ClientSessionState, bool) {
	session := c.verified.Load()
	return session, session != nil
}

func (c *ticketCache) Put(_ string, session *tls.ClientSessionState) {
	c.received = session
	if session == nil {
		// The session has expired, or a handshake that offered it has failed.
		c.verified.Store(nil)
	}
}

// shareSession must be called only after the server's proof has been verified.
func (c *ticketCache) shareSession() {
	if c.received != nil {
		c.verified.Store(c.received)
		c.received = nil
	}
}

func startClientTLS(socket *socket, address string, config *tls.Config, tickets *ticketCache) (*tls.Conn, error) {
	config = config.Clone()
	config.ClientSessionCache = tickets
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	tlsConn := tls.Client(&recordReader{socket: socket}, config)
	err := tlsConn.Handshake()
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	if isPlaintext {
		return nil, newRefusal("the client is configured for TLS, but the server does not use TLS")
	}
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if isUntrusted {
		return nil, newRefusal("the server's certificate is not trusted: %v", err)
	}
	return tlsConn, err
}

// getTLSState returns the zero value for a plain stream.
func getTLSState(stream io.ReadWriter) tls.ConnectionState {
	tlsConn, isTLS := stream.(*tls.Conn)
	if !isTLS {
		return tls.ConnectionState{}
	}
	return tlsConn.ConnectionState()
}

// usesShortHandshake reports whether the channel binding replaces the server's nonce.
func usesShortHandshake(stream io.ReadWriter) bool {
	name := getTLSState(stream).NegotiatedProtocol
	return (name == shortHandshakeProtocol) || (name == detachedPayloadProtocol)
}

// startServerTLS returns the stream for the rest of the handshake, or for its refusal.
func startServerTLS(socket *socket, config *tls.Config) (io.ReadWriter, error) {
	firstByte, err := socket.peekByte()
	isTLS := firstByte == tlsHandshakeRecordType
	switch {
	case err != nil:
		return socket, err
	case isTLS && config == nil:
		return socket, newRefusal("the client is configured for TLS, but the server does not use TLS")
	case !isTLS && config != nil:
		return socket, newRefusal("the server requires TLS, but the client has no CA certificate configured")
	case !isTLS:
		return socket, nil
	}
	tlsConn := tls.Server(&recordReader{socket: socket}, config)
	return tlsConn, tlsConn.Handshake()
}
