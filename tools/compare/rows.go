package main

import (
	"fmt"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/bench"
)

const (
	sweepRowName = "sweep"
	// newKeysMix avoids the peers' locks on popular keys, which otherwise hide their capacity.
	newKeysMix = "--mix create=4,get=15"
)

// row is one benchmark, and the lines of the table that come from it.
type row struct {
	name string
	// getFlags returns the flags of `cpstore bench`. It is nil for the rows of fileSets.
	getFlags func(o *options) string
	measures []measure
}

// measure is one figure of a result.
type measure struct {
	label         string
	isLowerBetter bool
	getValue      func(*bench.Result) float64
}

var (
	throughput = measure{"ops/s", false, func(r *bench.Result) float64 { return r.OpsPerSecond }}
	cpuCost    = measure{"CPU µs/op", true, func(r *bench.Result) float64 { return r.MachineCPUMicroseconds }}
	putP99     = measure{"put p99 ms", true, func(r *bench.Result) float64 { return r.PutP99Ms }}
	getP99     = measure{"get p99 ms", true, func(r *bench.Result) float64 { return r.GetP99Ms }}
	swapRate   = measure{"swaps/s", false, throughput.getValue}
)

func measureMedianLatency(kind string) measure {
	return measure{kind + " p50 ms", true, func(r *bench.Result) float64 { return r.Operations[kind].P50Ms }}
}

func measureBandwidth(kind string) measure {
	return measure{kind + " GiB/s", false, func(r *bench.Result) float64 {
		return r.Operations[kind].MiBPerSecond / 1024
	}}
}

func measureDuration(kind, label string) measure {
	return measure{label + " seconds", true, func(r *bench.Result) float64 {
		operation, isMeasured := r.Operations[kind]
		if !isMeasured {
			return math.NaN()
		}
		return operation.MaxMs / 1000
	}}
}

var fileSets = map[string]fileSet{
	"small-files": {fileCount: 10_000, fileBytes: 64 << 10},
	"large-files": {fileCount: 4, fileBytes: 1 << 30},
	"many-files":  {fileCount: 200_000, fileBytes: 8 << 10},
	"huge-files":  {fileCount: 3, fileBytes: 20e9, savesSpace: true},
}

// optionalRowNames need too much time or space to be measured by default.
var optionalRowNames = []string{"many-files", "huge-files"}

var fileMeasures = []measure{
	measureDuration("put", "upload"), measureDuration("get", "download"), measureDuration("verify", "verify"),
	measureDuration("list", "list"), measureDuration("watch", "watch"),
	measureDuration("delete", "delete"), measureDuration("local_write", "local write"),
}

var rows = []row{
	{"peak", func(o *options) string {
		return fmt.Sprintf("--workload peak --keys %d", o.keyCount)
	}, []measure{throughput, cpuCost, putP99, getP99}},
	{"peak-processes", func(o *options) string {
		return fmt.Sprintf("--workload peak --keys %d --processes %d", o.keyCount, o.processCount)
	}, []measure{throughput, cpuCost, putP99, getP99}},
	{"peak-new-keys", func(o *options) string {
		return fmt.Sprintf("--workload peak --keys %d %s", o.keyCount, newKeysMix)
	}, []measure{throughput, cpuCost, putP99, getP99}},
	{"one-client", func(*options) string {
		return "--workload peak --keys 1000 --concurrency 1"
	}, []measure{measureMedianLatency("put"), measureMedianLatency("get"), cpuCost}},
	{"large", func(o *options) string {
		return fmt.Sprintf("--workload large --keys %d", o.largeKeyCount)
	}, []measure{measureBandwidth("put"), measureBandwidth("get"), cpuCost}},
	{"range", func(*options) string {
		return "--workload range"
	}, []measure{measureBandwidth("get"), getP99, cpuCost}},
	{"contention-1k", func(*options) string {
		return "--workload contention --size 1KiB"
	}, []measure{swapRate, cpuCost}},
	{"contention-64k", func(*options) string {
		return "--workload contention --size 64KiB"
	}, []measure{swapRate, cpuCost}},
	{"contention-16", func(*options) string {
		return "--workload contention --size 1KiB --concurrency 16"
	}, []measure{swapRate, cpuCost}},
	{"contention-1", func(*options) string {
		return "--workload contention --size 1KiB --concurrency 1 --reader-pause 100ms"
	}, []measure{swapRate, cpuCost}},
	{"small-files", nil, fileMeasures},
	{"large-files", nil, fileMeasures},
	{"many-files", nil, fileMeasures},
	{"huge-files", nil, fileMeasures},
	{sweepRowName, func(o *options) string {
		return fmt.Sprintf("--workload %s --keys %d --duration %s", o.sweepWorkload, o.sweepKeyCount, o.sweepDuration)
	}, nil},
}

func listDefaultRowNames() []string {
	return slices.DeleteFunc(listRowNames(), func(name string) bool { return slices.Contains(optionalRowNames, name) })
}

func listRowNames() []string {
	var names []string
	for _, next := range rows {
		names = append(names, next.name)
	}
	return names
}
