package gateway_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const fetchRoundTrip = 100 * time.Millisecond

// delayFragmentReads delays the replies of the storage servers to the first gateway by fetchRoundTrip.
func (f *fixture) delayFragmentReads() {
	gatewayName := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
	for _, node := range f.cluster.ListNodes(config.RoleStorage) {
		f.cluster.Network.SetDelay(node.Config.Name, gatewayName, fetchRoundTrip)
	}
}

func TestConcurrentGetsShareOnlyTheSameRangeOfOneVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const sizeBytes = 64 << 10
		oldContent := testutil.GenerateBytes(sizeBytes)
		newContent := testutil.GenerateBytes(sizeBytes)
		f.put("/runs/key", oldContent)
		for range 10 {
			f.requireContent("/runs/key", oldContent)
		}
		f.delayFragmentReads()
		var gets sync.WaitGroup
		readerCount := 0
		startGet := func(expected []byte, isShared bool, headers ...string) {
			readerCount++
			reader := f.withUserAgent(fmt.Sprint(readerCount))
			gets.Go(func() {
				startTime := time.Now()
				assert.Equal(f, expected, reader.send("GET /runs/key", nil, headers...).body)
				assert.Equal(f, isShared, time.Since(startTime) < fetchRoundTrip, "headers %v", headers)
			})
			time.Sleep(time.Millisecond)
		}
		startGet(oldContent, false)
		startGet(oldContent, true)
		startGet(oldContent[:100], false, firstRange)
		startGet(oldContent[100:200], false, laterRange)
		startGet(oldContent[100:200], true, laterRange)
		f.viaGateway(1).put("/runs/key", newContent)
		startGet(newContent, false)
		gets.Wait()
	})
}
