package bench

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// cpuUsage holds cumulative CPU seconds. Machine covers every process and the
// kernel, so on an otherwise idle machine it is the cost of the whole system.
type cpuUsage struct{ Process, Machine float64 }

// readCPUUsage leaves a figure at 0 if the system does not provide it.
func readCPUUsage() cpuUsage {
	var usage cpuUsage
	var process syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &process) == nil {
		usage.Process = time.Duration(process.Utime.Nano() + process.Stime.Nano()).Seconds()
	}
	system, err := procfs.NewDefaultFS()
	if err == nil {
		statistics, err := system.Stat()
		if err == nil {
			total := statistics.CPUTotal
			usage.Machine = total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
		}
	}
	return usage
}

func (u cpuUsage) subtract(earlier cpuUsage) cpuUsage {
	return cpuUsage{Process: u.Process - earlier.Process, Machine: u.Machine - earlier.Machine}
}
