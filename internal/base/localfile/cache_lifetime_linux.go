package localfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// No system call bypasses the caches of a FUSE daemon, or reports their lifetime. These functions derive it from the
// type of the mount, its options, and the command line of its daemon.

// cacheSetting is one layer of caches, whose lifetime is the highest value of its options.
type cacheSetting struct {
	optionNames     []string
	defaultLifetime time.Duration
	// replacingOption is the option that overrides defaultLifetime.
	replacingOption string
}

var (
	libfuseCache = cacheSetting{
		optionNames: []string{"attr_timeout", "entry_timeout", "negative_timeout"}, defaultLifetime: time.Second,
	}
	kernelCache = cacheSetting{
		optionNames:     []string{"actimeo", "acregmax", "acdirmax"},
		defaultLifetime: time.Minute, replacingOption: "actimeo",
	}
	// daemonCaches holds the layers of each known FUSE file system.
	daemonCaches = map[string][]cacheSetting{
		"sshfs": {libfuseCache, {
			optionNames: []string{
				"dcache_timeout", "dcache_stat_timeout", "dcache_dir_timeout", "dcache_link_timeout",
				"cache_timeout", "cache_stat_timeout", "cache_dir_timeout", "cache_link_timeout",
			},
			// sshfs compares whole seconds.
			defaultLifetime: 21 * time.Second,
		}},
		"rclone": {
			{optionNames: []string{"--attr-timeout"}, defaultLifetime: time.Second, replacingOption: "--attr-timeout"},
			{
				optionNames:     []string{"--dir-cache-time"},
				defaultLifetime: 5 * time.Minute, replacingOption: "--dir-cache-time",
			},
		},
		"s3fs": {libfuseCache, {
			optionNames:     []string{"stat_cache_expire"},
			defaultLifetime: 15 * time.Minute, replacingOption: "stat_cache_expire",
		}},
		"gcsfuse": {{
			optionNames:     []string{"--metadata-cache-ttl-secs", "--kernel-list-cache-ttl-secs"},
			defaultLifetime: time.Minute,
		}},
		"bindfs": {libfuseCache}, "mergerfs": {libfuseCache}, "gocryptfs": {libfuseCache},
		"fuse-overlayfs": {libfuseCache}, "cpstore": {libfuseCache},
	}
)

func findCacheLifetime(device uint64) time.Duration {
	return readCacheLifetime(os.DirFS("/proc"), formatDevice(device), findSourceLifetime)
}

func formatDevice(device uint64) string {
	return fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
}

// findSourceLifetime returns the lifetime of the caches at the directory that a bindfs mount shows.
func findSourceLifetime(directory string) time.Duration {
	var fileSystem unix.Statfs_t
	var status unix.Stat_t
	err := errors.Join(unix.Statfs(directory, &fileSystem), unix.Stat(directory, &status))
	switch {
	case err != nil:
		return defaultCacheLifetime
	case describeFileSystem(uint32(fileSystem.Type)).isCoherent:
		return 0
	}
	// A mount may cover its own source, so this does not recurse.
	getDefaultLifetime := func(string) time.Duration { return defaultCacheLifetime }
	return readCacheLifetime(os.DirFS("/proc"), formatDevice(status.Dev), getDefaultLifetime)
}

// readCacheLifetime takes the files of /proc, and a device number in the format of mountinfo.
func readCacheLifetime(processes fs.FS, device string, findSourceLifetime func(string) time.Duration) time.Duration {
	mounts, _ := fs.ReadFile(processes, "self/mountinfo") // The table is empty after an error.
	for line := range strings.Lines(string(mounts)) {
		mountText, superblockText, _ := strings.Cut(strings.TrimSpace(line), " - ")
		mount, superblock := strings.Split(mountText, " "), strings.Split(superblockText, " ")
		if (len(mount) < 5) || (len(superblock) < 3) || (mount[2] != device) {
			continue
		}
		mountPoint, source := strings.ReplaceAll(mount[4], `\040`, " "), strings.ReplaceAll(superblock[1], `\040`, " ")
		if isBindfsMount(processes, superblock[0], mountPoint, source) {
			return computeCacheLifetime(processes, "fuse.bindfs", mountPoint, nil) + findSourceLifetime(source)
		}
		return computeCacheLifetime(processes, superblock[0], mountPoint, strings.Split(superblock[2], ","))
	}
	return defaultCacheLifetime
}

// isBindfsMount also needs the daemon, since bindfs names its source directory in place of a subtype.
func isBindfsMount(processes fs.FS, fileSystemType, mountPoint, source string) bool {
	if (fileSystemType != "fuse") || !path.IsAbs(source) {
		return false
	}
	commandLines := listDaemonArguments(processes, "bindfs", path.Base(mountPoint))
	return slices.ContainsFunc(commandLines, func(arguments []string) bool {
		return hasPathArgument(arguments, path.Base(source))
	})
}

// hasPathArgument reports whether name is the last element of one of arguments.
func hasPathArgument(arguments []string, name string) bool {
	return slices.ContainsFunc(arguments, func(argument string) bool { return path.Base(argument) == name })
}

func computeCacheLifetime(processes fs.FS, fileSystemType, mountPoint string, options []string) time.Duration {
	program, isFUSE := strings.CutPrefix(fileSystemType, "fuse.")
	isNFS := (fileSystemType == "nfs") || (fileSystemType == "nfs4")
	switch {
	case (fileSystemType == "fuseblk") || (isNFS && !slices.Contains(options, "nocto")):
		return 0
	case isNFS || (fileSystemType == "cifs") || (fileSystemType == "smb3"):
		return kernelCache.computeLifetime(options)
	case !isFUSE:
		return defaultCacheLifetime
	}
	layers, isKnown := daemonCaches[program]
	if !isKnown {
		layers = []cacheSetting{{optionNames: libfuseCache.optionNames, defaultLifetime: defaultCacheLifetime}}
	}
	commandLines := listDaemonArguments(processes, program, path.Base(mountPoint))
	if len(commandLines) == 0 {
		commandLines = [][]string{nil}
	}
	var highest time.Duration
	for _, arguments := range commandLines {
		var lifetime time.Duration
		for _, layer := range layers {
			lifetime += layer.computeLifetime(arguments)
		}
		highest = max(highest, lifetime)
	}
	return highest
}

// listDaemonArguments returns the arguments, split at commas, of each process of program that may serve a mount point
// with that last element.
func listDaemonArguments(processes fs.FS, program, mountPointName string) (commandLines [][]string) {
	processIDs, _ := fs.Glob(processes, "[0-9]*") // The pattern is valid.
	for _, processID := range processIDs {
		// A process that has exited has neither file.
		name, _ := fs.ReadFile(processes, processID+"/comm")
		if strings.TrimSpace(string(name)) != program {
			continue
		}
		commandLine, _ := fs.ReadFile(processes, processID+"/cmdline")
		arguments := strings.FieldsFunc(string(commandLine), func(c rune) bool { return (c == 0) || (c == ',') })
		if hasPathArgument(arguments, mountPointName) {
			commandLines = append(commandLines, arguments)
		}
	}
	return commandLines
}

// computeLifetime accepts NAME=VALUE, -oNAME=VALUE and NAME VALUE, with seconds or a duration as the value.
func (s cacheSetting) computeLifetime(arguments []string) time.Duration {
	var highest time.Duration
	defaultLifetime := s.defaultLifetime
	for index, argument := range arguments {
		name, value, hasValue := strings.Cut(strings.TrimPrefix(argument, "-o"), "=")
		if !hasValue && (index+1 < len(arguments)) {
			value = arguments[index+1]
		}
		_, err := strconv.ParseFloat(value, 64)
		if err == nil {
			value += "s"
		}
		lifetime, err := time.ParseDuration(value)
		if (err != nil) || !slices.Contains(s.optionNames, name) {
			continue
		}
		highest = max(highest, lifetime)
		if name == s.replacingOption {
			defaultLifetime = 0
		}
	}
	return max(highest, defaultLifetime)
}
