package localfile

import (
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCacheLifetimeFollowsTheMountAndItsDaemon(t *testing.T) {
	for _, test := range []struct {
		superblock, commandLine string
		expected                time.Duration
	}{
		{"nfs4 host:/ rw,vers=4.2", "", 0},
		{"nfs4 host:/ rw,nocto", "", time.Minute},
		{"nfs host:/ rw,nocto,acdirmax=600", "", 10 * time.Minute},
		{"cifs //host/share rw,actimeo=1", "", time.Second},
		{"fuseblk /dev/sdb1 rw", "", 0},
		{"9p share rw", "", defaultCacheLifetime},
		{"fuse.unknown share rw", "", defaultCacheLifetime},
		{"fuse.sshfs host: rw", "", 22 * time.Second},
		{"fuse.sshfs host: rw", "sshfs host: share -oreconnect,dcache_dir_timeout=90 -o attr_timeout=2.5", 92500e6},
		{"fuse.rclone remote: rw", "", 301 * time.Second},
		{"fuse.rclone remote: rw", "rclone mount remote: /mnt/share/ --dir-cache-time 0 --attr-timeout=2s", 2e9},
		{"fuse.rclone remote: rw", "rclone mount remote: /mnt/other --dir-cache-time 0", 301 * time.Second},
	} {
		program, _, _ := strings.Cut(test.commandLine, " ")
		mounts := "20 1 254:0 / / rw - ext4 /dev/vda rw\n" +
			"21 20 0:50 / /mnt/share rw shared:1 - " + test.superblock + "\n"
		processes := fstest.MapFS{
			"self/mountinfo": {Data: []byte(mounts)},
			"7/comm":         {Data: []byte(program + "\n")},
			"7/cmdline":      {Data: []byte(strings.ReplaceAll(test.commandLine, " ", "\x00"))},
		}
		assert.Equal(t, test.expected, readCacheLifetime(processes, "0:50"), test)
	}
}
