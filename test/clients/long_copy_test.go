//go:build clients

package clients

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func (f *fixture) signalStorageServers(signal syscall.Signal) {
	for _, node := range f.cluster.Nodes {
		if node.Role == config.RoleStorage {
			assert.NoError(f, syscall.Kill(node.PID, signal))
		}
	}
}

// startPausingProxy returns an endpoint that pauses the storage servers for the first 3.5 s of each PUT.
// A server that is silent for 5 s would count as failed.
func (f *fixture) startPausingProxy() string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.cluster.S3Endpoints[0]})
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var pause sync.WaitGroup
		defer pause.Wait()
		if request.Method == http.MethodPut {
			f.signalStorageServers(syscall.SIGSTOP)
			pause.Go(func() {
				time.Sleep(3500 * time.Millisecond)
				f.signalStorageServers(syscall.SIGCONT)
			})
		}
		proxy.ServeHTTP(response, request)
	}))
	f.Cleanup(server.Close)
	return server.URL
}

func TestLongCopies(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, func(options *devcluster.Options) { options.GatewayCount = 1 })
	f := newFixture(t, cluster, cluster.NewClient(), "http", "copies")
	content := testutil.GenerateBytes(1 << 20)
	f.putNatively("", files{"source": content})
	writeOnceBucket := f.createWriteOnceBucket()
	_, err := f.store.Put(t.Context(), writeOnceBucket, "key", strings.NewReader("other"), client.PutOptions{})
	require.NoError(t, err)

	f.endpoint = f.startPausingProxy()
	mc := f.newMinIOClient()
	s5cmd := f.newTool(f.findTool("clients/bin/s5cmd"), "--endpoint-url", f.endpoint, "--retry-count", "0")
	newAWSCLI := func(executable string) tool {
		return f.newTool(executable, "--endpoint-url", f.endpoint, "--cli-read-timeout", "3", "s3")
	}
	tools := map[string]tool{
		"mc": mc, "s5cmd": s5cmd,
		"aws-current": newAWSCLI(f.findTool("clients/bin/aws")), "aws-debian": newAWSCLI("/usr/bin/aws"),
	}
	for name, tool := range tools {
		root := "s3://"
		if name == "mc" {
			root = "store/"
		}
		source := root + f.bucket + "/source"
		tool.run("cp", source, root+f.bucket+"/"+name)
		require.Equal(t, content, f.readObject(name))
		// The commit refuses this copy, after the status 200.
		tool.requireFailure("EOF|PreconditionFailed|Connection", "mv", source, root+writeOnceBucket+"/key")
		require.Equal(t, content, f.readObject("source"))
	}
}
