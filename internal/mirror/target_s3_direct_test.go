package mirror_test

import (
	"bytes"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

// countingConnection counts the puts of objects that it sends.
type countingConnection struct {
	net.Conn
	putCount *atomic.Int32
}

func (c countingConnection) Write(data []byte) (int, error) {
	if bytes.HasPrefix(data, []byte("PUT /runs/")) {
		c.putCount.Add(1)
	}
	return c.Conn.Write(data)
}

// The SDK would hide a wrong signature, since it repeats each put that fails.
func TestSmallObjectTakesOnePutWithAllItsHeaders(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		options := client.PutOptions{
			UserMetadata: map[string]string{"sample": "5  µl"}, Tags: map[string]string{"study": "a b"},
			SystemMetadata: map[string]string{
				"Content-Type": "text/plain", "Content-Encoding": "gzip", "Content-Language": "de",
				"Content-Disposition": "inline", "Cache-Control": "no-cache",
				"Expires": "Mon, 01 Jan 2001 00:00:00 GMT",
			},
		}
		keys := []string{"a +%/µ?#", "a//../b", "/c", "d/"}
		for _, key := range keys {
			_, err := source.Put(t.Context(), bucket, key, strings.NewReader(""), options)
			require.NoError(t, err)
		}
		var putCount atomic.Int32
		target.wrapConnection = func(connection net.Conn) net.Conn { return countingConnection{connection, &putCount} }
		requireCatchUp(source, target, mirror.Options{})
		// The check of the store's conditions is refused, and so is sent twice.
		require.EqualValues(t, len(keys)+2, putCount.Load())
		for _, key := range keys {
			info, err := target.Stat(t.Context(), bucket, key)
			require.NoError(t, err)
			require.Subset(t, info.SystemMetadata, options.SystemMetadata)
			require.Subset(t, info.UserMetadata, options.UserMetadata)
			require.Equal(t, options.Tags, info.Tags)
		}
	})
}
