package objectio

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// WriteID identifies one logical put or delete of a key. A write that is repeated
// with the same ID commits at most once, and returns the first outcome.
type WriteID [16]byte

// NewWriteID returns a new UUIDv7 with the machine's time.
func NewWriteID() WriteID { return protocol.NewUUIDv7(time.Now()) }

// NewWriteID returns a new UUIDv7 with the cluster's time, or with Config.WallClock before the client's first call.
func (c *Client) NewWriteID() WriteID { return protocol.NewUUIDv7(c.wallClock()) }

// ParseWriteID parses a UUIDv7.
func ParseWriteID(text string) (WriteID, error) {
	var id WriteID
	err := id.UnmarshalText([]byte(text))
	if err != nil {
		return WriteID{}, err
	}
	err = id.validate()
	if err != nil {
		return WriteID{}, err
	}
	return id, nil
}

func (id WriteID) validate() error {
	_, isV7 := protocol.ParseUUIDv7Time(id[:])
	if !isV7 {
		return fmt.Errorf(
			"%w: write ID %s is a UUIDv%d, expected a UUIDv7, whose timestamp bounds how long its outcome is kept",
			ErrInvalidArgument, id, id[6]>>4,
		)
	}
	return nil
}

func (id WriteID) String() string { return uuid.UUID(id).String() }

// IsZero reports whether id is unset.
func (id WriteID) IsZero() bool { return id == WriteID{} }

// MarshalText implements encoding.TextMarshaler.
func (id WriteID) MarshalText() ([]byte, error) { return uuid.UUID(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler. It accepts any UUID.
func (id *WriteID) UnmarshalText(text []byte) error {
	err := (*uuid.UUID)(id).UnmarshalText(text)
	if err != nil {
		return fmt.Errorf("%w: write ID %.80q: %w", ErrInvalidArgument, text, err)
	}
	return nil
}

// Identity names one logical write. Set WriteID, or IdempotencyKey, or neither for a new write ID.
type Identity struct {
	// WriteID must be a UUIDv7.
	WriteID WriteID
	// IdempotencyKey is any string. A UUIDv8 write ID is derived from it.
	IdempotencyKey string
	// IssuedAt stands in for the timestamp that an IdempotencyKey lacks. Zero means now.
	IssuedAt time.Time
}

func (i Identity) isZero() bool { return i.WriteID.IsZero() && i.IdempotencyKey == "" }

func (i Identity) validate() error {
	switch {
	case i.WriteID.IsZero():
		return nil
	case i.IdempotencyKey != "":
		return fmt.Errorf("%w: WriteID and IdempotencyKey are both set", ErrInvalidArgument)
	}
	return i.WriteID.validate()
}

// newWrite encodes a valid identity.
func (c *Client) newWrite(identity Identity) *protocol.Write {
	if identity.IdempotencyKey == "" {
		id := identity.WriteID
		if id.IsZero() {
			id = c.NewWriteID()
		}
		return &protocol.Write{Id: id[:]}
	}
	id := sha256.Sum256([]byte(identity.IdempotencyKey))
	id[6], id[8] = id[6]&0x0f|0x80, id[8]&0x3f|0x80
	if identity.IssuedAt.IsZero() {
		identity.IssuedAt = c.wallClock()
	}
	return &protocol.Write{Id: id[:protocol.UUIDSize], IssuedUnixMs: identity.IssuedAt.UnixMilli()}
}
