package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A state file holds fileMagic, formatVersion (1 byte), the cluster ID's length (uvarint), the cluster ID,
// a protobuf message, and the CRC-32C of all that; see docs/formats/control.md.
const (
	fileMagic     = "CPSA"
	formatVersion = 1
)

var errCorruptFile = errors.New("the file is corrupt")

func computeChecksum(data []byte) uint32 {
	return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
}

func encodeFile(clusterID string, message rpc.Message) ([]byte, error) {
	data := binary.AppendUvarint(append([]byte(fileMagic), formatVersion), uint64(len(clusterID)))
	data = append(data, clusterID...)
	data = append(data, make([]byte, message.SizeVT())...)
	if _, err := message.MarshalToSizedBufferVT(data); err != nil {
		return nil, err
	}
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data)), nil
}

// decodeFile returns errCorruptFile for damage, and another error for an intact file of another version or cluster.
func decodeFile(data []byte, clusterID string, message rpc.Message) error {
	checksumOffset := len(data) - crc32.Size
	if checksumOffset <= len(fileMagic) || !bytes.HasPrefix(data, []byte(fileMagic)) ||
		computeChecksum(data[:checksumOffset]) != binary.LittleEndian.Uint32(data[checksumOffset:]) {
		return errCorruptFile
	}
	if version := data[len(fileMagic)]; version != formatVersion {
		return fmt.Errorf("the file has format version %d, expected %d", version, formatVersion)
	}
	body := data[len(fileMagic)+1 : checksumOffset]
	idLength, varintSize := binary.Uvarint(body)
	if varintSize <= 0 || idLength > uint64(len(body)-varintSize) {
		return errCorruptFile
	}
	body = body[varintSize:]
	if storedID := string(body[:idLength]); storedID != clusterID {
		return fmt.Errorf("the directory belongs to cluster %.80q, but this node is configured for cluster %q", storedID, clusterID)
	}
	if message.UnmarshalVT(body[idLength:]) != nil {
		return errCorruptFile
	}
	return nil
}

// loadFile reports whether it read message from an intact file. An absent or corrupt file is not an error.
func (a *Agent) loadFile(name string, message rpc.Message) (bool, error) {
	path := a.options.FS.PathJoin(a.options.Directory, name)
	data, err := filesystem.ReadFile(a.options.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		err = decodeFile(data, a.options.ClusterID, message)
	}
	if errors.Is(err, errCorruptFile) {
		a.options.Logger.Warn("discarding a corrupt state file", "path", path)
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("load %s: %w", path, err)
	}
	return true, nil
}

// saveFile replaces a file atomically and durably. Only its owner can read it, because the map holds secrets.
func (a *Agent) saveFile(name string, message rpc.Message) error {
	data, err := encodeFile(a.options.ClusterID, message)
	if err != nil {
		return err
	}
	fileSystem := filesystem.PrivateFS{FS: a.options.FS}
	return filesystem.ReplaceFile(fileSystem, fileSystem.PathJoin(a.options.Directory, name), data)
}
