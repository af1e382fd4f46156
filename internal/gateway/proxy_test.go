package gateway_test

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/pires/go-proxyproto"
	"github.com/stretchr/testify/require"
)

// The fixture's gateways trust proxyPrefix.
const (
	proxyPrefix = "198.51.100.0/24"
	firstProxy  = "198.51.100.1"
	secondProxy = "198.51.100.2"
)

// dialWithProxyHeader connects as a TCP load balancer at proxyHost does for a client at clientHost.
func (f *fixture) dialWithProxyHeader(version byte, proxyHost, clientHost string) *rawConnection {
	connection := f.dialFrom(proxyHost)
	source := &net.TCPAddr{IP: net.ParseIP(clientHost), Port: 5000 + int(version)}
	destination := &net.TCPAddr{IP: net.ParseIP(proxyHost), Port: 443}
	_, err := proxyproto.HeaderProxyFromAddrs(version, source, destination).WriteTo(connection)
	require.NoError(f, err)
	if f.scheme == "http" {
		return connection
	}
	tlsConfig := f.httpClient.Transport.(*http.Transport).TLSClientConfig.Clone()
	tlsConfig.ServerName = domain
	secured := tls.Client(connection, tlsConfig)
	return &rawConnection{secured, f, bufio.NewReader(secured)}
}

func TestProxyProtocolIdentifiesReader(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			runWithScheme(t, scheme, func(f *fixture) {
				f = f.withUserAgent(rcloneAgent)
				sendGet := func(version byte, proxyHost, clientHost string, headers ...string) reply {
					connection := f.dialWithProxyHeader(version, proxyHost, clientHost)
					return connection.sendHeader("GET /runs/key", headers...).receive()
				}
				f.overwriteKey()
				sendGet(1, firstProxy, "192.0.2.1").requireOK()
				f.overwriteKey()
				sendGet(2, secondProxy, "192.0.2.2").requireOK()
				sendGet(2, secondProxy, "192.0.2.1", laterRange).requireStatus(http.StatusPreconditionFailed)
				sendGet(2, secondProxy, "192.0.2.1").requireOK()
				sendGet(1, firstProxy, "192.0.2.1", laterRange).requireStatus(http.StatusPartialContent)
			})
		})
	}
}

func TestForwardedForIdentifiesReader(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f = f.withUserAgent(awsCopyAgent)
		sendGet := func(proxyHost string, headers ...string) reply {
			return f.dialFrom(proxyHost).sendHeader("GET /runs/key", headers...).receive()
		}
		f.overwriteKey()
		sendGet(firstProxy, "X-Forwarded-For: 192.0.2.1:5000, "+secondProxy).requireOK()
		f.overwriteKey()
		// The client at 192.0.2.2 claims to be 192.0.2.1.
		sendGet(secondProxy, "X-Forwarded-For: 192.0.2.1, 192.0.2.2").requireOK()
		sendGet(secondProxy, "X-Forwarded-For: 192.0.2.1", "X-Forwarded-For: 192.0.2.2").requireOK()
		sendGet(secondProxy, "X-Forwarded-For: 192.0.2.1", laterRange).requireStatus(http.StatusPreconditionFailed)
		sendGet(firstProxy, "X-Forwarded-For: 192.0.2.2", laterRange).requireStatus(http.StatusPartialContent)
	})
}

func TestUntrustedPeerCannotStateClientAddress(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const reader, other = "192.0.2.1", "192.0.2.2"
		f = f.withUserAgent(awsCopyAgent)
		f.overwriteKey()
		f.dialFrom(reader).sendHeader("GET /runs/key").receive().requireOK()
		f.overwriteKey()
		for _, connection := range []*rawConnection{f.dialFrom(other), f.dialWithProxyHeader(2, firstProxy, other)} {
			connection.sendHeader("GET /runs/key", "X-Forwarded-For: "+reader).receive().requireOK()
		}
		f.dialWithProxyHeader(1, other, reader).receive().requireStatus(http.StatusBadRequest)
		response := f.dialFrom(reader).sendHeader("GET /runs/key", laterRange).receive()
		response.requireStatus(http.StatusPreconditionFailed)
	})
}

func TestInvalidProxyHeaderClosesConnection(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.dialFrom(firstProxy).sendText("PROXY TCP4 invalid\r\n").requireClosed()
		truncated := f.dialFrom(firstProxy).sendText("PROXY TCP4 192.0")
		silent := f.dialFrom(firstProxy)
		// The PROXY header and the request header have 10 s each.
		time.Sleep(20 * time.Second)
		truncated.requireClosed()
		silent.requireClosed()
	})
}
