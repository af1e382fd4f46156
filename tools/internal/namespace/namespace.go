// Package namespace isolates a benchmark in its own network and mount namespaces.
package namespace

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// namespaceVariable is set in the process that runs inside the namespace.
const namespaceVariable = "CPSTORE_BENCHMARK_NAMESPACE"

// IsInside reports whether RepeatCommand has started this process.
func IsInside() bool { return os.Getenv(namespaceVariable) != "" }

// RepeatCommand runs this command line again in new namespaces. The network has only
// loopback, so the peers can reach nothing else, and all stores get the same TCP settings.
func RepeatCommand(ctx context.Context) error {
	command := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	command.SysProcAttr.Unshareflags = unix.CLONE_NEWNS
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	err := command.Start()
	if err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	return command.Wait()
}

// ConfigureLoopback brings loopback up, and gives every connection Cubic without slow start after idle.
//
// cpstore selects Cubic for its own sockets, but an unprivileged algorithm such as Reno is the only default that a
// namespace can have. So the route selects Cubic, and its lock keeps every store from changing that.
func ConfigureLoopback(ctx context.Context) error {
	for name, value := range map[string]string{"tcp_congestion_control": "reno", "tcp_slow_start_after_idle": "0"} {
		err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0)
		if err != nil {
			return err
		}
	}
	return RunIP(ctx, os.Getpid(),
		"link set lo up", "route replace local 127.0.0.1 dev lo table local congctl lock cubic")
}

// NewCommand returns a command that runs in the network namespace of the process pid.
func NewCommand(ctx context.Context, pid int, arguments ...string) *exec.Cmd {
	option := fmt.Sprintf("--net=/proc/%d/ns/net", pid)
	return exec.CommandContext(ctx, "nsenter", append([]string{option}, arguments...)...)
}

// RunIP runs commands of ip(8) in the network namespace of the process pid.
func RunIP(ctx context.Context, pid int, commands ...string) error {
	command := NewCommand(ctx, pid, "ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("run ip(8) with %q: %w: %s", commands, err, output)
	}
	return nil
}
