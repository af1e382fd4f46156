package agent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const formatVersion = 2

// fileContents is the value of a state file; see docs/internals/formats/control.md.
type fileContents struct {
	ClusterID string `json:"cluster_id"`
	// Message is a protobuf message.
	Message []byte `json:"message"`
}

func encodeFile(clusterID string, message rpc.Message) ([]byte, error) {
	encoded := make([]byte, message.SizeVT())
	_, err := message.MarshalToSizedBufferVT(encoded)
	if err != nil {
		return nil, err
	}
	return statefile.Encode(formatVersion, fileContents{clusterID, encoded})
}

// decodeVersion1 reads the encoding of v0.1.0 and v0.2.0.
func decodeVersion1(data []byte) (fileContents, error) {
	const prefix = "CPSA\x01"
	checksumOffset := len(data) - crc32.Size
	if (checksumOffset < len(prefix)) || !bytes.HasPrefix(data, []byte(prefix)) {
		return fileContents{}, statefile.ErrCorrupt
	}
	checksum := crc32.Checksum(data[:checksumOffset], crc32.MakeTable(crc32.Castagnoli))
	body := data[len(prefix):checksumOffset]
	clusterID, messageOffset := protowire.ConsumeString(body)
	if (messageOffset < 0) || (checksum != binary.LittleEndian.Uint32(data[checksumOffset:])) {
		return fileContents{}, statefile.ErrCorrupt
	}
	return fileContents{clusterID, body[messageOffset:]}, nil
}

// decodeFile returns statefile.ErrCorrupt for damage, and another error for a file of another version or cluster.
func decodeFile(data []byte, clusterID string, message rpc.Message) error {
	var contents fileContents
	err := statefile.Decode(bytes.TrimRight(data, " "), formatVersion, &contents)
	if errors.Is(err, statefile.ErrCorrupt) {
		contents, err = decodeVersion1(data)
	}
	if err != nil {
		return err
	}
	if contents.ClusterID != clusterID {
		return fmt.Errorf("the directory belongs to cluster %.80q, but this node is configured for cluster %q",
			contents.ClusterID, clusterID)
	}
	err = message.UnmarshalVT(contents.Message)
	if err != nil {
		return statefile.ErrCorrupt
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
	if errors.Is(err, statefile.ErrCorrupt) {
		a.options.Logger.Warn("discarding a corrupt state file", "path", path)
		return false, nil
	}
	if errors.Is(err, syscall.EIO) {
		return false, fmt.Errorf("load %s: %w; it is kept, because the error may be transient. If it persists, "+
			"the other metadata servers are up and no recovery is in progress, remove the file", path, err)
	}
	if err != nil {
		return false, fmt.Errorf("load %s: %w", path, err)
	}
	return true, nil
}

// saveFile replaces a file atomically and durably. Only its owner can read it, because the map holds secrets.
func (a *Agent) saveFile(name string, message rpc.Message) error {
	return a.saveFileWith(filesystem.ReplaceFile, name, message)
}

func (a *Agent) saveFileWith(replaceFile func(vfs.FS, string, []byte) error, name string, message rpc.Message) error {
	data, err := encodeFile(a.options.ClusterID, message)
	if err != nil {
		return err
	}
	fileSystem := filesystem.PrivateFS{FS: a.options.FS}
	return replaceFile(fileSystem, fileSystem.PathJoin(a.options.Directory, name), data)
}
