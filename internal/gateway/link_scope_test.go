package gateway_test

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

// getVersion2Link sends a GET of target with the signature of signedResource, whose values are not escaped.
func (f *fixture) getVersion2Link(signedResource, target string, lifetime time.Duration) reply {
	expiry := fmt.Sprint(time.Now().Add(lifetime).Unix())
	mac := hmac.New(sha1.New, []byte(f.credentials.SecretAccessKey))
	mac.Write([]byte("GET\n\n\n" + expiry + "\n" + signedResource))
	signature := base64.StdEncoding.EncodeToString(mac.Sum(nil))
	query := url.Values{"AWSAccessKeyId": {f.credentials.AccessKeyID}, "Expires": {expiry}, "Signature": {signature}}
	path, parameters, _ := strings.Cut(target, "?")
	return f.roundTrip(f.newRequest("GET "+path+"?"+query.Encode()+"&"+parameters, nil))
}

func TestVersion2LinkLastsAtMostSevenDays(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.overwriteKey()
		const week = 7 * 24 * time.Hour
		f.getVersion2Link("/runs/key", "/runs/key", week+sigv4.MaxClockSkew).requireOK()
		for _, lifetime := range []time.Duration{week + time.Hour, 10_000 * week} {
			f.getVersion2Link("/runs/key", "/runs/key", lifetime).requireError(http.StatusForbidden, "AccessDenied")
		}
	})
}

func TestVersion2LinkCannotList(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for signedResource, target := range map[string]string{
			"/runs": "/runs?prefix=private", "/runs/": "/runs/?list-type=2", "/runs?versions": "/runs?versions",
			"/runs?uploads": "/runs?uploads", "/": "/",
		} {
			f.getVersion2Link(signedResource, target, time.Hour).requireError(http.StatusForbidden, "AccessDenied")
		}
		f.getVersion2Link("/runs?location", "/runs?location", time.Hour).requireOK()
	})
}

func TestVersion2LinkCannotHideSubresourceInValue(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.overwriteKey()
		const resource = "/runs/key?response-content-disposition=a"
		for _, suffix := range []string{"&versionId=1", "&tagging", "&tagging&x", "&b&versionId=1"} {
			f.getVersion2Link(resource+suffix, resource+url.QueryEscape(suffix), time.Hour).
				requireError(http.StatusForbidden, "AccessDenied")
		}
		const fileName = "&b&versions.csv"
		f.getVersion2Link(resource+fileName, resource+url.QueryEscape(fileName), time.Hour).requireOK()
	})
}

func TestSemicolonInQueryIsText(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.overwriteKey()
		request := f.newRequest("GET /runs/key?X-Amz-Expires=60&response-content-disposition=attachment%3Bname", nil)
		link, _, err := v4.NewSigner().PresignHTTP(
			f.Context(), f.credentials, request, sigv4.UnsignedPayload, "s3", "auto", time.Now())
		require.NoError(f, err)
		response := f.sendToURL(http.MethodGet, strings.ReplaceAll(link, "%3B", ";"), nil).requireOK()
		require.Equal(f, "attachment;name", response.header.Get("Content-Disposition"))
	})
}
