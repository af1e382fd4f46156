package main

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
const namespaceVariable = "CPSTORE_COMPARE_NAMESPACE"

// repeatInNamespace runs this command line again in a new network namespace. It has only
// loopback, so the peers can reach nothing else, and all stores get the same TCP settings.
func repeatInNamespace(ctx context.Context) error {
	command := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	err := command.Start()
	if err != nil {
		return fmt.Errorf("create a network namespace (--namespace=false runs without one): %w", err)
	}
	return command.Wait()
}

// configureNamespace brings loopback up, and gives every connection Cubic without slow start after idle.
//
// cpstore selects Cubic for its own sockets, but an unprivileged algorithm such as Reno is the only default that a
// namespace can have. So the route selects Cubic, and its lock keeps every store from changing that.
func configureNamespace(ctx context.Context) error {
	for name, value := range map[string]string{"tcp_congestion_control": "reno", "tcp_slow_start_after_idle": "0"} {
		err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0)
		if err != nil {
			return err
		}
	}
	command := exec.CommandContext(ctx, "ip", "-batch", "-")
	command.Stdin = strings.NewReader("link set lo up\n" +
		"route replace local 127.0.0.1 dev lo table local congctl lock cubic\n")
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("configure loopback with ip(8): %w: %s", err, output)
	}
	return nil
}
