package faults

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/netfault"
	"github.com/curlew-genomics/cpstore/test/history"
)

const roleClient = "client"

// host is a server or a client, with the faults that currently apply to it.
type host struct {
	config.Server
	networkSeed uint64
	// machine is nil for a client.
	machine  machine
	setRules func(rules) error

	// turn serializes the calls to machine and guards changes. Unlike
	// a mutex, it lets simulated time pass while a goroutine waits.
	turn    chan struct{}
	changes []*func(*rules)
	// isLost keeps the server down until its round has recovered. During a round, turn guards it.
	isLost bool
	// isDraining is set when a round that drains the server is planned.
	isDraining bool
	// wasEverDamaged is set when a round that damages the server is planned.
	wasEverDamaged bool
	// fileLossCount counts the planned faults that remove or truncate its files.
	fileLossCount int

	mutex sync.Mutex
	// impairmentCount counts the faults that may keep readers from the host's fragments.
	impairmentCount int
	impairmentEnd   time.Time
	// damageTime is when the host last lost or corrupted durable data, or zero once that has been healed.
	damageTime      time.Time
	isCorrupted     bool
	isRolledBack    bool
	replacementTime time.Time
	// hasDiskErrors excuses an exit until the end of the round.
	hasDiskErrors bool
}

func newHost(server config.Server, controlled machine, setRules func(rules) error) *host {
	if server.Role == config.RoleMetadata {
		controlled = &auditedMachine{machine: controlled, recordsByID: map[string]history.ReadRecord{}}
		setRules = controlled.setRules
	}
	return &host{Server: server, machine: controlled, setRules: setRules, turn: make(chan struct{}, 1)}
}

// runExclusively calls the actions in order, until one fails.
func (h *host) runExclusively(actions ...func() error) error {
	h.turn <- struct{}{}
	defer func() { <-h.turn }()
	for _, action := range actions {
		err := action()
		if err != nil {
			return err
		}
	}
	return nil
}

// addRule applies change to the host's rules until remove is called.
func (h *host) addRule(change func(*rules)) (remove func() error, err error) {
	updateChanges := func(update func()) error {
		return h.runExclusively(func() error {
			update()
			combined := rules{Links: map[string]netfault.Rule{}, NetworkSeed: h.networkSeed}
			for _, apply := range h.changes {
				(*apply)(&combined)
			}
			return h.setRules(combined)
		})
	}
	remove = func() error {
		return updateChanges(func() {
			h.changes = slices.DeleteFunc(h.changes, func(listed *func(*rules)) bool { return listed == &change })
		})
	}
	return remove, updateChanges(func() { h.changes = append(h.changes, &change) })
}

// stopServer kills the server. It returns an earlier exit without an excuse, which the kill would hide.
func (h *host) stopServer() error {
	exit := h.machine.getExit()
	h.machine.kill()
	if exit == nil || h.isExitExcused(exit) {
		return nil
	}
	return exit
}

// isExitExcused reports whether a disk fault, a rollback or a finished drain explains exit. None excuses a panic.
func (h *host) isExitExcused(exit error) bool {
	if errors.Is(exit, errCrashed) || strings.Contains(exit.Error(), "invariant violated") {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isRemoved := h.isDraining && strings.Contains(exit.Error(), "was removed from the cluster")
	hasFoundRollback := h.isRolledBack && strings.Contains(exit.Error(), "the store was rolled back")
	return isRemoved || hasFoundRollback || h.isCorrupted || h.hasDiskErrors
}

// checkQuarantine fails if the server has discarded a metadata store that no fault has damaged.
func (h *host) checkQuarantine() error {
	path := filepath.Join(h.DataDirectory, "quarantine")
	_, err := h.machine.getFileSystem().Stat(path)
	if err == nil && !h.wasEverDamaged {
		return fmt.Errorf("%s exists, but no fault has damaged the disk", path)
	}
	return nil
}

// tryStart starts the server. A fault may defeat that, so superviseServers repeats it and evaluates the failure.
func (h *host) tryStart() error {
	if !h.isLost {
		_ = h.machine.start()
	}
	return nil
}

// restoreDisk rolls the stopped server back to its saved disk.
func (h *host) restoreDisk() error {
	h.updateState(func() { h.isRolledBack = true })
	return h.machine.restoreDisk()
}

// saveRunningDisk takes a snapshot of the disk, as a hypervisor does.
func (h *host) saveRunningDisk() error {
	h.machine.setPaused(true)
	defer h.machine.setPaused(false)
	return h.machine.saveDisk()
}

func setPaused(servers []*host, isPaused bool) (err error) {
	for _, server := range servers {
		err = errors.Join(err, server.runExclusively(func() error {
			server.machine.setPaused(isPaused)
			return nil
		}))
	}
	return err
}

// emptyDirectory replaces a directory of the stopped server with an empty one.
func (h *host) emptyDirectory(path string) error {
	h.updateReadLog((*auditedMachine).endCorruption)
	fileSystem := h.machine.getFileSystem()
	err := fileSystem.RemoveAll(path)
	if err != nil {
		return err
	}
	err = filesystem.CreateDirectory(fileSystem, path)
	if err != nil {
		return err
	}
	return createDirectories(fileSystem, h.Server)
}

// emptyDisks erases everything that the stopped server has stored.
func (h *host) emptyDisks() error { return h.emptyDirectory(getRootDirectory(h.Server)) }

func (h *host) updateState(update func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	update()
}

// wasImpairedSince reports whether the host may have failed a read since start.
func (h *host) wasImpairedSince(start time.Time) bool {
	// reconnectTime covers a restart's recovery, and the clients' backoff.
	const reconnectTime = 2 * time.Second
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.impairmentCount > 0 || !h.damageTime.IsZero() || h.impairmentEnd.Add(reconnectTime).After(start)
}

func (h *host) isDamaged() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return !h.damageTime.IsZero()
}

func (h *host) markHealed() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.damageTime = time.Time{}
	h.isCorrupted = false
	h.isRolledBack = false
	h.impairmentEnd = time.Now()
}
