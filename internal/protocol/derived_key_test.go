package protocol

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The expected values were computed with Python's hmac and base64 modules.
func TestDerivedCredentialFormat(t *testing.T) {
	id, secret, err := DeriveCredential("ROOT", "secret", &KeyDerivation{Name: "job", ExpiresUnixMs: 1})
	require.NoError(t, err)
	require.Equal(t, "ROOT~CgNqb2IQAQ", id)
	require.Equal(t, "UHX5QB45I43QMMT5TSTG4SB7RFMSFNXLH7PDUPN5", secret)
	childID, childSecret, err := DeriveCredential(id, secret, &KeyDerivation{Name: "step", ExpiresUnixMs: 2})
	require.NoError(t, err)
	require.Equal(t, childSecret, ComputeSecret("secret", childID))
	require.Equal(t, "ROOT", GetRootKeyID(childID))
	require.Equal(t, time.UnixMilli(1).UTC(), GetKeyExpiry(childID))
}

func TestEveryDerivedKeyExpires(t *testing.T) {
	require.NoError(t, CheckKeyExpiry("ROOT", time.Now))
	for _, expiresUnixMs := range []int64{0, time.Time{}.UnixMilli()} {
		id, _, err := DeriveCredential("ROOT", "secret", &KeyDerivation{Name: "job", ExpiresUnixMs: expiresUnixMs})
		require.NoError(t, err)
		require.Error(t, CheckKeyExpiry(id, time.Now))
	}
	require.Error(t, CheckKeyExpiry("ROOT~", time.Now))
}

func TestInvalidDerivationIsRefused(t *testing.T) {
	for _, derivation := range []*KeyDerivation{
		{}, {Name: "a/b"}, {Name: "a\n"}, {Name: "\xff"}, {Name: strings.Repeat("n", 129)},
		{Name: "job", unknownFields: []byte{15 << 3, 1}},
		{Name: "job", Grants: []*Grant{{Bucket: strings.Repeat("b", MaxDerivedKeyIDBytes)}}},
	} {
		_, _, err := DeriveCredential("ROOT", "secret", derivation)
		require.Error(t, err, "name %q", derivation.Name)
	}
}
