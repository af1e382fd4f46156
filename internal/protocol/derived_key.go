package protocol

// A derived key is a macaroon: its ID is that of its parent followed by a KeyDerivation, and its secret is the HMAC of
// that ID under the parent's secret. So a server computes the secret from the root key in its map and stores nothing,
// and a holder can append a derivation but can neither change nor remove one.

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	// MaxDerivedKeyIDBytes leaves room for the other fields of a handshake message.
	MaxDerivedKeyIDBytes   = 700
	maxDerivedKeyNameBytes = 128

	// derivationSeparator is invalid in the ID of a root key, and needs no escaping in a URL.
	derivationSeparator = "~"
	derivedSecretLabel  = "cpstore derived key\x00"
)

var derivationEncoding = base64.RawURLEncoding

// IsDerivedKeyID reports whether keyID has the form of a derived key.
func IsDerivedKeyID(keyID string) bool { return strings.Contains(keyID, derivationSeparator) }

// GetRootKeyID returns the key of the cluster map from which keyID descends, or keyID itself.
// Every per-key limit and fair share belongs to it, so that deriving gains no capacity.
func GetRootKeyID(keyID string) string {
	rootID, _, _ := strings.Cut(keyID, derivationSeparator)
	return rootID
}

// DeriveCredential returns the ID and the secret of a new child of a key.
func DeriveCredential(parentID, parentSecret string, derivation *KeyDerivation) (id, secret string, _ error) {
	encoded, err := derivation.MarshalVT()
	if err != nil {
		return "", "", err
	}
	id = parentID + derivationSeparator + derivationEncoding.EncodeToString(encoded)
	_, err = ParseDerivations(id)
	if err != nil {
		return "", "", err
	}
	return id, computeChildSecret(parentSecret, id), nil
}

// ComputeSecret returns the secret of keyID, which is rootSecret for a root key.
func ComputeSecret(rootSecret, keyID string) string {
	secret := rootSecret
	idBytes := len(GetRootKeyID(keyID))
	for _, encoded := range strings.Split(keyID, derivationSeparator)[1:] {
		idBytes += len(derivationSeparator) + len(encoded)
		secret = computeChildSecret(secret, keyID[:idBytes])
	}
	return secret
}

func computeChildSecret(parentSecret, childID string) string {
	mac := hmac.New(sha256.New, []byte(parentSecret))
	mac.Write([]byte(derivedSecretLabel + childID))
	return base32.StdEncoding.EncodeToString(mac.Sum(nil))[:40]
}

// ParseDerivations returns the derivations of keyID, beginning at the root key. It authenticates nothing.
func ParseDerivations(keyID string) (derivations []*KeyDerivation, _ error) {
	if !IsDerivedKeyID(keyID) {
		return nil, nil
	}
	if len(keyID) > MaxDerivedKeyIDBytes {
		return nil, Errorf(Code_INVALID_ARGUMENT,
			"the ID of the derived key has %d bytes, the limit is %d; use fewer or shorter grants and names",
			len(keyID), MaxDerivedKeyIDBytes)
	}
	for _, text := range strings.Split(keyID, derivationSeparator)[1:] {
		derivation := new(KeyDerivation)
		encoded, err := derivationEncoding.DecodeString(text)
		if (err != nil) || (derivation.UnmarshalVT(encoded) != nil) || (len(derivation.unknownFields) > 0) {
			return nil, Errorf(Code_INVALID_ARGUMENT, "the ID of the derived key is malformed, or from a later release")
		}
		err = validateDerivedKeyName(derivation.Name)
		if err != nil {
			return nil, err
		}
		derivations = append(derivations, derivation)
	}
	return derivations, nil
}

// validateDerivedKeyName excludes the slash, which separates a key's name from its parent's in the audit log.
func validateDerivedKeyName(name string) error {
	if (name == "") || (len(name) > maxDerivedKeyNameBytes) || !utf8.ValidString(name) ||
		strings.Contains(name, "/") || strings.ContainsFunc(name, unicode.IsControl) {
		return Errorf(Code_INVALID_ARGUMENT,
			"the derived key has the name %.80q, expected 1 to %d bytes of UTF-8 without slashes or control characters",
			name, maxDerivedKeyNameBytes)
	}
	return nil
}

// GetKeyExpiry returns the earliest expiry of keyID and its ancestors. It is zero for a root key, and in the past for
// a malformed ID.
func GetKeyExpiry(keyID string) (expiresAt time.Time) {
	derivations, err := ParseDerivations(keyID)
	if err != nil {
		return time.UnixMilli(0).UTC()
	}
	for index, derivation := range derivations {
		// A nonpositive value could be the zero time.Time.
		ownExpiresAt := time.UnixMilli(max(derivation.ExpiresUnixMs, 0)).UTC()
		if (index == 0) || ownExpiresAt.Before(expiresAt) {
			expiresAt = ownExpiresAt
		}
	}
	return expiresAt
}

// CheckKeyExpiry returns UNAUTHENTICATED if keyID has expired. It reads the clock only for a derived key.
func CheckKeyExpiry(keyID string, readTime func() time.Time) error {
	expiresAt := GetKeyExpiry(keyID)
	if expiresAt.IsZero() || readTime().Before(expiresAt) {
		return nil
	}
	return Errorf(Code_UNAUTHENTICATED, "the derived access key expired at %s", expiresAt.Format(time.RFC3339))
}
