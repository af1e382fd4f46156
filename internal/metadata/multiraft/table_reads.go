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
func (f tableFile) ReadAt(data []byte, offset int64) (count int, _ error) {
	defer f.host.databaseMonitor.BeginRead().Add(-1)
	read := func() (err error) {
		count, err = f.File.ReadAt(data, offset)
		return err
	}
	isBadSector, err := filesystem.DetectBadSector(read, f.host.writeProbeFile)
	if isBadSector {
		return count, f.host.reportBadSector(err)
	}
	return count, err
}

// writeProbeFile returns nil if the device completes a synced write. Open removes a file that a crash has left.
func (h *Host) writeProbeFile() error {
	path := h.options.FS.PathJoin(h.getPath(snapshotDirectoryName), fmt.Sprintf("probe-%016x", newRandomID()))
	return filesystem.WriteProbeFile(h.options.FS, path)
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
