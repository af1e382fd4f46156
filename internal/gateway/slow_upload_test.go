package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestUploadOutlastsWriteIDRetention(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.WriteIDRetention.Duration = 16 * time.Second
		options.Settings.StageTimeout.Duration = 8 * time.Second
	}
	runWithOptions(t, "http", configure, func(f *fixture) {
		content := []byte("ACGTAC")
		putSlowly := func() reply {
			contentLength := fmt.Sprintf("Content-Length: %d", len(content))
			connection := f.dial().sendHeader("PUT /runs/reads", invocationHeader, contentLength)
			for index := range content {
				time.Sleep(10 * time.Second)
				connection.sendBytes(content[index : index+1])
			}
			return connection.receive()
		}
		putSlowly().requireOK()
		f.requireContent("/runs/reads", content)

		// The first try's outcome expires during this retry, which must not commit again.
		f.put("/runs/reads", []byte("later"))
		putSlowly().requireStatus(http.StatusInternalServerError)
		f.requireContent("/runs/reads", []byte("later"))
	})
}
