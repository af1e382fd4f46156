package filesystem

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadMediumFollowsPartitionsAndStackedDevices(t *testing.T) {
	sysfs := fstest.MapFS{"sda/sda1/partition": {}, "nvme0n1/nvme0n1p1/partition": {}}
	for name, rotational := range map[string]string{"sda": "1", "nvme0n1": "0", "vda": "1", "dm-0": "1", "md0": "0"} {
		sysfs[name+"/queue/rotational"] = &fstest.MapFile{Data: []byte(rotational + "\n")}
	}
	for name, lowerDevices := range map[string][]string{
		"dm-0": {"nvme0n1/nvme0n1p1"}, "md0": {"nvme0n1", "sda/sda1"}, "dm-1": {"md0"}, "dm-2": {"nvme0n1", "vda"},
	} {
		for _, lowerDevice := range lowerDevices {
			link := &fstest.MapFile{Mode: os.ModeSymlink, Data: []byte("../../" + lowerDevice)}
			sysfs[name+"/slaves/"+filepath.Base(lowerDevice)] = link
		}
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, sysfs))
	for expected, names := range map[Medium][]string{
		MediumRotational: {"sda", "sda/sda1", "md0", "dm-1"},
		MediumSolidState: {"nvme0n1", "nvme0n1/nvme0n1p1", "dm-0"},
		MediumUnknown:    {"vda", "dm-2", "absent"},
	} {
		for _, name := range names {
			require.Equal(t, expected, readMedium(filepath.Join(directory, name)), name)
		}
	}
}

func TestVirtualDiskIsNotTakenForHardDisk(t *testing.T) {
	// A loop device inherits its flag only from a file system on a block device.
	var status unix.Stat_t
	require.NoError(t, unix.Stat("os_medium.go", &status))
	loopMedium := MediumUnknown
	if unix.Major(status.Dev) == 0 {
		loopMedium = MediumRotational
	}
	for _, test := range []struct {
		attribute, value string
		expected         Medium
	}{
		{"device/model", "ST16000NM001G-2K", MediumRotational},
		{"device/model", "QEMU HARDDISK   ", MediumUnknown},
		{"device/model", "Virtual Disk    ", MediumUnknown},
		{"loop/backing_file", "/images/disk.img (deleted)", MediumUnknown},
		{"loop/backing_file", "os_medium.go", loopMedium},
		{"loop/backing_file", "/proc/version", MediumRotational},
	} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, fstest.MapFS{
			"queue/rotational": {Data: []byte("1\n")},
			test.attribute:     {Data: []byte(test.value + "\n")},
		}))
		require.Equal(t, test.expected, readMedium(directory), test.value)
	}
}

func TestMediumWithoutBlockDeviceIsUnknown(t *testing.T) {
	require.Equal(t, MediumUnknown, NewOS().DetectMedium("/proc/absent/disk"))
}
