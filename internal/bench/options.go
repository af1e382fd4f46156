// Package bench generates load for cpstore or any S3 store, verifies every byte
// that it reads, and checks that the whole history is linearizable.
package bench

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/internal/config"
)

// Options describes one run. Rate and the counts are totals over all generators;
// a zero Concurrency, ClientCount, KeyCount or Size selects the workload's default.
type Options struct {
	Workload string
	Duration time.Duration
	// Warmup is load before the measurement. It is verified but not measured.
	Warmup time.Duration
	// SelectsWarmup replaces Warmup with a value derived from the cluster's timers.
	SelectsWarmup bool
	// Rate is operations per second in an open loop. Without Rate and Schedule, the loop is closed.
	Rate float64
	// Schedule, if not empty, replaces Rate and Duration.
	Schedule Schedule
	// Concurrency is the workers of a closed loop, or the limit on operations in flight in an open one.
	Concurrency int
	// ClientCount is the number of clients, each with its own connections.
	ClientCount int
	// HasKeyPerClient creates an access key for each client, poller and bulk job. Config must be an administrator's.
	HasKeyPerClient bool
	// ClientSkew gives the client of rank r in a generator a share of the operations proportional to 1/r^ClientSkew.
	ClientSkew float64
	// PollerCount and BulkJobCount add clients beside the workload. A bulk job transfers objects of BulkSize.
	PollerCount, BulkJobCount int
	BulkSize                  config.ByteCount
	// WatcherCount further clients watch WatchPrefixCount prefixes, by default one each.
	// Each prefix gets a manifest every WatchInterval.
	WatcherCount, WatchPrefixCount int
	WatchInterval                  time.Duration

	KeyCount int
	Size     config.ByteCount
	// Mix weighs the operations of peak and mixed-size.
	Mix map[string]int
	// LateCommitDelays makes 0.1% of peak's puts wait about one of these delays before they commit.
	LateCommitDelays []time.Duration
	// ReaderPause is how long contention's readers stop after their first bytes.
	ReaderPause time.Duration
	// StreamSize adds one object of this size to large.
	StreamSize config.ByteCount
	// KeepsObjects skips the final deletion of the objects and the bucket.
	KeepsObjects bool
	// AuditsReads is a setting of the new bucket, which S3 cannot request.
	AuditsReads bool

	// Generators that share a Bucket and a GeneratorCount form one run.
	Bucket         string
	GeneratorIndex int
	GeneratorCount int
	// ClockUncertainty bounds the error of each generator's wall clock.
	ClockUncertainty time.Duration

	// Config reaches the cluster natively. With S3 endpoints, it only supplies the CA and creates access keys.
	Config client.Config
	S3     S3Options
	// OnPhase, if set, is told when a phase begins.
	OnPhase func(name string)
}

// S3Options selects the S3 protocol if Endpoints is not empty.
type S3Options struct {
	// Endpoints holds URLs, or HOST:PORT, which uses TLS if Options.Config has a CA.
	Endpoints                    []string
	AccessKey, SecretKey, Region string
}

type workload struct {
	run                   func(*generator) error
	concurrency, keyCount int
	size                  config.ByteCount
	// clientCount and mix, if set, replace defaultClientCount and the mix of peak.
	clientCount int
	mix         map[string]int
}

const (
	defaultClientCount = 256
	maxConcurrency     = 1 << 20

	// These bound the operations in flight in each generator of an open loop. Through S3, each needs a file descriptor.
	openLoopBytes            = 6 << 30
	minOpenLoopConcurrency   = 8192
	maxOpenLoopConcurrency   = 100_000
	maxS3OpenLoopConcurrency = 16_000
)

func getWorkloads() map[string]workload {
	staticMix := map[string]int{"create": 4, "get": 15}
	return map[string]workload{
		"peak":        {run: runPeak, concurrency: 256, keyCount: 20_000, size: 64 << 10},
		"peak-cold":   {run: runColdPeak, concurrency: 256, keyCount: 200_000, size: 64 << 10},
		"peak-static": {run: runPeak, concurrency: 256, keyCount: 20_000, size: 64 << 10, mix: staticMix},
		"mixed-size":  {run: runMixedSize, concurrency: 256, keyCount: 20_000, size: 64 << 10},
		"large":       {run: runLarge, concurrency: 8, keyCount: 96, size: 64 << 20},
		"range":       {run: runRange, concurrency: 128, keyCount: 16, size: 64 << 20},
		"contention":  {run: runContention, concurrency: 500, keyCount: 1, size: 1 << 10, clientCount: 500},
		"publish":     {run: runPublish, concurrency: 3000, keyCount: 4, size: 64 << 10},
	}
}

// ListWorkloads returns the workload names in order.
func ListWorkloads() []string { return slices.Sorted(maps.Keys(getWorkloads())) }

// NewBucketName returns a name for a run's bucket.
func NewBucketName() string { return "bench-" + strings.ToLower(rand.Text()[:12]) }

// Complete fills in the defaults and validates the options.
func (o *Options) Complete() error {
	selected, isKnown := getWorkloads()[o.Workload]
	if !isKnown {
		return fmt.Errorf("workload is %q, expected one of %s", o.Workload, strings.Join(ListWorkloads(), ", "))
	}
	o.applyDefaults(selected)
	switch {
	case o.AuditsReads && (len(o.S3.Endpoints) > 0):
		return errors.New("audit-reads cannot be combined with s3-endpoints")
	case (o.Rate != 0) && !isValidRate(o.Rate):
		return fmt.Errorf("rate is %g, expected 0 to %.0f", o.Rate, maxRate)
	case (len(o.Schedule) > 0) && (o.Workload == "large"):
		return errors.New("workload large has several phases, so it cannot follow a schedule")
	case o.Duration <= 0 || o.Warmup < 0 || o.KeyCount < 1 || o.ClockUncertainty < 0:
		return errors.New("duration and keys must be positive; warmup and clock-uncertainty must not be negative")
	case o.GeneratorIndex < 0 || o.GeneratorIndex >= o.GeneratorCount:
		return fmt.Errorf("generator-index is %d, expected 0 to %d", o.GeneratorIndex, o.GeneratorCount-1)
	case min(o.Concurrency, o.ClientCount) < o.GeneratorCount || max(o.Concurrency, o.ClientCount) > maxConcurrency:
		return fmt.Errorf(
			"concurrency (%d) and clients (%d) must be between the number of generators (%d) and %d", o.Concurrency,
			o.ClientCount, o.GeneratorCount, maxConcurrency,
		)
	case o.Size < payload.HeaderSize || (o.StreamSize != 0 && o.StreamSize < payload.HeaderSize) ||
		max(o.Size, o.StreamSize) > client.MaxObjectBytes:
		return fmt.Errorf(
			"size and stream-size must be between %d and %d bytes", payload.HeaderSize, int64(client.MaxObjectBytes),
		)
	case math.IsNaN(o.ClientSkew) || (o.ClientSkew < 0):
		return fmt.Errorf("client-skew is %g, expected at least 0", o.ClientSkew)
	case (min(o.PollerCount, o.BulkJobCount) < 0) || (max(o.PollerCount, o.BulkJobCount) > maxConcurrency):
		return fmt.Errorf("pollers is %d and bulk-jobs %d, expected 0 to %d",
			o.PollerCount, o.BulkJobCount, maxConcurrency)
	case (min(o.WatcherCount, o.WatchPrefixCount) < 0) || (o.WatcherCount > maxConcurrency) || (o.WatchInterval < 0):
		return fmt.Errorf("watchers must be 0 to %d; watch-prefixes and watch-interval must not be negative",
			maxConcurrency)
	case (o.WatcherCount > 0) && (len(o.S3.Endpoints) > 0):
		return errors.New("S3 has no watch, so watchers cannot be used with s3-endpoints")
	case (o.BulkSize < payload.HeaderSize) || (o.BulkSize > client.MaxObjectBytes):
		return fmt.Errorf("bulk-size is %d, expected %d to %d bytes",
			o.BulkSize, payload.HeaderSize, int64(client.MaxObjectBytes))
	case o.GeneratorCount > 1 && o.Bucket == "":
		return errors.New("several generators need a common --bucket")
	case len(o.LateCommitDelays) > 0 && len(o.S3.Endpoints) > 0:
		return errors.New("S3 has no separate commit, so late-commit-delays cannot be used with s3-endpoints")
	}
	if o.Bucket == "" {
		o.Bucket = NewBucketName()
	}
	return validateMix(o.Mix)
}

func (o *Options) applyDefaults(selected workload) {
	o.GeneratorCount = cmp.Or(o.GeneratorCount, 1)
	o.KeyCount = cmp.Or(o.KeyCount, selected.keyCount)
	o.Size = cmp.Or(o.Size, selected.size)
	o.WatchPrefixCount = cmp.Or(o.WatchPrefixCount, o.WatcherCount)
	o.WatchInterval = cmp.Or(o.WatchInterval, defaultWatchInterval)
	o.BulkSize = cmp.Or(o.BulkSize, defaultBulkBytes)
	if o.isOpenLoop() && (o.Workload != "publish") {
		selected.concurrency = o.computeOpenLoopConcurrency()
	}
	o.Concurrency = cmp.Or(o.Concurrency, max(selected.concurrency, o.GeneratorCount))
	clientCount := min(cmp.Or(selected.clientCount, defaultClientCount), o.Concurrency)
	o.ClientCount = cmp.Or(o.ClientCount, max(clientCount, o.GeneratorCount))
	if len(o.Schedule) > 0 {
		o.Duration = o.Schedule.getDuration()
	}
	if len(o.Mix) == 0 {
		o.Mix = selected.mix
	}
	if len(o.Mix) == 0 {
		o.Mix = map[string]int{"put": 4, "get": 15}
	}
}

// computeOpenLoopConcurrency returns a limit that only protects the generators' memory and file descriptors.
func (o *Options) computeOpenLoopConcurrency() int {
	limit := int(min(max(openLoopBytes/o.Size, minOpenLoopConcurrency), maxOpenLoopConcurrency))
	if len(o.S3.Endpoints) > 0 {
		limit = min(limit, maxS3OpenLoopConcurrency)
	}
	return min(limit*o.GeneratorCount, maxConcurrency)
}

func (o *Options) getRequestTimeout() time.Duration {
	return cmp.Or(o.Config.Timeout, client.DefaultTimeout)
}

func (o *Options) isOpenLoop() bool { return (o.Rate > 0) || (len(o.Schedule) > 0) }

// getSchedule returns the schedule of an open-loop phase that lasts for duration.
func (o *Options) getSchedule(duration time.Duration) Schedule {
	if len(o.Schedule) > 0 {
		return o.Schedule
	}
	return Schedule{{Duration: duration, Rate: o.Rate}}
}

// CountOwnClients returns the number of clients in this generator.
func (o *Options) CountOwnClients() int { return o.getShare(o.ClientCount) }

// getShare returns this generator's part of a total.
func (o *Options) getShare(total int) int {
	return (total + o.GeneratorCount - 1 - o.GeneratorIndex) / o.GeneratorCount
}
