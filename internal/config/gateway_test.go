package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGatewayDomainIsValidated(t *testing.T) {
	for _, test := range []struct{ domain, publicURL, expectedError string }{
		{"s3.example.org", "https://s3.example.org", ""},
		{"S3.example.org.", "https://example.org", ""},
		{"", "https://s3.example.org.", ""},
		{"s3.example.org:7400", "", "expected a host name"},
		{"*.s3.example.org", "", "expected a host name"},
		{"https://s3.example.org", "", "expected a host name"},
		{"Example.org", "https://store.example.org:7400", `that of a bucket "store"`},
	} {
		err := Server{Role: RoleGateway, Domain: test.domain, PublicURL: test.publicURL}.validateGateway()
		if test.expectedError == "" {
			require.NoError(t, err, test.domain)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}
