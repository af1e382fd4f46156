package sigv4_test

import (
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

func TestPolicyPrefixAppliesToEveryContentType(t *testing.T) {
	const document = `{"expiration":"2030-01-01T00:00:00Z","conditions":[["starts-with","$Content-Type","image/"]]}`
	encoded := base64.StdEncoding.EncodeToString([]byte(document))
	_, policy, err := sigv4.ParseForm(map[string]string{"policy": encoded, "signature": "unverified"})
	require.NoError(t, err)
	for contentType, isAllowed := range map[string]bool{
		"image/png": true, "image/png, image/gif": true, "": false, "text/html": false, "image/png,text/html": false,
	} {
		err := policy.CheckFields(map[string]string{"content-type": contentType})
		require.Equal(t, isAllowed, err == nil, contentType)
	}
}
