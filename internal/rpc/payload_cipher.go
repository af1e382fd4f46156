package rpc

// A detached payload follows the TLS record that ends its frame's message, in segments that payloadCipher protects.
// That saves the two copies that crypto/tls makes at each end. journal/detached-payloads.md has the security argument.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
)

const (
	// minDetachedBytes is the payload size from which the saved copies outweigh a separate record for the message.
	minDetachedBytes = 8 << 10
	// segmentBytes is the size of each segment of a payload but the last, without its tag.
	segmentBytes    = 256 << 10
	segmentTagBytes = 16
	// segmentsPerKey limits a key to 16 GiB. RFC 8446, section 5.5, allows 362 GiB.
	segmentsPerKey = 1 << 16

	segmentKeyBytes   = 16
	segmentNonceBytes = 12

	clientPayloadLabel = "EXPORTER-cpstore-client-payload"
	serverPayloadLabel = "EXPORTER-cpstore-server-payload"
)

var errSegmentTag = errors.New("a segment of a detached payload has an invalid authentication tag")

// payloadCipher protects the segments of one direction of a connection with AES-128-GCM, as TLS 1.3 protects records.
// Both ends count the segments, so each is valid at one position only. It is not safe for concurrent use.
type payloadCipher struct {
	tlsConn *tls.Conn
	label   string
	// segmentIndex is that of the next segment.
	segmentIndex uint64

	// aead is nil until the first segment. It and nonceMask belong to the segments of keyIndex.
	aead             cipher.AEAD
	keyIndex         uint64
	nonceMask, nonce [segmentNonceBytes]byte
}

// newPayloadCipher returns nil unless the handshake of stream has selected detached payloads.
func newPayloadCipher(stream io.ReadWriter, label string) *payloadCipher {
	tlsConn, isTLS := stream.(*tls.Conn)
	if !isTLS {
		return nil
	}
	state := tlsConn.ConnectionState()
	// TLS selects another suite if one end lacks AES instructions, without which AES is slow and leaks timing.
	if (state.NegotiatedProtocol != detachedPayloadProtocol) || (state.CipherSuite != tls.TLS_AES_128_GCM_SHA256) {
		return nil
	}
	return &payloadCipher{tlsConn: tlsConn, label: label}
}

// beginSegment sets aead and nonce for the next segment. No two calls set the same pair.
func (c *payloadCipher) beginSegment() error {
	keyIndex := c.segmentIndex / segmentsPerKey
	if (c.aead == nil) || (keyIndex != c.keyIndex) {
		err := c.exportKey(keyIndex)
		if err != nil {
			return err
		}
	}
	clear(c.nonce[:4])
	binary.BigEndian.PutUint64(c.nonce[4:], c.segmentIndex)
	subtle.XORBytes(c.nonce[:], c.nonce[:], c.nonceMask[:])
	c.segmentIndex++
	return nil
}

func (c *payloadCipher) exportKey(keyIndex uint64) error {
	state := c.tlsConn.ConnectionState()
	material, err := state.ExportKeyingMaterial(
		c.label, binary.BigEndian.AppendUint64(nil, keyIndex), segmentKeyBytes+segmentNonceBytes,
	)
	if err != nil {
		return err
	}
	block, err := aes.NewCipher(material[:segmentKeyBytes])
	if err != nil {
		return err
	}
	c.aead, err = cipher.NewGCM(block)
	c.keyIndex = keyIndex
	copy(c.nonceMask[:], material[segmentKeyBytes:])
	return err
}

// sealSegment fills segment with the ciphertext and the tag of data, which is the start of segment or outside it.
func (c *payloadCipher) sealSegment(segment, data []byte) error {
	err := c.beginSegment()
	if err == nil {
		c.aead.Seal(segment[:0], c.nonce[:], data, nil)
	}
	return err
}

// openSegment reverses sealSegment in place.
func (c *payloadCipher) openSegment(segment []byte) error {
	err := c.beginSegment()
	if err != nil {
		return err
	}
	_, err = c.aead.Open(segment[:0], c.nonce[:], segment, nil)
	if err != nil {
		return errSegmentTag
	}
	return nil
}

// skipPayload replaces openSegment for the segments of a payload that is discarded.
func (c *payloadCipher) skipPayload(payloadBytes int) {
	c.segmentIndex += uint64(countSegments(payloadBytes))
}

func countSegments(payloadBytes int) int { return (payloadBytes + segmentBytes - 1) / segmentBytes }
