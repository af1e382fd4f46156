package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// After a retry of a copy has returned a 4xx status, the first try must not commit.
func TestPromiseRefusedCopyRetryFencesFirstTry(t *testing.T) {
	// Through a tunnel, the first try would commit before the retry.
	runWithOptions(t, "http", simcluster.RefuseTunnels, func(f *fixture) {
		destinationKey := "copy"
		for f.getLeader(destinationKey) == f.getLeader("source") {
			destinationKey += "a"
		}
		destinationPath := "/runs/" + destinationKey
		f.put("/runs/source", []byte("first"))
		f.put(destinationPath, []byte("original"))
		headers := []string{invocationHeader, sourceHeader,
			"X-Amz-Copy-Source-If-Match: " + computeETag([]byte("first"))}

		f.cluster.Network.Block("gateway-1", f.getLeader(destinationKey).Config.Name)
		firstTry := f.dial().sendHeader("PUT "+destinationPath, append(slices.Clone(headers), "Content-Length: 0")...)
		time.Sleep(2 * time.Second)
		firstTry.Close()

		second := f.viaGateway(1)
		second.put("/runs/source", []byte("second"))
		second.send("PUT "+destinationPath, nil, headers...).
			requireError(http.StatusPreconditionFailed, "PreconditionFailed")
		second.put(destinationPath, []byte("acknowledged after the 412"))
		time.Sleep(time.Second)
		f.cluster.Network.Heal()
		time.Sleep(time.Second)
		second.requireContent(destinationPath, []byte("acknowledged after the 412"))
	})
}

// An overloaded gateway must fail DeleteObjects with 503, which SDKs retry, and not with status 200.
func TestPromiseOverloadedDeleteObjectsReturns503(t *testing.T) {
	if testing.Short() {
		t.Skip("its 32,000 deletes are too slow under the race detector")
	}
	runWithGateways(t, func(f *fixture) {
		var document strings.Builder
		for index := range 64 {
			fmt.Fprintf(&document, "<Object><Key>key-%d</Key></Object>", index)
		}
		body := []byte("<Delete>" + document.String() + "</Delete>")
		f.cluster.Network.SetDefaultDelay(250 * time.Microsecond)
		var mutex sync.Mutex
		countsByResult := map[string]int{}
		var requests sync.WaitGroup
		for index := range 500 {
			if index == 50 {
				for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
					f.cluster.Network.SetDelay("gateway-1", node.Config.Name, 250*time.Millisecond)
				}
			}
			time.Sleep(40 * time.Millisecond)
			requests.Go(func() {
				response := f.send("POST /runs?delete", body)
				mutex.Lock()
				defer mutex.Unlock()
				countsByResult[fmt.Sprint(response.status, slices.Compact(response.findElements("Code")))]++
			})
		}
		requests.Wait()
		require.Zero(f, countsByResult["200 [SlowDown]"], "results: %v", countsByResult)
		require.NotZero(f, countsByResult["503 [SlowDown]"], "results: %v", countsByResult)
	})
}

func TestRefusalAbortsWriteID(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		upload := f.createUpload("/runs/key")
		requireAbort := func(code, line string, body []byte, headers ...string) {
			writeID := f.store.NewWriteID()
			response := f.send(line, body, append(headers, formatWriteIDHeader(writeID))...)
			require.Equal(f, []string{code}, response.findElements("Code"))
			outcome, err := f.store.GetOutcome(f.Context(), bucket, "key", client.Identity{WriteID: writeID})
			require.NoError(f, err)
			require.Equal(f, client.OutcomeAborted, outcome.Kind, code)
		}
		requireAbort("NoSuchKey", "PUT /runs/key", nil, sourceHeader)
		requireAbort("NoSuchBucket", "PUT /runs/key", nil, "X-Amz-Copy-Source: absent/source")
		requireAbort("InvalidPart", "POST "+upload, formatCompletion([]byte("part")))
	})
}

func TestRefusedCompletionRetryFencesFirstTry(t *testing.T) {
	// Through a tunnel, the first try would commit before the retry.
	runWithOptions(t, "http", simcluster.RefuseTunnels, func(f *fixture) {
		part := []byte("part")
		upload := f.stageUpload("/runs/key", [][]byte{part})
		// The first try lists the parts after 1 s, and its commit arrives after 2 s to 3 s.
		f.cluster.Network.SetDelay("gateway-1", f.getLeader("key").Config.Name, time.Second)
		f.dial().sendHeader("POST "+upload, fmt.Sprint("Content-Length: ", len(formatCompletion(part)))).
			sendBytes(formatCompletion(part))
		time.Sleep(1500 * time.Millisecond)

		second := f.viaGateway(1)
		second.put(upload+"&partNumber=1", []byte("other"))
		second.send("POST "+upload, formatCompletion(part)).requireError(http.StatusBadRequest, "InvalidPart")
		second.put("/runs/key", []byte("acknowledged after the 400"))
		time.Sleep(time.Minute)
		second.requireContent("/runs/key", []byte("acknowledged after the 400"))
	})
}
