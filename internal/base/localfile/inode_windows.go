package localfile

import (
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/windows"
)

// fileBasicInfo is FILE_BASIC_INFO.
type fileBasicInfo struct {
	_          [3]int64
	changeTime windows.Filetime
	_          [2]uint32
}

// remoteProtocolInfoBytes exceeds the size of FILE_REMOTE_PROTOCOL_INFO.
const remoteProtocolInfoBytes = 256

func readInode(file *os.File, _ fs.FileInfo) (inode inodeState) {
	raw, err := file.SyscallConn()
	if err == nil {
		_ = raw.Control(func(handle uintptr) { inode = readHandleInode(windows.Handle(handle)) })
	}
	return inode
}

func readHandleInode(handle windows.Handle) inodeState {
	var identity windows.ByHandleFileInformation
	_ = windows.GetFileInformationByHandle(handle, &identity) // The index stays 0 after an error.
	inode := inodeState{number: uint64(identity.FileIndexHigh)<<32 | uint64(identity.FileIndexLow)}
	var basic fileBasicInfo
	err := windows.GetFileInformationByHandleEx(
		handle, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic)))
	if (err == nil) && (basic.changeTime != windows.Filetime{}) {
		inode.changedUnixNs = basic.changeTime.Nanoseconds()
		inode.hasChangeTime = isOnLocalNTFS(handle)
		inode.isCoherent = inode.hasChangeTime
	}
	return inode
}

// isOnLocalNTFS also accepts ReFS. A Samba share reports the name NTFS.
func isOnLocalNTFS(handle windows.Handle) bool {
	var remoteProtocol [remoteProtocolInfoBytes / 8]uint64
	err := windows.GetFileInformationByHandleEx(
		handle, windows.FileRemoteProtocolInfo, (*byte)(unsafe.Pointer(&remoteProtocol)), remoteProtocolInfoBytes)
	if err == nil {
		return false
	}
	var encodedName [windows.MAX_PATH + 1]uint16
	// The name stays empty after an error.
	_ = windows.GetVolumeInformationByHandle(handle, nil, 0, nil, nil, nil, &encodedName[0], uint32(len(encodedName)))
	name := windows.UTF16ToString(encodedName[:])
	return (name == "NTFS") || (name == "ReFS")
}
