package sigv4_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// boto3 1.43 presigned these requests.
const (
	version2Get = "GET /runs/a%20b%2B%C3%A9?response-content-type=text%2Fx%3B%20a%3Db&AWSAccessKeyId=TESTKEY" +
		"&Signature=P0C7PXWgOgRwKHugii5EEvZ7Nto%3D&Expires=1800003600 HTTP/1.1\r\nHost: s3.test\r\n\r\n"
	version2Put = "PUT /runs/key?AWSAccessKeyId=TESTKEY&Signature=kgYfWezVz%2BPAnSUCtRVJ%2BTCMy2M%3D" +
		"&content-type=text%2Fplain&x-amz-meta-a=1&x-amz-meta-a-b=2&Expires=1800003600" +
		" HTTP/1.1\r\nHost: s3.test\r\n\r\n"
)

var version2Expiry = time.Unix(1800003600, 0)

func TestVersion2URLIsValidUntilExpiry(t *testing.T) {
	for _, wire := range []string{version2Get, version2Put} {
		_, err := verifyWire([]byte(wire), credentials.SecretAccessKey, version2Expiry)
		require.NoError(t, err)
		_, err = verifyWire([]byte(wire), "other", version2Expiry)
		require.ErrorIs(t, err, apierror.SignatureDoesNotMatch)
		_, err = verifyWire([]byte(wire), credentials.SecretAccessKey, version2Expiry.Add(time.Second))
		require.ErrorIs(t, err, apierror.AccessDenied)
	}
}

func TestRefusesEditedVersion2Requests(t *testing.T) {
	for _, edit := range [][2]string{
		{"PUT", "DELETE"},
		{"/key", "/key/"},
		{"?", "?tagging&"},
		{"?", "?x-amz-copy-source=runs/other&"},
		{"?", "?X-Amz-Meta-A=3&"},
		{"3600", "3601"},
		{"plain", "html"},
		{"plain", "plain&content-type=text%2Fhtml"},
		{"plain", "plain&Content-Type=text%2Fhtml"},
		{"&x-amz-meta-a-b=", "%0Ax-amz-meta-a-b:"},
		{"Host:", "X-Amz-Copy-Source: runs/other\r\nHost:"},
	} {
		wire := strings.Replace(version2Put, edit[0], edit[1], 1)
		_, err := verifyWire([]byte(wire), credentials.SecretAccessKey, version2Expiry)
		require.ErrorIs(t, err, apierror.SignatureDoesNotMatch, "%q", edit)
	}
}
