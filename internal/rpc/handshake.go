package rpc

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	handshakeMagic       = "CPST"
	wireVersion          = 1
	handshakePrefixBytes = 8
	maxHandshakeBytes    = 1024
	nonceBytes           = 32

	clientProofLabel    = "cpstore client proof"
	serverProofLabel    = "cpstore server proof"
	channelBindingLabel = "EXPORTER-cpstore-authentication"
)

// newRefusal returns an error that retrying the connection will not resolve.
func newRefusal(format string, arguments ...any) error {
	return protocol.Errorf(protocol.Code_UNAUTHENTICATED, format, arguments...)
}

func writeHandshake(stream io.Writer, message *protocol.Handshake) error {
	body, err := message.MarshalVT()
	if err != nil {
		return err
	}
	if len(body) > maxHandshakeBytes {
		return newRefusal("handshake message has %d bytes, the limit is %d", len(body), maxHandshakeBytes)
	}
	encoded := binary.BigEndian.AppendUint16([]byte(handshakeMagic), wireVersion)
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(body)))
	_, err = stream.Write(append(encoded, body...))
	return err
}

// readHandshake returns the peer's next handshake message, or the error that it carries.
func readHandshake(stream io.Reader) (*protocol.Handshake, error) {
	var encoded [handshakePrefixBytes]byte
	_, err := io.ReadFull(stream, encoded[:])
	if err != nil {
		return nil, err
	}
	version := binary.BigEndian.Uint16(encoded[4:])
	bodyBytes := binary.BigEndian.Uint16(encoded[6:])
	switch {
	case !bytes.HasPrefix(encoded[:], []byte(handshakeMagic)):
		return nil, newRefusal("peer does not use the cpstore wire protocol: it sent %q", encoded[:])
	case version != wireVersion:
		return nil, newRefusal("wire version %d is not supported, expected %d", version, wireVersion)
	case bodyBytes > maxHandshakeBytes:
		return nil, newRefusal("handshake message has %d bytes, the limit is %d", bodyBytes, maxHandshakeBytes)
	}
	body := make([]byte, bodyBytes)
	_, err = io.ReadFull(stream, body)
	if err != nil {
		return nil, err
	}
	message := new(protocol.Handshake)
	err = message.UnmarshalVT(body)
	if err != nil {
		return nil, newRefusal("malformed handshake message: %v", err)
	}
	if message.Error != nil {
		return nil, message.Error
	}
	return message, nil
}

func exchangeHandshake(stream io.ReadWriter, message *protocol.Handshake) (*protocol.Handshake, error) {
	err := writeHandshake(stream, message)
	if err != nil {
		return nil, err
	}
	return readHandshake(stream)
}

func newNonce() []byte {
	nonce := make([]byte, nonceBytes)
	rand.Read(nonce)
	return nonce
}

// buildTranscript returns what both sides sign. Under TLS it includes a value unique to
// the TLS session, so a proof cannot be relayed to another connection.
func buildTranscript(stream io.ReadWriter, hello *protocol.Handshake, serverNonce []byte) ([]byte, error) {
	var channelBinding, transcript []byte
	tlsConn, isTLS := stream.(*tls.Conn)
	if isTLS {
		state := tlsConn.ConnectionState()
		var err error
		channelBinding, err = state.ExportKeyingMaterial(channelBindingLabel, nil, sha256.Size)
		if err != nil {
			return nil, err
		}
	}
	for _, field := range [][]byte{
		[]byte(hello.ClusterId), []byte(hello.KeyId), hello.Nonce, serverNonce, channelBinding,
	} {
		transcript = append(binary.BigEndian.AppendUint16(transcript, uint16(len(field))), field...)
	}
	return transcript, nil
}

func computeProof(secret, label string, transcript []byte) []byte {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(label))
	mac.Write(transcript)
	return mac.Sum(nil)
}

// readHello returns the client's first message.
func readHello(stream io.Reader, clusterID string) (*protocol.Handshake, error) {
	hello, err := readHandshake(stream)
	switch {
	case err != nil:
		return nil, err
	case hello.ClusterId != clusterID:
		return nil, newRefusal(
			"cluster ID mismatch: the client has %.64q, the server has %.64q", hello.ClusterId, clusterID,
		)
	case hello.KeyId == "" || len(hello.Nonce) != nonceBytes:
		return nil, newRefusal(
			"missing credentials: the handshake requires a key ID and a nonce of %d bytes", nonceBytes,
		)
	}
	return hello, nil
}

// verifyClient runs the server's handshake from hello up to its last message, which it returns.
func verifyClient(
	ctx context.Context, stream io.ReadWriter, hello *protocol.Handshake,
	getSecrets func(context.Context, string) ([]string, error),
) (acceptance *protocol.Handshake, err error) {
	var nonce []byte
	response := hello
	if !usesShortHandshake(stream) {
		nonce = newNonce()
		response, err = exchangeHandshake(stream, &protocol.Handshake{Nonce: nonce})
		if err != nil {
			return nil, err
		}
	}
	transcript, err := buildTranscript(stream, hello, nonce)
	if err != nil {
		return nil, err
	}
	secrets, err := getSecrets(ctx, hello.KeyId)
	if (protocol.GetCode(err) == protocol.Code_UNAUTHENTICATED) || (protocol.FindUnformedClusterError(err) != nil) {
		return nil, err
	}
	if err != nil {
		return nil, protocol.Errorf(protocol.Code_UNAVAILABLE, "cannot verify the access key: %.512v", err)
	}
	index := slices.IndexFunc(secrets, func(secret string) bool {
		return secret != "" && hmac.Equal(response.Proof, computeProof(secret, clientProofLabel, transcript))
	})
	switch {
	case len(secrets) == 0:
		return nil, newRefusal("the access key is unknown")
	case index < 0:
		return nil, newRefusal("wrong secret for access key %.64q", hello.KeyId)
	}
	return &protocol.Handshake{Proof: computeProof(secrets[index], serverProofLabel, transcript)}, nil
}
