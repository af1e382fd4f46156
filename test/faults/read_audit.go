package faults

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/test/faults/diskfault"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	// readLogCatchUpTime covers a retry and two slow syncs after the end of a disk fault or a pause.
	readLogCatchUpTime = 6 * time.Second
)

// auditedMachine is a metadata server whose record of reads is shipped after each stop, and before a fault corrupts
// its files. It also notes when the manual allows that server to lose records. The turn of its host guards it.
type auditedMachine struct {
	machine
	recordsByID map[string]history.ReadRecord
	// lossIntervals hold the times at which a lost record may have been queued.
	lossIntervals []history.Interval

	isStopped, isPaused, hasDiskFault bool
	// stallInterval is the latest time in which the log may not have been written. Its end is that of the catch-up.
	stallInterval history.Interval
	// corruptionTime is when a fault that corrupts the files was planned, or zero once they have been erased.
	corruptionTime time.Time
}

// wasStalledAt requires a time after the last call of updateStall.
func (m *auditedMachine) wasStalledAt(instant time.Time) bool {
	return m.isPaused || m.hasDiskFault || instant.Before(m.stallInterval.End)
}

// updateStall calls update, which may change isPaused and hasDiskFault.
func (m *auditedMachine) updateStall(update func()) {
	if !m.wasStalledAt(time.Now()) {
		m.stallInterval.Start = time.Now()
	}
	if m.isPaused || m.hasDiskFault {
		m.stallInterval.End = time.Now().Add(readLogCatchUpTime)
	}
	update()
}

func (m *auditedMachine) setRules(next rules) error {
	m.updateStall(func() { m.hasDiskFault = !reflect.ValueOf(next.Disk).IsZero() })
	return m.machine.setRules(next)
}

func (m *auditedMachine) setPaused(isPaused bool) {
	m.updateStall(func() { m.isPaused = isPaused })
	m.machine.setPaused(isPaused)
}

func (m *auditedMachine) start() error {
	m.isStopped = false
	return m.machine.start()
}

func (m *auditedMachine) kill() {
	defer m.recordStop()
	m.machine.kill()
}

func (m *auditedMachine) powerOff(survivalProbability float64) error {
	defer m.recordStop()
	return m.machine.powerOff(survivalProbability)
}

func (m *auditedMachine) shutDown() {
	defer m.recordStop()
	m.machine.shutDown()
}

// recordStop follows a stop, which excuses no answered read.
func (m *auditedMachine) recordStop() {
	if m.isStopped {
		return
	}
	m.isStopped = true
	m.shipRecords()
}

// excuseUnsyncedReads excuses the records that may not have been synced at lossTime, and those queued since.
func (m *auditedMachine) excuseUnsyncedReads(lossTime time.Time) {
	if m.wasStalledAt(lossTime) {
		lossTime = m.stallInterval.Start
	}
	start := lossTime.Add(-m.getMaxSyncDuration())
	m.lossIntervals = append(m.lossIntervals, history.Interval{Start: start, End: time.Now()})
}

// prepareCorruption ships the records that are written by now, and excuses all others until the files are erased.
func (m *auditedMachine) prepareCorruption() {
	m.shipRecords()
	m.excuseUnsyncedReads(time.Now())
	m.endCorruption()
	m.corruptionTime = time.Now()
}

// endCorruption excuses the records since prepareCorruption, if that has been called.
func (m *auditedMachine) endCorruption() {
	if !m.corruptionTime.IsZero() {
		m.lossIntervals = append(m.lossIntervals, history.Interval{Start: m.corruptionTime, End: time.Now()})
	}
	m.corruptionTime = time.Time{}
}

// shipRecords skips unreadable files and lines. The check then misses their records, unless a fault excuses those.
func (m *auditedMachine) shipRecords() {
	_, paths := diskfault.ListTree(m.getFileSystem(), filepath.Join(m.getConfig().DataDirectory, "audit"))
	for _, path := range paths {
		if !strings.HasPrefix(filepath.Base(path), "reads-") {
			continue
		}
		lines, _ := filesystem.ReadFile(m.getFileSystem(), path)
		for line := range bytes.Lines(lines) {
			var record struct {
				ID string `json:"id"`
				history.ReadRecord
			}
			err := json.Unmarshal(line, &record)
			_, isShipped := m.recordsByID[record.ID]
			if (err == nil) && !isShipped {
				m.recordsByID[record.ID] = record.ReadRecord
			}
		}
	}
}

// updateReadLog calls update if the host is a metadata server. During a round, it requires the host's turn.
func (h *host) updateReadLog(update func(*auditedMachine)) {
	audited, isAudited := h.machine.(*auditedMachine)
	if isAudited {
		update(audited)
	}
}

// checkReadAudit requires that the workload has ended its calls, and that no fault is active.
func (n *nemesis) checkReadAudit() {
	recordCounts := map[history.ReadRecord]int{}
	var lossIntervals []history.Interval
	for _, server := range slices.Concat(n.listServers(), n.removedHosts) {
		server.updateReadLog(func(m *auditedMachine) {
			m.shipRecords()
			m.endCorruption()
			lossIntervals = append(lossIntervals, m.lossIntervals...)
			for _, record := range m.recordsByID {
				recordCounts[record]++
			}
		})
	}
	n.workload.CheckReadAudit(recordCounts, lossIntervals)
}
