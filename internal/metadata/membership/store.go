package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The layout and the record's encoding are specified in docs/internals/formats/membership.md.
const (
	storeDirectoryName      = "store"
	quarantineDirectoryName = "quarantine"
	raftDirectoryName       = "raft"
	recordFileName          = "membership.json"
	recordFormatVersion     = 2
	// version1FileName is read until the record is next saved.
	version1FileName = "membership"
)

// quarantineNamePattern excludes a copy that an operator has made under a similar name.
var quarantineNamePattern = regexp.MustCompile("^" + quarantineDirectoryName + "(-[0-9a-f]{16})?$")

func (m *Member) joinPath(names ...string) string {
	return m.options.FS.PathJoin(append([]string{m.options.Directory}, names...)...)
}

func (m *Member) hasDirectory(name string) (bool, error) {
	_, err := m.options.FS.Stat(m.joinPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// openStore opens the store, or creates one.
func (m *Member) openStore() (err error) {
	defer func() { err = m.addReadErrorRemedy(err) }()
	hasStore, storeErr := m.hasDirectory(storeDirectoryName)
	raftDirectory := m.joinPath(storeDirectoryName, raftDirectoryName)
	err = errors.Join(storeErr, filesystem.CreateDirectory(m.options.FS, raftDirectory))
	if err != nil {
		return err
	}
	quarantineNames, err := m.listQuarantines()
	if err != nil {
		return err
	}
	record, err := readRecord(m.options.FS, m.joinPath(storeDirectoryName))
	if err != nil {
		return err
	}
	m.mutex.Lock()
	m.isStoreNew = !hasStore
	m.hasQuarantine = len(quarantineNames) > 0
	m.record = record
	m.mutex.Unlock()

	host, err := m.options.OpenHost(raftDirectory, m.getGenesis)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	m.host = host
	m.mutex.Unlock()
	switch {
	case record == nil && len(host.ListGroups()) > 0:
		return fmt.Errorf("%w: it has replicas but no %s file", errUnusableStore, recordFileName)
	case record != nil && record.StoreId != host.StoreID():
		return fmt.Errorf("%w: its %s file names store %016x, but its Raft log names %016x",
			errUnusableStore, recordFileName, record.StoreId, host.StoreID())
	}
	return nil
}

func (m *Member) getGenesis() *protocol.ClusterMap {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.record.GetGenesis()
}

func (m *Member) closeHost() error {
	m.mutex.Lock()
	host := m.host
	m.host = nil
	m.mutex.Unlock()
	if host == nil {
		return nil
	}
	return host.Close()
}

// listQuarantines returns the directory names of the latest and all earlier quarantined stores.
func (m *Member) listQuarantines() ([]string, error) {
	names, err := m.options.FS.List(m.options.Directory)
	return slices.DeleteFunc(names, func(name string) bool { return !quarantineNamePattern.MatchString(name) }), err
}

func generateQuarantineName() string {
	return fmt.Sprintf("%s-%016x", quarantineDirectoryName, rand.Uint64())
}

// renameEarlierQuarantine frees quarantineDirectoryName. The store there may have the last copy of a commit.
func (m *Member) renameEarlierQuarantine() error {
	exists, err := m.hasDirectory(quarantineDirectoryName)
	if !exists {
		return err
	}
	name := generateQuarantineName()
	err = m.options.FS.Rename(m.joinPath(quarantineDirectoryName), m.joinPath(name))
	if err != nil {
		return err
	}
	m.options.Logger.Warn("keeping an earlier quarantined metadata store", "directory", m.joinPath(name))
	return filesystem.SyncDirectory(m.options.FS, m.options.Directory)
}

// quarantineStore moves the store aside. It deletes nothing.
func (m *Member) quarantineStore(cause error) error {
	quarantineDirectory := m.joinPath(quarantineDirectoryName)
	// The close error of an unusable store is only logged: it must not prevent the replacement.
	m.options.Logger.Error(
		"quarantining the metadata store", "directory", quarantineDirectory, "error", errors.Join(cause, m.closeHost()),
	)
	err := m.renameEarlierQuarantine()
	if err != nil {
		return err
	}
	err = m.options.FS.Rename(m.joinPath(storeDirectoryName), quarantineDirectory)
	if err != nil {
		return err
	}
	return filesystem.SyncDirectory(m.options.FS, m.options.Directory)
}

func (m *Member) replaceStore(cause error) error {
	err := m.quarantineStore(cause)
	if err != nil {
		return fmt.Errorf("quarantine the metadata store: %w", err)
	}
	return m.openStore()
}

// recordContents is the value of the state file.
type recordContents struct {
	// Message is a protocol.MembershipRecord.
	Message []byte `json:"message"`
}

// readRecord returns nil if the store has no record.
func readRecord(fileSystem vfs.FS, storePath string) (*protocol.MembershipRecord, error) {
	contents, err := filesystem.ReadFile(fileSystem, fileSystem.PathJoin(storePath, recordFileName))
	if errors.Is(err, fs.ErrNotExist) {
		contents, err = filesystem.ReadFile(fileSystem, fileSystem.PathJoin(storePath, version1FileName))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return decodeRecord(contents)
}

// saveRecord makes the record durable, and only then visible to peers.
func (m *Member) saveRecord(genesis, clusterMap *protocol.ClusterMap) error {
	record := &protocol.MembershipRecord{StoreId: m.host.StoreID(), Genesis: genesis, Map: clusterMap}
	err := writeRecord(m.options.FS, m.joinPath(storeDirectoryName), record)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.record = record
	return nil
}

func writeRecord(fileSystem vfs.FS, storePath string, record *protocol.MembershipRecord) error {
	contents, err := encodeRecord(record)
	if err == nil {
		err = filesystem.ReplaceFile(fileSystem, fileSystem.PathJoin(storePath, recordFileName), contents)
	}
	if err == nil {
		err = fileSystem.RemoveAll(fileSystem.PathJoin(storePath, version1FileName))
	}
	if err != nil {
		return fmt.Errorf("save the %s file: %w", recordFileName, err)
	}
	return nil
}

func encodeRecord(record *protocol.MembershipRecord) ([]byte, error) {
	message, err := record.MarshalVT()
	if err != nil {
		return nil, err
	}
	return statefile.Encode(recordFormatVersion, recordContents{message})
}

// decodeVersion1 reads the encoding of v0.1.0 and v0.2.0.
func decodeVersion1(data []byte) (recordContents, error) {
	checksumOffset := len(data) - crc32.Size
	if (checksumOffset < 1) || (data[0] != 1) ||
		(crc32.ChecksumIEEE(data[:checksumOffset]) != binary.BigEndian.Uint32(data[checksumOffset:])) {
		return recordContents{}, statefile.ErrCorrupt
	}
	return recordContents{data[1:checksumOffset]}, nil
}

func decodeRecord(data []byte) (*protocol.MembershipRecord, error) {
	var contents recordContents
	err := statefile.Decode(data, recordFormatVersion, &contents)
	if errors.Is(err, statefile.ErrCorrupt) {
		contents, err = decodeVersion1(data)
	}
	if errors.Is(err, statefile.ErrCorrupt) {
		return nil, fmt.Errorf("%w: its %s file fails its checksum", errUnusableStore, recordFileName)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", recordFileName, err)
	}
	record := new(protocol.MembershipRecord)
	err = record.UnmarshalVT(contents.Message)
	if err != nil {
		return nil, fmt.Errorf("%w: its %s file is malformed: %w", errUnusableStore, recordFileName, err)
	}
	return record, nil
}
