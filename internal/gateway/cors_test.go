package gateway_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	allowOriginHeader = "Access-Control-Allow-Origin"
	allowedOrigin     = "https://igv.lab.test"
	corsConfiguration = "<CORSConfiguration><CORSRule><AllowedOrigin>https://*.lab.test</AllowedOrigin>" +
		"<AllowedMethod>GET</AllowedMethod><AllowedHeader>Range</AllowedHeader>" +
		"<ExposeHeader>Content-Range</ExposeHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>"
)

func (f *fixture) sendPreflight(origin, method, headerNames string) reply {
	return f.roundTrip(f.newRequest("OPTIONS /runs/key", nil, "Origin: "+origin,
		"Access-Control-Request-Method: "+method, "Access-Control-Request-Headers: "+headerNames))
}

func TestCORSRulesSelectRequests(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.sendPreflight(allowedOrigin, "GET", "range").requireStatus(http.StatusForbidden)
		f.put("/runs?cors", []byte(corsConfiguration))
		header := f.sendPreflight(allowedOrigin, "GET", "range").requireOK().header
		require.Equal(f, allowedOrigin, header.Get(allowOriginHeader))
		require.Equal(f, "range", header.Get("Access-Control-Allow-Headers"))
		require.Equal(f, "60", header.Get("Access-Control-Max-Age"))
		f.sendPreflight(allowedOrigin, "PUT", "").requireStatus(http.StatusForbidden)
		f.sendPreflight(allowedOrigin, "GET", "range, ranges").requireStatus(http.StatusForbidden)
		f.sendPreflight(allowedOrigin+".other", "GET", "").requireStatus(http.StatusForbidden)

		f.put("/runs/key", nil)
		time.Sleep(2 * time.Second)
		f = f.viaGateway(1)
		header = f.send("GET /runs/key", nil, "Origin: "+allowedOrigin).requireOK().header
		require.Equal(f, "Content-Range", header.Get("Access-Control-Expose-Headers"))
		header = f.send("GET /runs/key", nil, "Origin: https://other.test").requireOK().header
		require.Empty(f, header.Get(allowOriginHeader))
		require.Contains(f, header.Get("Vary"), "Origin")
		unsigned := f.roundTrip(f.newRequest("GET /runs/key", nil, "Origin: "+allowedOrigin))
		require.Equal(f, allowedOrigin, unsigned.requireStatus(http.StatusForbidden).header.Get(allowOriginHeader))
	})
}

func TestCORSConfigurationLifecycle(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, edit := range [][2]string{
			{"GET", "PATCH"}, {"*.", "*.*."}, {"Content-Range", "a&#10;b"}, {"lab", strings.Repeat("a", 8160)},
		} {
			document := strings.Replace(corsConfiguration, edit[0], edit[1], 1)
			f.send("PUT /runs?cors", []byte(document)).requireError(http.StatusBadRequest, "InvalidArgument")
		}
		f.withReadWriteKey().send("PUT /runs?cors", []byte(corsConfiguration)).requireStatus(http.StatusForbidden)
		for _, removal := range []string{"DELETE /runs?cors", "DELETE /runs"} {
			f.put("/runs?cors", []byte(corsConfiguration))
			require.Equal(f, []string{"Range"}, f.send("GET /runs?cors", nil).findElements("AllowedHeader"))
			f.send(removal, nil).requireStatus(http.StatusNoContent)
			f.put("/runs", nil)
			f.send("GET /runs?cors", nil).requireError(http.StatusNotFound, "NoSuchCORSConfiguration")
		}
	})
}
