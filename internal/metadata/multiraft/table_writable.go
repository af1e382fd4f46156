package multiraft

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// tableWriteBytes replaces Pebble's buffer of 4 KiB, which makes a system call for each block.
	tableWriteBytes = 256 << 10
	// tableWritebackBytes bounds a table's dirty pages, behind which a sync of the log could wait.
	tableWritebackBytes = 1 << 20
)

// tableWritable writes a table that is built outside of the database.
type tableWritable struct {
	file   vfs.File
	buffer *bufio.Writer
}

func newTableWritable(file vfs.File) objstorage.Writable {
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: tableWritebackBytes})
	return tableWritable{file: file, buffer: bufio.NewWriterSize(file, tableWriteBytes)}
}

func (w tableWritable) Write(data []byte) error {
	_, err := w.buffer.Write(data)
	return err
}

// Finish makes the table durable.
func (w tableWritable) Finish() error {
	err := w.buffer.Flush()
	if err == nil {
		err = w.file.Sync()
	}
	return errors.Join(err, w.file.Close())
}

func (w tableWritable) Abort() { _ = w.file.Close() }
