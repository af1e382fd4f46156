package main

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

// volume is an ext4 file system on a loop device with direct I/O, backed by a sparse file.
type volume struct {
	directory string
	sizeBytes int64
	// model is nil for flash, which has no added delay.
	model *diskModel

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

func (v *volume) getMountPoint() string { return filepath.Join(v.directory, "mount") }

func (v *volume) getSysfsPath(name string) string {
	return filepath.Join("/sys/block", filepath.Base(v.device), name)
}

func (v *volume) addCleanupCommand(name string, arguments ...string) {
	v.cleanups = append(v.cleanups, func() error {
		_, err := runCommand(name, arguments...)
		return err
	})
}

// mountFileSystem creates the volume. The caller calls releaseResources, also after an error.
func (v *volume) mountFileSystem() error {
	imagePath, err := v.formatImage()
	if err == nil && v.model != nil {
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
	if v.model != nil {
		rotational = "1"
		mountOptions += ",discard"
	}
	err = os.WriteFile(v.getSysfsPath("queue/rotational"), []byte(rotational), 0)
	if err != nil {
		return err
	}
	_, err = runCommand("mount", "-o", mountOptions, v.device, v.getMountPoint())
	if err == nil {
		v.addCleanupCommand("umount", v.getMountPoint())
	}
	return err
}

func (v *volume) formatImage() (imagePath string, err error) {
	err = os.MkdirAll(v.getMountPoint(), 0o700)
	if err != nil {
		return "", err
	}
	imagePath = filepath.Join(v.directory, imageName)
	_, err = runCommand("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-T", "largefile", "-E", "lazy_journal_init=1",
		imagePath, fmt.Sprintf("%dk", v.sizeBytes>>10))
	return imagePath, err
}

// delayImage returns a path at which the image has the timing of the model.
func (v *volume) delayImage(imagePath string) (string, error) {
	file, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return "", err
	}
	v.cleanups = append(v.cleanups, file.Close)
	directory := filepath.Join(v.directory, "fuse")
	err = os.Mkdir(directory, 0o700)
	if err != nil {
		return "", err
	}
	server, err := mountImage(directory, &delayedImage{file: file, size: v.sizeBytes, model: v.model})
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

func (v *volume) releaseResources() (err error) {
	for _, cleanUp := range slices.Backward(v.cleanups) {
		err = errors.Join(err, cleanUp())
	}
	return err
}

// evictSegments drops the fragments from the page cache.
func (v *volume) evictSegments() {
	paths, _ := filepath.Glob(filepath.Join(v.getMountPoint(), "segments", "*"))
	for _, path := range paths {
		// Reclamation may have removed the segment.
		file, err := os.Open(path)
		if err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
	}
}
