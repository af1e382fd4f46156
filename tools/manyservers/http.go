package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// profileTimeout ends the requests to a paused server, which accepts connections.
const profileTimeout = 20 * time.Second

func (c *cluster) fetchPage(ctx context.Context, server config.Server, path string) ([]byte, error) {
	tlsConfig, err := c.client.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+server.HTTPAddress+path, nil)
	if err != nil {
		return nil, err
	}
	request.SetBasicAuth(c.client.AccessKey, c.client.SecretKey)
	transport := &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s of %s has status %d, expected 200", path, server.Name, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

func (c *cluster) waitForReadiness(ctx context.Context, servers []config.Server) error {
	for _, server := range servers {
		err := waitUntil(ctx, c.healthTimeout, func() error {
			_, err := c.fetchPage(ctx, server, "/readyz")
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// saveProfiles profiles the metadata servers and one storage server for 10 s, if there is an output directory.
// It skips a server that does not answer.
func (c *cluster) saveProfiles(ctx context.Context, label string) {
	if c.outputDirectory == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, profileTimeout)
	defer cancel()
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for _, server := range c.inventory.Servers[:c.metadataCount+1] {
		fetches.Go(func() {
			for _, kind := range []struct{ name, path string }{{"cpu", "profile?seconds=10"}, {"heap", "heap"}} {
				profile, err := c.fetchPage(ctx, server, "/debug/pprof/"+kind.path)
				if err == nil {
					name := fmt.Sprintf("%s.%s.%s.pprof", label, server.Name, kind.name)
					_ = os.WriteFile(filepath.Join(c.outputDirectory, name), profile, 0o600)
				}
			}
		})
	}
}
