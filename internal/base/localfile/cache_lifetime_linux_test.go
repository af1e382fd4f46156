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
		{"fuse /data/local rw", "bindfs /data/local /mnt/share", time.Second},
		{"fuse /data/local rw", "bindfs -o attr_timeout=90 /data/local /mnt/share", 90 * time.Second},
		{"fuse /data/remote rw", "bindfs /data/remote /mnt/share", 23 * time.Second},
		{"fuse /data/local rw", "bindfs /mnt/share /mnt/other", defaultCacheLifetime},
		{"fuse /data/local rw", "", defaultCacheLifetime},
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
		getSourceLifetime := func(directory string) time.Duration {
			return map[string]time.Duration{"/data/remote": 22 * time.Second}[directory]
		}
		assert.Equal(t, test.expected, readCacheLifetime(processes, "0:50", getSourceLifetime), test)
	}
}
