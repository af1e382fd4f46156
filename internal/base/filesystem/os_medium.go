package filesystem

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Medium is the kind of device that holds a file system. The values are ordered so that a device which is stacked on
// several others has their maximum.
type Medium int

// The values of Medium.
const (
	MediumSolidState Medium = iota - 1
	MediumUnknown
	MediumRotational
)

// emulatedModels are the SCSI and ATA disks of QEMU, VirtualBox, VMware, Hyper-V and Google Cloud, in lower case.
var emulatedModels = []string{"qemu harddisk", "vbox harddisk", "virtual disk", "persistentdisk"}

func (o osFS) DetectMedium(path string) Medium {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	if errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		return o.DetectMedium(filepath.Dir(path))
	}
	if err != nil {
		return MediumUnknown
	}
	device := status.Dev
	// btrfs gives its files an anonymous device number.
	if unix.Major(device) == 0 {
		device = o.findSourceDevice(path)
	}
	return readMedium(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
}

// findSourceDevice returns the number of the block device from which the file system of path is mounted, or 0.
func (o osFS) findSourceDevice(path string) uint64 {
	mountPoint, err := o.FindMountPoint(path)
	if err != nil {
		return 0
	}
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(mountPoint))
	if err != nil || len(mounts) == 0 {
		return 0
	}
	var status unix.Stat_t
	err = unix.Stat(mounts[0].Source, &status)
	if err != nil || (status.Mode&unix.S_IFMT) != unix.S_IFBLK {
		return 0
	}
	return status.Rdev
}

// readMedium returns the medium of the block device with the given sysfs directory.
func readMedium(deviceDirectory string) Medium {
	directory, err := filepath.EvalSymlinks(deviceDirectory)
	if err != nil {
		return MediumUnknown
	}
	_, err = os.Stat(filepath.Join(directory, "partition"))
	if err == nil {
		return readMedium(filepath.Dir(directory))
	}
	lowerDevices, _ := os.ReadDir(filepath.Join(directory, "slaves"))
	if len(lowerDevices) > 0 {
		medium := MediumSolidState
		for _, lowerDevice := range lowerDevices {
			medium = max(medium, readMedium(filepath.Join(directory, "slaves", lowerDevice.Name())))
		}
		return medium
	}
	switch readAttribute(directory, "queue/rotational") {
	case "0":
		return MediumSolidState
	case "1":
		return verifyRotationalFlag(directory)
	}
	return MediumUnknown
}

// verifyRotationalFlag returns the medium of a device that is flagged as rotational. A hypervisor's disks have that
// flag by default, whatever the host stores them on, and a loop device inherits it from its backing file's device.
func verifyRotationalFlag(directory string) Medium {
	isVirtio := strings.HasPrefix(filepath.Base(directory), "vd")
	model := strings.ToLower(readAttribute(directory, "device/model"))
	if isVirtio || slices.Contains(emulatedModels, model) {
		return MediumUnknown
	}
	backingPath := readAttribute(directory, "loop/backing_file")
	if backingPath == "" {
		return MediumRotational
	}
	var status unix.Stat_t
	err := unix.Stat(backingPath, &status)
	if err != nil {
		return MediumUnknown
	}
	// Rdev is 0 unless the backing file is itself a device.
	if unix.Major(cmp.Or(status.Rdev, status.Dev)) == 0 {
		// There is no device to inherit from, so an administrator has set the flag.
		return MediumRotational
	}
	return MediumUnknown
}

// readAttribute returns the value of a sysfs attribute, or "" if it cannot be read.
func readAttribute(directory, name string) string {
	contents, _ := os.ReadFile(filepath.Join(directory, name))
	return strings.TrimSpace(string(contents))
}
