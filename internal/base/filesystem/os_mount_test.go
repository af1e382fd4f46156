package filesystem

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

func TestSelectMountPoint(t *testing.T) {
	mounts, err := mountinfo.GetMountsFromReader(strings.NewReader(`2 1 8:16 / /srv/disk-1 rw - xfs /dev/sdb rw
1 0 8:1 / / rw - ext4 /dev/sda1 rw
3 1 8:1 /var/lib/cpstore /var/lib/cpstore rw - ext4 /dev/sda1 rw
4 1 8:1 /volume /srv/bound rw - ext4 /dev/sda1 rw
5 2 8:32 / /srv/disk-1/nested\040disk rw - xfs /dev/sdc rw`), nil)
	require.NoError(t, err)
	for path, expected := range map[string]string{
		"/srv/disk-1":                     "/srv/disk-1",
		"/srv/disk-1/cpstore":             "/srv/disk-1",
		"/srv/disk-10/cpstore":            "/",
		"/var/lib/cpstore/storage-1":      "/",
		"/srv/bound/cpstore":              "/srv/bound",
		"/srv/disk-1/nested disk/cpstore": "/srv/disk-1/nested disk",
	} {
		require.Equal(t, expected, selectMountPoint(mounts, path), path)
	}
}

func TestFindMountPointResolvesLinksAndAbsentPaths(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("/proc", link))
	mountPoint, err := NewOS().FindMountPoint(filepath.Join(link, "absent", "disk"))
	require.NoError(t, err)
	require.Equal(t, "/proc", mountPoint)
}

func TestMountIDIsThatOfTheVisibleMount(t *testing.T) {
	mounts := []*mountinfo.Info{
		{ID: 2, Mountpoint: "/srv/disk-1"}, {ID: 3, Mountpoint: "/srv/disk-1"}, {ID: 1, Mountpoint: "/"},
	}
	require.Equal(t, 3, selectMountID(mounts, "/srv/disk-1/cpstore"))
	require.Equal(t, 1, selectMountID(mounts, "/srv/disk-10/cpstore"))
}
