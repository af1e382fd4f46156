package localfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropFilePrivileges subjects a test of root to file permissions, and returns a directory that it may write.
// It affects the whole process, so the test must not be parallel.
func dropFilePrivileges(t *testing.T) string {
	const userID = 4242
	if os.Geteuid() == 0 {
		require.NoError(t, unix.Setresuid(-1, userID, -1))
		t.Cleanup(func() { require.NoError(t, unix.Setresuid(-1, 0, -1)) })
	}
	directory, err := os.MkdirTemp("/tmp", "localfile") //nolint:usetesting // TMPDIR may be private to root.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, removeTree(directory)) })
	return directory
}

func TestUmaskNarrowsOnlyThePermissionsOfGroupAndOthers(t *testing.T) {
	for umask, expected := range map[int]fs.FileMode{0: 0o777, 0o022: 0o755, 0o222: 0o755, 0o177: 0o700} {
		t.Run(fmt.Sprintf("%03o", umask), func(t *testing.T) {
			parent := dropFilePrivileges(t)
			defer unix.Umask(unix.Umask(umask))
			attributes := Attributes{Permissions: 0o777, HasPermissions: true}
			for _, path := range []string{parent, parent + "/absent/run"} {
				require.NoError(t, WriteDirectory(t.Context(), path, Content{
					Layout: Layout{
						Files:       testFiles{{"lane/script", attributes}},
						Directories: map[string]Attributes{"lane": attributes},
					},
					WriteFiles:  func(tree *Tree) error { return tree.WriteFile("lane/script", writeNothing) },
					IsTransient: func(error) bool { return false },
				}))
				for _, name := range []string{"/lane", "/lane/script"} {
					info, err := os.Stat(path + name)
					require.NoError(t, err)
					require.Equal(t, expected, info.Mode().Perm(), name)
				}
			}
		})
	}
}

func TestReadOnlyFileWithACLKeepsItsUserAttributes(t *testing.T) {
	path := dropFilePrivileges(t) + "/file"
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	// Version 2 of linux/posix_acl_xattr.h, with entries for the owner, a user, the group, the mask and others.
	acl, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []struct {
		Tag, Permissions uint16
		ID               uint32
	}{{0x01, 6, 0}, {0x02, 4, 77}, {0x04, 4, 0}, {0x10, 4, 0}, {0x20, 4, 0}})
	require.NoError(t, err)
	aclErr := unix.Setxattr(path, posixACLName, acl, 0)
	err = errors.Join(aclErr, unix.Setxattr(path, "user.sample", []byte("S1"), 0))
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skipf("set the attributes: %v", err)
	}
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o444))

	for _, umask := range []int{0o022, 0o222} {
		previousUmask := unix.Umask(umask)
		err := WriteFile(t.Context(), path, writeNothing)
		unix.Umask(previousUmask)
		require.NoError(t, err)
		for _, name := range []string{posixACLName, "user.sample"} {
			_, err := unix.Getxattr(path, name, nil)
			require.NoError(t, err, "%s with umask %03o", name, umask)
		}
	}
}

func TestOpenDirectoriesAreBoundedByTheDescriptorLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const descriptorLimit = 64
		var openCount atomic.Int64
		original := syncFile
		defer func() { syncFile = original }()
		syncFile = func(*os.File) error {
			defer openCount.Add(-1)
			if openCount.Add(1) > descriptorLimit/8 {
				return unix.EMFILE
			}
			time.Sleep(time.Millisecond)
			return nil
		}
		layout := Layout{Files: testFiles{}, Directories: map[string]Attributes{}}
		for index := range 100 {
			layout.Directories[fmt.Sprint(index)] = Attributes{}
		}
		require.NoError(t, WriteDirectory(t.Context(), t.TempDir(), Content{
			Layout: layout, DescriptorLimit: descriptorLimit,
			WriteFiles:  func(*Tree) error { return nil },
			IsTransient: func(error) bool { return false },
		}))
	})
}
