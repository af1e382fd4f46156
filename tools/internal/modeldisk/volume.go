// Package modeldisk provides file systems on block devices with a modelled timing. It needs root, FUSE and loop
// devices.
package modeldisk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Volume is an ext4 file system on a loop device with direct I/O, backed by a sparse file.
type Volume struct {
	Directory string
	SizeBytes int64
	// Model is nil for a device without added delay.
	Model *Model

	device   string
	cleanups []func() error
}

func runCommand(name string, arguments ...string) (string, error) {
	output, err := exec.Command(name, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

// GetMountPoint returns the root of the file system.
func (v *Volume) GetMountPoint() string { return filepath.Join(v.Directory, "mount") }

// GetSysfsPath returns the path of an attribute of the block device.
func (v *Volume) GetSysfsPath(name string) string {
	return filepath.Join("/sys/block", filepath.Base(v.device), name)
}

func (v *Volume) addCleanupCommand(name string, arguments ...string) {
	v.cleanups = append(v.cleanups, func() error {
		_, err := runCommand(name, arguments...)
		return err
	})
}

// MountFileSystem creates the volume. The caller calls ReleaseResources, also after an error.
func (v *Volume) MountFileSystem() error {
	imagePath, err := v.formatImage()
	if err == nil && v.Model != nil {
		imagePath, err = v.delayImage(imagePath)
	}
	if err != nil {
		return err
	}
	v.device, err = runCommand("losetup", "--find", "--show", "--direct-io=on", "--sector-size=4096", imagePath)
	if err != nil {
		return err
	}
	v.addCleanupCommand("losetup", "--detach", v.device)
	// The storage servers detect the class from this attribute.
	rotational := "0"
	mountOptions := "noinit_itable"
	if v.Model != nil {
		mountOptions += ",discard"
	}
	if (v.Model != nil) && (v.Model.seekTime > 0) {
		rotational = "1"
	}
	err = os.WriteFile(v.GetSysfsPath("queue/rotational"), []byte(rotational), 0)
	if err != nil {
		return err
	}
	_, err = runCommand("mount", "-o", mountOptions, v.device, v.GetMountPoint())
	if err == nil {
		v.addCleanupCommand("umount", v.GetMountPoint())
	}
	return err
}

func (v *Volume) formatImage() (imagePath string, err error) {
	err = os.MkdirAll(v.GetMountPoint(), 0o700)
	if err != nil {
		return "", err
	}
	imagePath = filepath.Join(v.Directory, imageName)
	_, err = runCommand("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-T", "largefile", "-E", "lazy_journal_init=1",
		imagePath, fmt.Sprintf("%dk", v.SizeBytes>>10))
	return imagePath, err
}

// delayImage returns a path at which the image has the timing of the model.
func (v *Volume) delayImage(imagePath string) (string, error) {
	file, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return "", err
	}
	v.cleanups = append(v.cleanups, file.Close)
	directory := filepath.Join(v.Directory, "fuse")
	err = os.Mkdir(directory, 0o700)
	if err != nil {
		return "", err
	}
	server, err := mountImage(directory, &delayedImage{file: file, size: v.SizeBytes, model: v.Model})
	if err != nil {
		return "", err
	}
	v.cleanups = append(v.cleanups, func() error {
		// The kernel closes the file of a detached loop device in the background.
		const unmountTimeout = 10 * time.Second
		deadline := time.Now().Add(unmountTimeout)
		err := server.Unmount()
		for err != nil && time.Now().Before(deadline) {
			err = server.Unmount()
		}
		return err
	})
	return filepath.Join(directory, imageName), nil
}

// ReleaseResources unmounts the file system and detaches its device.
func (v *Volume) ReleaseResources() (err error) {
	for _, cleanUp := range slices.Backward(v.cleanups) {
		err = errors.Join(err, cleanUp())
	}
	return err
}

// EvictSegments drops the fragments from the page cache.
func (v *Volume) EvictSegments() {
	paths, _ := filepath.Glob(filepath.Join(v.GetMountPoint(), "segments", "*"))
	for _, path := range paths {
		// Reclamation may have removed the segment.
		file, err := os.Open(path)
		if err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
	}
}
