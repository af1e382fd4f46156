// Package supervisor runs nodes as child processes. It never restarts one by itself.
package supervisor

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// stopTimeout is how long a node may take to shut down before it is killed.
const stopTimeout = 15 * time.Second

// Process is a started node. It is killed if this process exits.
type Process struct {
	Name    string
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

// Start runs arguments, appending the output to NAME.log in logDirectory.
func Start(name string, arguments []string, logDirectory string) (*Process, error) {
	err := os.MkdirAll(logDirectory, 0o700)
	if err != nil {
		return nil, err
	}
	logPath := filepath.Join(logDirectory, name+".log")
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout = logFile
	command.Stderr = logFile
	// A process group of its own keeps the terminal's SIGINT from reaching the node twice.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	err = startWithTimerSlack(command)
	if err != nil {
		return nil, fmt.Errorf("start node %s: %w", name, err)
	}
	process := &Process{Name: name, command: command, logPath: logPath, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // DescribeExit reports the status.
		close(process.exited)
	}()
	return process, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Exited is closed once the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// HasExited reports whether the process has exited.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// DescribeExit returns the status and the last log line of an exited process.
func (p *Process) DescribeExit() string {
	log, _ := os.ReadFile(p.logPath) // The status alone is still useful.
	log = bytes.TrimSpace(log)
	return fmt.Sprintf(
		"node %s exited (%s); last line of %s: %s", p.Name, p.command.ProcessState, p.logPath,
		log[bytes.LastIndexByte(log, '\n')+1:],
	)
}

// Signal sends a signal; it has no effect on an exited process.
func (p *Process) Signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Stop shuts the node down gracefully, also if it is paused, and waits for the exit.
func (p *Process) Stop() {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.Kill()
	}
}

// StopAll stops processes in parallel.
func StopAll(processes []*Process) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(process.Stop)
	}
	group.Wait()
}
