package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestSlowRetryDoesNotCommitTwice(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.WriteIDRetention.Duration = 16 * time.Second
		options.Settings.StageTimeout.Duration = 8 * time.Second
	}
	runWithOptions(t, "http", configure, func(f *fixture) {
		content := []byte("ACGTAC")
		putWithDelay := func(delayPerByte time.Duration) reply {
			contentLength := fmt.Sprintf("Content-Length: %d", len(content))
			connection := f.dial().sendHeader("PUT /runs/reads", invocationHeader, contentLength)
			for index := range content {
				time.Sleep(delayPerByte)
				connection.sendBytes(content[index : index+1])
			}
			return connection.receive()
		}
		putWithDelay(0).requireOK()
		f.put("/runs/reads", []byte("later"))

		// The retry's issue time stays above the horizon, and the first try's outcome expires during its upload.
		time.Sleep(2 * time.Second)
		putWithDelay(10 * time.Second).requireStatus(http.StatusInternalServerError)
		f.requireContent("/runs/reads", []byte("later"))
	})
}
