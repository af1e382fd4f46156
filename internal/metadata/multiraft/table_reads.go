package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// confirmingReadCount is the number of times that an EIO must repeat to count as a bad sector.
const confirmingReadCount = 2

// ErrUnreadableTable marks a bad sector in a table, which ScheduleSalvage removes. It is no ErrCorrupt: the data may
// be intact, so it does not justify a quarantine.
var ErrUnreadableTable = errors.New("a table has an unreadable sector")

// ConvertReadError returns UNAVAILABLE for an error of a damaged or failing disk, so that the client retries at the
// next leader. It returns any other err unchanged.
func ConvertReadError(err error) error {
	if (err == nil) || (protocol.GetCode(err) != protocol.Code_INTERNAL) {
		return err
	}
	if errors.Is(err, syscall.EIO) || pebble.IsCorruptionError(err) {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "the metadata server cannot read its disk: %v", err)
	}
	return err
}

// tableFS reports the pending reads of tables to Host.databaseMonitor, and detects bad sectors.
type tableFS struct {
	vfs.FS
	host *Host
}

type tableFile struct {
	vfs.File
	host *Host
}

func (f tableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.host.databaseMonitor.BeginRead().Add(-1)
	file, err := f.FS.Open(name, options...)
	if (err != nil) || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return tableFile{file, f.host}, nil
}

// ReadAt returns ErrUnreadableTable only if each repetition fails after a synced write. An outage of the whole
// device, which may affect all servers at once, must not make them discard their replicas.
func (f tableFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.host.databaseMonitor.BeginRead().Add(-1)
	for repeatCount := 0; ; repeatCount++ {
		count, err := f.File.ReadAt(data, offset)
		if !errors.Is(err, syscall.EIO) {
			return count, err
		}
		if repeatCount == confirmingReadCount {
			return count, f.host.reportBadSector(err)
		}
		probeErr := f.host.writeProbeFile()
		if probeErr != nil {
			return count, errors.Join(err, probeErr)
		}
	}
}

// writeProbeFile returns nil if the device completes a synced write. Open removes a file that a crash has left.
func (h *Host) writeProbeFile() error {
	path := h.options.FS.PathJoin(h.getPath(snapshotDirectoryName), fmt.Sprintf("probe-%016x", newRandomID()))
	err := filesystem.ReplaceFile(h.options.FS, path, []byte{0})
	return errors.Join(err, h.options.FS.RemoveAll(path))
}

// reportBadSector stops the host if peers can restore all of its replicas. A sole voter serves its other rows.
func (h *Host) reportBadSector(cause error) error {
	err := fmt.Errorf("%w: %w", ErrUnreadableTable, cause)
	isSoleVoter := func(status GroupStatus) bool { return slices.Equal(status.VoterIDs, []uint64{status.ReplicaID}) }
	statuses := h.ListGroups()
	if (len(statuses) > 0) && !slices.ContainsFunc(statuses, isSoleVoter) {
		h.fail(err)
	}
	return err
}
