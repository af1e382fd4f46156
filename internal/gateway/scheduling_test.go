package gateway_test

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway"
)

// roundDuration is far longer than a request to the simulated cluster, so a duration counts the scheduler's rounds.
const roundDuration = 500 * time.Millisecond

// saturatedGateway admits 512 KiB of work per roundDuration.
type saturatedGateway struct{ dial func() *rawConnection }

func (f *fixture) startSaturatedGateway() saturatedGateway {
	f.put("/runs/small", []byte("content"))
	f.put("/runs/large", make([]byte, 1<<20))
	handler, dial := f.startPipeGateway()
	gateway.SetRoundDuration(handler, roundDuration)
	f.Cleanup(func() { time.Sleep(2 * roundDuration) })
	return saturatedGateway{dial}
}

// countRounds sends a request with a body of bodyBytes, and returns its duration in whole rounds.
func (g saturatedGateway) countRounds(caller *fixture, line string, bodyBytes int) int {
	startTime := time.Now()
	connection := g.dial()
	defer connection.Close()
	connection.fixture = caller
	connection.sendHeader(line, "Content-Length: "+strconv.Itoa(bodyBytes))
	if bodyBytes > 0 {
		connection.sendBytes(make([]byte, bodyBytes))
	}
	method, _, _ := strings.Cut(line, " ")
	response, err := http.ReadResponse(connection.reader, &http.Request{Method: method})
	require.NoError(caller, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	assert.NoError(caller, err)
	assert.Equal(caller, http.StatusOK, response.StatusCode)
	return int(time.Since(startTime) / roundDuration)
}

// startRequests returns once requestCount concurrent requests have reached the scheduler.
func (g saturatedGateway) startRequests(
	caller *fixture, requestCount int, line string, bodyBytes int,
) (waitForRoundCount func() int) {
	startTime := time.Now()
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() { g.countRounds(caller, line, bodyBytes) })
	}
	time.Sleep(roundDuration / 2)
	return func() int {
		requests.Wait()
		return int(time.Since(startTime) / roundDuration)
	}
}

func TestTransfersOfOneKeyDelayNoOtherFlow(t *testing.T) {
	for line, bodyBytes := range map[string]int{"GET /runs/large": 0, "PUT /runs/uploaded": 512 << 10} {
		t.Run(line, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				other := f.withReadWriteKey()
				saturated := f.startSaturatedGateway()
				waitForRoundCount := saturated.startRequests(f, 12, line, bodyBytes)
				assert.Zero(f, saturated.countRounds(f, "HEAD /runs/large", 0))
				assert.Zero(f, saturated.countRounds(f, "GET /runs/small", 0))
				assert.LessOrEqual(f, saturated.countRounds(other, "GET /runs/large", 0), 5)
				assert.GreaterOrEqual(f, waitForRoundCount(), 23)
			})
		})
	}
}

func TestSmallRequestsOfOneKeyDelayNoOtherFlow(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const requestCount = 120
		other := f.withReadWriteKey()
		saturated := f.startSaturatedGateway()
		// Uploads without their bodies use up the requests that bypass the scheduler.
		for range 32 {
			stalled := saturated.dial().sendHeader("PUT /runs/stalled", "Content-Length: 1", "Expect: 100-continue")
			stalled.receive().requireStatus(http.StatusContinue)
		}
		saturated.countRounds(other, "GET /runs/small", 0)
		waitForRoundCount := saturated.startRequests(f, requestCount, "GET /runs/small", 0)
		assert.Zero(f, saturated.countRounds(f, "HEAD /runs/small", 0))
		assert.Zero(f, saturated.countRounds(other, "GET /runs/small", 0))
		assert.Equal(f, requestCount/8-1, waitForRoundCount())

		time.Sleep(gateway.ContentionTimeout)
		waitForRoundCount = saturated.startRequests(f, requestCount, "GET /runs/small", 0)
		assert.Zero(f, waitForRoundCount(), "rounds of the only flow")
	})
}

func TestFinishedDownloadDoesNotDelayItsConnection(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		// The last fragment crosses the end of the first block of 512 KiB.
		f.put("/runs/unaligned", make([]byte, 520<<10))
		saturated := f.startSaturatedGateway()
		waitForRoundCount := saturated.startRequests(f, 12, "GET /runs/large", 0)
		connection := saturated.dial()
		connection.sendHeader("GET /runs/unaligned").receive().requireOK()
		startTime := time.Now()
		connection.sendHeader("GET /runs/small").receive().requireOK()
		assert.Less(f, time.Since(startTime), roundDuration)
		waitForRoundCount()
	})
}
