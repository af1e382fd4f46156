//go:build !linux && !darwin && !windows

package localfile

import (
	"io/fs"
	"os"
)

func readInode(_ *os.File, info fs.FileInfo) inodeState {
	return inodeState{number: GetInodeNumber(info)}
}
