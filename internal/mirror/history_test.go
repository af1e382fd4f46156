package mirror_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

const (
	counterKeyCount, runPrefixCount, followerCount = 4, 2, 3
	faultCount                                     = 12
	// historyDeleteDelay exceeds each pause of a follower.
	historyDeleteDelay = 20 * time.Second
	maxFaultDuration   = 10 * time.Second
)

// history writes to the source, and checks each read of the target, while sites and followers fail.
type history struct {
	t              *testing.T
	source, target *site
	// These count the distinct states that the readers have seen at the target.
	counterChanges [counterKeyCount]int
	runChanges     [runPrefixCount]int
}

// formatCounter has only two results, so that an ETag often returns.
func formatCounter(sequence int) string { return generateContent(3000 + 40_000*(sequence%2)) }

func (h *history) writeCounter(ctx context.Context, key string) {
	for sequence := 1; async.Sleep(ctx, 300*time.Millisecond) == nil; sequence++ {
		options := client.PutOptions{UserMetadata: map[string]string{"sequence": strconv.Itoa(sequence)}}
		// No fault outlasts the client's timeout, so a write that is in transit cannot follow a later one.
		_, err := h.source.Put(h.t.Context(), bucket, key, strings.NewReader(formatCounter(sequence)), options)
		assert.NoError(h.t, err)
	}
}

func (h *history) checkCounter(ctx context.Context, index int) {
	key := fmt.Sprint("counter-", index)
	for latest := 0; async.Sleep(ctx, 20*time.Millisecond) == nil; {
		reader, err := h.target.Get(h.t.Context(), bucket, key, client.GetOptions{})
		if errors.Is(err, client.ErrNotFound) && (latest == 0) {
			continue
		}
		if !assert.NoError(h.t, err) {
			return
		}
		sequence, _ := strconv.Atoi(reader.Info().UserMetadata["sequence"])
		assert.GreaterOrEqual(h.t, sequence, latest, "%s went back", key)
		if sequence != latest {
			h.counterChanges[index]++
			var content strings.Builder
			_, err = reader.WriteTo(&content)
			assert.True(h.t, (err == nil) && (content.String() == formatCounter(sequence)), "%s: %v", key, err)
		}
		_ = reader.Close()
		latest = sequence
	}
}

func (h *history) republishRun(ctx context.Context, prefix string) {
	for generation := 1; ctx.Err() == nil; generation++ {
		files := map[string]string{"generation": strconv.Itoa(generation), "constant": "1"}
		for index := range 6 {
			// With the number in the extension, the files spread over the shards.
			files[fmt.Sprint("data/reads.s", generation+index)] = generateContent(2000*generation + index)
		}
		_, err := h.source.DeletePrefix(h.t.Context(), bucket, prefix, client.DeletePrefixOptions{})
		assert.NoError(h.t, err)
		_, err = h.source.Publish(h.t.Context(), writeDirectory(h.t, files), bucket, prefix, client.PublishOptions{})
		assert.NoError(h.t, err)
		_ = async.Sleep(ctx, 5*historyDeleteDelay/2)
	}
}

// checkRun requires that a run is whole, and not of an earlier generation, while a version of its manifest is current.
func (h *history) checkRun(ctx context.Context, index int) {
	prefix := fmt.Sprint("run-", index)
	for latest := 0; async.Sleep(ctx, 50*time.Millisecond) == nil; {
		before, err := h.target.Stat(h.t.Context(), bucket, prefix+"/manifest.json")
		if err != nil {
			continue
		}
		_, verifyErr := h.target.Verify(h.t.Context(), bucket, prefix, client.VerifyOptions{IsQuick: true})
		text, _ := h.target.readText(prefix + "/generation")
		after, _ := h.target.Stat(h.t.Context(), bucket, prefix+"/manifest.json")
		if after.Version != before.Version {
			continue
		}
		generation, _ := strconv.Atoi(text)
		assert.NoError(h.t, verifyErr)
		assert.GreaterOrEqual(h.t, generation, latest, "%s went back", prefix)
		if generation != latest {
			h.runChanges[index]++
		}
		latest = generation
	}
}

func (h *history) injectFault(random *rand.Rand, restartFollower func(index int)) {
	index := random.IntN(followerCount)
	host := fmt.Sprint("mirror-", index)
	s := []*site{h.source, h.target}[random.IntN(2)]
	duration := time.Duration(random.Int64N(int64(maxFaultDuration)))
	switch random.IntN(5) {
	case 0:
		restartFollower(index)
	case 1, 2:
		s.Network.Stall(host)
		defer s.Network.Resume(host)
	case 3:
		s.Network.Isolate(host)
		defer s.Network.Heal()
	default:
		nodes := s.ListNodes([]string{config.RoleMetadata, config.RoleStorage, config.RoleGateway}[random.IntN(3)])
		node := nodes[random.IntN(len(nodes))]
		node.PowerOff()
		defer s.WaitUntilReady()
		defer func() { require.NoError(h.t, node.Start()) }()
	}
	time.Sleep(duration)
}

func TestHistoryUnderFaults(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		seed := rand.Uint64()
		t.Logf("seed %d", seed)
		random := rand.New(rand.NewPCG(seed, 0))
		require.NoError(t, target.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		options := mirror.Options{DeleteDelay: historyDeleteDelay, CompareInterval: 5 * time.Second}
		var stops [followerCount]func()
		restartFollower := func(index int) {
			host := fmt.Sprint("mirror-", index)
			if stops[index] != nil {
				source.Network.Crash(host)
				target.Network.Crash(host)
				stops[index]()
			}
			_, stops[index] = startFollower(host, source, target, options)
		}
		for index := range followerCount {
			// Unequal delays let one follower overtake another.
			delay := time.Duration(index) * 80 * time.Millisecond
			for _, node := range target.ListNodes("") {
				target.Network.SetDelay(fmt.Sprint("mirror-", index), node.Config.Name, delay)
			}
			restartFollower(index)
		}
		h := &history{t: t, source: source, target: target}
		writeContext, stopWriters := context.WithCancel(t.Context())
		readContext, stopReaders := context.WithCancel(t.Context())
		var writers, readers sync.WaitGroup
		for index := range counterKeyCount {
			writers.Go(func() { h.writeCounter(writeContext, fmt.Sprint("counter-", index)) })
			readers.Go(func() { h.checkCounter(readContext, index) })
		}
		for index := range runPrefixCount {
			writers.Go(func() { h.republishRun(writeContext, fmt.Sprint("run-", index)) })
			readers.Go(func() { h.checkRun(readContext, index) })
		}
		for startTime, count := time.Now(), 0; (count < faultCount) || (time.Since(startTime) < time.Minute); count++ {
			h.injectFault(random, restartFollower)
		}
		stopWriters()
		writers.Wait()
		target.WaitUntil(10*time.Minute, h.compareSites)
		time.Sleep(time.Second)
		stopReaders()
		readers.Wait()
		t.Logf("states seen: counters %v, runs %v", h.counterChanges, h.runChanges)
		require.Greater(t, h.counterChanges[0], 20)
		require.Greater(t, h.runChanges[0], 1)
	})
}

func (h *history) compareSites() error {
	keys, targetKeys := h.source.listKeys(), h.target.listKeys()
	if !assert.ObjectsAreEqual(keys, targetKeys) {
		return fmt.Errorf("the target has the keys %q, expected %q", targetKeys, keys)
	}
	for _, key := range keys {
		expected, sourceErr := h.source.readText(key)
		content, err := h.target.readText(key)
		if (sourceErr != nil) || (err != nil) || (content != expected) {
			return fmt.Errorf("%q differs: %w", key, errors.Join(sourceErr, err))
		}
	}
	return nil
}
