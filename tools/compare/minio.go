package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// startMinIO starts six servers with one drive each, as one 4+2 erasure set.
func (c *cluster) startMinIO() error {
	command := []string{filepath.Join(c.peerDirectory, "minio")}
	root := c.directory
	// In a container, MinIO waits forever for loopback endpoints to resolve to another address.
	_, err := os.Stat("/.dockerenv")
	if err == nil {
		chroot, err := c.prepareChroot(command[0])
		if err != nil {
			return fmt.Errorf("prepare MinIO's chroot: %w", err)
		}
		command = []string{chroot, c.directory, "/minio"}
		root = "/"
	}
	var endpoints, drives []string
	for index := range storageServerCount {
		endpoints = append(endpoints, c.getAddress(index))
		drives = append(drives, "http://"+endpoints[index]+filepath.Join(root, fmt.Sprint("drive-", index)))
	}
	environment := slices.Concat([]string{
		"MINIO_ROOT_USER=" + c.accessKey, "MINIO_ROOT_PASSWORD=" + c.secretKey,
		"MINIO_STORAGE_CLASS_STANDARD=EC:2",
		"MINIO_CI_CD=1",                // Accepts drives that share a file system.
		"MINIO_API_REQUESTS_MAX=10000", // No request waits for admission.
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
	}, c.minioEnvironment)
	for index, address := range endpoints {
		arguments := slices.Concat(
			command, []string{"server", "--quiet", "--certs-dir", filepath.Join(root, "certs"), "--address", address},
			drives,
		)
		err := c.startPeerProcess(fmt.Sprint("minio-", index), environment, arguments...)
		if err != nil {
			return err
		}
	}
	c.s3Endpoints = endpoints
	return nil
}

// prepareChroot gives the cluster's directory what the statically linked executable
// needs to run with it as its root, and returns the path of chroot(1).
func (c *cluster) prepareChroot(executable string) (string, error) {
	for _, path := range []string{"proc", "tmp"} {
		err := os.Mkdir(filepath.Join(c.directory, path), 0o700)
		if err != nil {
			return "", err
		}
	}
	for source, destination := range map[string]string{
		executable: "minio", "/proc/meminfo": "proc/meminfo", os.DevNull: "proc/mounts",
	} {
		content, err := os.ReadFile(source)
		err = errors.Join(err, os.WriteFile(filepath.Join(c.directory, destination), content, 0o700))
		if err != nil {
			return "", err
		}
	}
	return exec.LookPath("chroot")
}
