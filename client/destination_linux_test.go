package client_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	accessACLName  = "system.posix_acl_access"
	defaultACLName = "system.posix_acl_default"
	// otherID is a user and a group that the test does not run as.
	otherID = 4242
)

type accessRights struct {
	mode, ownerID uint32
	groupID       protocol.GroupID
	acl           string
}

func readAccessRights(t *testing.T, path string) accessRights {
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	acl := make([]byte, 1024)
	length, err := unix.Getxattr(path, accessACLName, acl)
	if err != nil {
		length = 0
	}
	return accessRights{
		mode: status.Mode, ownerID: status.Uid, groupID: protocol.GroupID(status.Gid), acl: string(acl[:length]),
	}
}

// setOwnership gives path another group and owner, as far as the test's privileges allow.
func setOwnership(t *testing.T, path string) {
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(path, otherID, otherID))
		return
	}
	groupIDs, err := os.Getgroups()
	require.NoError(t, err)
	for _, groupID := range groupIDs {
		if groupID != os.Getegid() {
			require.NoError(t, os.Chown(path, -1, groupID))
		}
	}
}

// setACL lets the user otherID read path, if the file system has ACLs. The encoding is that of linux/posix_acl_xattr.h.
func setACL(t *testing.T, path, name string) {
	const version, ownerTag, userTag, groupTag, maskTag, otherTag = 2, 0x01, 0x02, 0x04, 0x10, 0x20
	entries := []struct {
		Tag, Permissions uint16
		ID               uint32
	}{{ownerTag, 7, 0}, {userTag, 4, otherID}, {groupTag, 0, 0}, {maskTag, 4, 0}, {otherTag, 0, 0}}
	encoded, err := binary.Append(binary.LittleEndian.AppendUint32(nil, version), binary.LittleEndian, entries)
	require.NoError(t, err)
	err = unix.Setxattr(path, name, encoded, 0)
	if !errors.Is(err, errors.ErrUnsupported) {
		require.NoError(t, err)
	}
}

func (f *fixture) publishSmallRun(prefix string) fstest.MapFS {
	run := generateSmallRun()
	_, err := f.publishRun(writeRun(f.t, run), prefix)
	require.NoError(f.t, err)
	return run
}

func (f *fixture) downloadRun(prefix, directory string) error {
	_, err := f.store.Download(f.ctx, bucket, prefix, directory, client.DownloadOptions{})
	return err
}

func (f *fixture) getFile(key, path string) error {
	_, err := f.store.GetFile(f.ctx, bucket, key, path, client.GetOptions{})
	return err
}

func listNames(t *testing.T, directory string) []string {
	names, err := fs.Glob(os.DirFS(directory), "*")
	require.NoError(t, err)
	return names
}

func TestDownloadKeepsAnExistingDirectory(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := f.publishSmallRun("run")
		for _, mode := range []fs.FileMode{0o700, 0o770 | fs.ModeSetgid} {
			directory := t.TempDir()
			setOwnership(t, directory)
			require.NoError(t, os.Chmod(directory, mode))
			setACL(t, directory, defaultACLName)
			expected := readAccessRights(t, directory)
			// A shell's working directory and a bind mount refer to the inode as this handle does.
			handle, err := os.OpenRoot(directory)
			require.NoError(t, err)
			t.Cleanup(func() { _ = handle.Close() })

			require.NoError(t, f.downloadRun("run", directory))
			requireRun(t, run, directory)
			assert.Equal(t, []string{"lane", "log"}, listNames(t, directory))
			assert.Equal(t, expected, readAccessRights(t, directory))
			require.NoError(t, handle.WriteFile("control", nil, 0o666))
			assert.Equal(t, readAccessRights(t, directory+"/control"), readAccessRights(t, directory+"/lane/reads"))
		}
	})
}

func TestDownloadIntoAMountPoint(t *testing.T) {
	directory := t.TempDir()
	err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=1m")
	if err != nil {
		t.Skipf("mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { assert.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := f.publishSmallRun("run")
		require.NoError(t, f.downloadRun("run", directory))
		requireRun(t, run, directory)
	})
}

func TestDownloadAfterAKilledDownload(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := f.publishSmallRun("run")
		stagingName := fmt.Sprintf(".cpstore-download-%016x-HOST-KILLED", xxh3.HashString("."))
		directory := writeRun(t, fstest.MapFS{stagingName + "/log": {}, "lost+found": {Mode: fs.ModeDir}})
		require.NoError(t, f.downloadRun("run", directory))
		requireRun(t, run, directory)
		require.Equal(t, []string{"lane", "log", "lost+found"}, listNames(t, directory))

		err := f.downloadRun("run", writeRun(t, fstest.MapFS{"CPSTORE-DOWNLOAD-INCOMPLETE": {Mode: fs.ModeDir}}))
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	})
}

func TestDownloadNeverMixesWithOtherFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		runs := []fstest.MapFS{f.publishSmallRun("0"), f.publishSmallRun("1")}
		for _, directory := range []string{t.TempDir(), t.TempDir() + "/absent"} {
			results := make([]error, len(runs))
			var group sync.WaitGroup
			for index := range runs {
				group.Go(func() { results[index] = f.downloadRun(fmt.Sprint(index), directory) })
			}
			group.Wait()
			require.NotEqual(t, results[0] == nil, results[1] == nil, "%v", results)
			for index, err := range results {
				if err == nil {
					requireRun(t, runs[index], directory)
				}
			}
		}

		directory := t.TempDir()
		createFile := func(client.Progress) {
			assert.NoError(t, os.WriteFile(directory+"/log", []byte("local"), 0o600))
		}
		_, err := f.store.Download(f.ctx, bucket, "0", directory, client.DownloadOptions{Progress: createFile})
		require.ErrorContains(t, err, "not empty")
		requireRun(t, fstest.MapFS{"log": {Data: []byte("local")}}, directory)
		require.Equal(t, []string{"log"}, listNames(t, directory))
	})
}

func TestRunReplacesOnlyAnEmptyRecoveryDirectory(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := fstest.MapFS{"first": {Data: []byte("1")}, "lost+found/file": {Data: []byte("2")}}
		_, err := f.publishRun(writeRun(t, run), "run")
		require.NoError(t, err)
		directory := writeRun(t, fstest.MapFS{"lost+found": {Mode: fs.ModeDir}})
		require.NoError(t, f.downloadRun("run", directory))
		requireRun(t, run, directory)

		recovered := fstest.MapFS{"lost+found/#12": {Data: []byte("recovered")}}
		directory = writeRun(t, recovered)
		err = f.downloadRun("run", directory)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, `its own "lost+found"`)
		requireRun(t, recovered, directory)
	})
}

func TestDestinationsFollowSymbolicLinks(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := f.publishSmallRun("run")
		root := writeRun(t, fstest.MapFS{
			"volume/project": {Mode: fs.ModeDir},
			"project":        {Mode: fs.ModeSymlink, Data: []byte("volume/project")},
			"dangling-run":   {Mode: fs.ModeSymlink, Data: []byte("volume/run")},
			"dangling-file":  {Mode: fs.ModeSymlink, Data: []byte("project/../file")},
		})
		for path, expectedPath := range map[string]string{"/dangling-run": "/run", "/project/../new/run/": "/new/run"} {
			require.NoError(t, f.downloadRun("run", root+path))
			requireRun(t, run, root+"/volume"+expectedPath)
			_, err := f.publishRun(root+path, "run")
			require.NoError(t, err)
		}
		require.NoError(t, f.getFile("run/log", root+"/dangling-file"))
		require.FileExists(t, root+"/volume/file")
		require.ErrorIs(t, f.getFile("run/log", root+"/absent/"), fs.ErrNotExist)
		require.NoError(t, f.getFile("run/log", filepath.Join(root, strings.Repeat("n", 255))))
	})
}

func TestGetFileKeepsAccessRights(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("key", []byte("new"))
		directory := writeRun(t, fstest.MapFS{"with-acl": {}, "without-acl": {}})
		setACL(t, directory+"/with-acl", accessACLName)
		setACL(t, directory, defaultACLName)
		for _, name := range listNames(t, directory) {
			path := filepath.Join(directory, name)
			setOwnership(t, path)
			require.NoError(t, os.Chmod(path, 0o640))
			expected := readAccessRights(t, path)
			require.NoError(t, f.getFile("key", path))
			assert.Equal(t, expected, readAccessRights(t, path), name)
		}
		requireRun(t, fstest.MapFS{"with-acl": {Data: []byte("new")}, "without-acl": {Data: []byte("new")}}, directory)
	})
}

func TestGetFileWritesAtTheOffsetOfADescriptor(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("key", []byte("content"))
		for _, flag := range []int{os.O_APPEND, os.O_TRUNC} {
			directory := t.TempDir()
			file, err := os.OpenFile(directory+"/file", os.O_WRONLY|os.O_CREATE|flag, 0o600)
			require.NoError(t, err)
			_, headerErr := file.WriteString("header ")
			require.NoError(t, f.getFile("key", fmt.Sprintf("/dev/fd/%d", file.Fd())))
			_, footerErr := file.WriteString(" footer")
			require.NoError(t, errors.Join(headerErr, footerErr, file.Close()))
			requireRun(t, fstest.MapFS{"file": {Data: []byte("header content footer")}}, directory)
		}
	})
}
