package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (f *fixture) sendToHost(host, line string) reply {
	request := f.newRequest(line, nil)
	request.Host = host
	f.sign(request, sigv4.UnsignedPayload)
	return f.roundTrip(request)
}

// runWithHostNames gives the gateways a domain and a public_url, either of which may be empty.
func runWithHostNames(t *testing.T, domainName, publicURL string, test func(*fixture)) {
	runWithOptions(t, "http", func(options *simcluster.Options) {
		options.ConfigureServer = func(server *config.Server) {
			if server.Role == config.RoleGateway {
				server.Domain = domainName
				server.PublicURL = publicURL
			}
		}
	}, test)
}

func TestVirtualHostOutsideDomainIsRefused(t *testing.T) {
	runWithHostNames(t, "", "http://runs.example.test", func(f *fixture) {
		content := []byte("content")
		f.put("/runs/key", content)
		f.put("/scratch.v2", nil)
		f.put("/127", nil)
		for _, host := range []string{
			"scratch.v2.s3.test:7400", "RUNS.s3.test.", "absent.runs.example.test", "absent." + f.address,
			"absent.localhost",
		} {
			for _, line := range []string{"GET /", "DELETE /runs/key", "PUT /job-1.done"} {
				f.sendToHost(host, line).requireError(http.StatusBadRequest, "InvalidRequest")
			}
		}
		f.sendToHost("absent.s3.test", "GET /?list-type=2").requireError(http.StatusBadRequest, "InvalidRequest")
		for _, host := range []string{"runs.example.test", "balancer.test", "runs", "127.0.0.1:80", "[::1]"} {
			require.Equal(f, content, f.sendToHost(host, "GET /runs/key").requireOK().body, host)
		}
	})
}

func TestVirtualHostMayEndInDot(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", nil)
		response := f.sendToHost("runs."+domain+".:7400", "GET /?list-type=2").requireOK()
		require.Equal(f, []string{"key"}, response.findElements("Key"))
	})
}

func TestOwnHostBelowDomainSelectsNoBucket(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", nil)
		own := *f
		own.address = "store." + domain + ":7400"
		_, dial := own.startPipeGatewayWithOptions(gateway.Options{Domain: domain, OwnHosts: []string{own.address}})
		connection := dial()
		defer connection.Close()
		connection.sendHeader("GET /runs/key").receive().requireOK()
		f.put("/store", nil)
		time.Sleep(time.Second)
		connection.sendHeader("GET /runs/key").receive().requireError(http.StatusBadRequest, "InvalidRequest")
	})
}
