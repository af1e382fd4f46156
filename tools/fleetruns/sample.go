package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	sampleInterval = 200 * time.Millisecond
	ticksPerSecond = 100
	sectorBytes    = 512
)

// counter indexes the values of a sample.
type counter int

const (
	// The CPU counters are seconds, divided by the number of cores. counterBusy includes counterStore, which is the
	// time of the processes named cpstore.
	counterBusy counter = iota
	counterStore
	counterDiskWait
	counterSteal
	// The disk counters are those of the device with the highest value.
	counterDiskBusySeconds
	counterDiskWrittenBytes
	counterSentBytes
	counterReceivedBytes
	counterRetransmissions
	counterCount
)

// sample holds a machine's cumulative counters.
type sample struct {
	Seconds float64
	Values  [counterCount]float64
}

// startSampling samples this machine until the returned function is called.
func startSampling(ctx context.Context, startTime time.Time, interfaceName string) (stop func() ([]sample, error)) {
	ctx, cancel := context.WithCancel(ctx)
	var samples []sample
	done := make(chan error, 1)
	go func() {
		for {
			isLast := ctx.Err() != nil
			next := sample{Seconds: time.Since(startTime).Seconds()}
			err := errors.Join(next.readProcessors(), next.readNetwork(interfaceName), next.readDisks())
			samples = append(samples, next)
			if isLast || (err != nil) {
				done <- err
				return
			}
			_ = async.Sleep(ctx, sampleInterval) // A cancellation leads to the last sample.
		}
	}()
	return func() ([]sample, error) {
		cancel()
		err := <-done
		return samples, err
	}
}

func (s *sample) readProcessors() error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	statistics, statErr := filesystem.Stat()
	processes, listErr := filesystem.AllProcs()
	self, selfErr := filesystem.Self()
	var storeTicks int
	for _, process := range processes {
		status, _ := process.Stat() // A process that has ended counts as zero, and soon as its parent's child time.
		if status.Comm == "cpstore" {
			storeTicks += int(status.UTime + status.STime)
		} else if process.PID == self.PID {
			storeTicks += status.CUTime + status.CSTime
		}
	}
	times, coreCount := statistics.CPUTotal, float64(runtime.NumCPU())
	s.Values[counterBusy] = (times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ) / coreCount
	s.Values[counterStore] = float64(storeTicks) / ticksPerSecond / coreCount
	s.Values[counterDiskWait] = times.Iowait / coreCount
	s.Values[counterSteal] = times.Steal / coreCount
	return errors.Join(statErr, listErr, selfErr)
}

// findInterfaceName returns the network interface whose subnet has an address of host.
func findInterfaceName(ctx context.Context, host string) (string, error) {
	hostAddresses, err := net.DefaultResolver.LookupIP(ctx, "ip", host)
	interfaces, listErr := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs() // An interface that has been removed has none.
		for _, address := range addresses {
			subnet, isSubnet := address.(*net.IPNet)
			if isSubnet && slices.ContainsFunc(hostAddresses, subnet.Contains) {
				return candidate.Name, nil
			}
		}
	}
	return "", errors.Join(fmt.Errorf("no network interface has the address of --host %q", host), err, listErr)
}

func (s *sample) readNetwork(interfaceName string) error {
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	devices, deviceErr := self.NetDev()
	s.Values[counterSentBytes] = float64(devices[interfaceName].TxBytes)
	s.Values[counterReceivedBytes] = float64(devices[interfaceName].RxBytes)
	protocols, err := self.Snmp()
	if protocols.RetransSegs != nil {
		s.Values[counterRetransmissions] = *protocols.RetransSegs
	}
	return errors.Join(deviceErr, err)
}

func (s *sample) readDisks() error {
	filesystem, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := filesystem.ProcDiskstats()
	for _, disk := range disks {
		s.raiseValue(counterDiskBusySeconds, float64(disk.IOsTotalTicks)/1000)
		s.raiseValue(counterDiskWrittenBytes, float64(disk.WriteSectors*sectorBytes))
	}
	return err
}

func (s *sample) raiseValue(c counter, value float64) { s.Values[c] = max(s.Values[c], value) }

// stage is the sum and the count of a latency histogram.
type stage struct{ Seconds, Count float64 }

var stagePattern = regexp.MustCompile(`(?m)^cpstore_(\w+)_seconds_(sum|count)(?:\{.*\})? (\S+)$`)

// readStages returns this server's latency histograms, each summed over its labels.
func (j *job) readStages(ctx context.Context) (map[string]stage, error) {
	stages := map[string]stage{}
	if j.metricsCommand == "" {
		return stages, nil
	}
	metrics, err := exec.CommandContext(ctx, "sh", "-c", j.metricsCommand).Output()
	if err != nil {
		return nil, fmt.Errorf("--metrics-command on %s: %w", j.host, err)
	}
	for _, match := range stagePattern.FindAllStringSubmatch(string(metrics), -1) {
		value, err := strconv.ParseFloat(match[3], 64)
		if err != nil {
			return nil, err
		}
		total := stages[match[1]]
		if match[2] == "sum" {
			total.Seconds += value
		} else {
			total.Count += value
		}
		stages[match[1]] = total
	}
	return stages, nil
}

// subtractStages omits the stages without a new observation.
func subtractStages(final, initial map[string]stage) map[string]stage {
	differences := map[string]stage{}
	for name, total := range final {
		differences[name] = stage{total.Seconds - initial[name].Seconds, total.Count - initial[name].Count}
	}
	maps.DeleteFunc(differences, func(_ string, difference stage) bool { return difference.Count <= 0 })
	return differences
}
