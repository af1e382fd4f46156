package mount

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestMount(t *testing.T) {
	cluster := startCluster(t, nil)
	tests := map[string]func(*fixture){
		"entries":       testRunKeepsItsEntries,
		"nested-run":    testJobStaysInItsNestedRun,
		"make":          testMakeFollowsADirectory,
		"versions":      testOpenFileKeepsItsVersion,
		"shared-cache":  testJobsFetchAFileOnce,
		"read-ahead":    testFetchedFileNeedsNoRead,
		"termination":   testTermination,
		"successor":     testTerminationLeavesTheSuccessor,
		"bad-arguments": testBadArguments,
		"other-users":   testOtherUsers,
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, cluster, name))
		})
	}
}

func testRunKeepsItsEntries(f *fixture) {
	source := f.TempDir()
	for index := range 300 {
		writeFile(f, filepath.Join(source, "many", fmt.Sprint("tile-", index)), testutil.GenerateBytes(index*31))
	}
	writeFile(f, filepath.Join(source, "5\xb5l/large"), testutil.GenerateBytes(17<<20+1))
	writeFile(f, filepath.Join(source, "manifest.json"), []byte("the run's own"))
	writeFile(f, filepath.Join(source, "script"), []byte("#!/bin/sh\necho executed\n"))
	require.NoError(f, os.Chmod(filepath.Join(source, "script"), 0o750))
	require.NoError(f, os.Mkdir(filepath.Join(source, "empty"), 0o710))
	require.NoError(f, os.Symlink("many/tile-1", filepath.Join(source, "link")))
	require.NoError(f, os.Symlink("/absent", filepath.Join(source, "dangling")))
	require.NoError(f, os.Chtimes(filepath.Join(source, "empty"), time.Time{}, time.Unix(-86400, 123456789)))
	bucketMount := f.startMount("", f.TempDir())
	runMount := f.startMount("/lab/42", f.TempDir())
	require.NoDirExists(f, bucketMount.joinPath("lab"))
	require.NoFileExists(f, runMount.joinPath("script"))

	f.publishRun(source, "lab/42")
	requireSameTree(f, source, bucketMount.joinPath("lab/42"))
	requireSameTree(f, source, runMount.directory)
	output, err := exec.Command(runMount.joinPath("script")).Output()
	require.NoError(f, err)
	require.Equal(f, "executed\n", string(output))
	require.ErrorIs(f, os.WriteFile(runMount.joinPath("script"), nil, 0o644), syscall.EROFS)
	require.ErrorIs(f, os.Remove(runMount.joinPath("script")), syscall.EROFS)
	var status unix.Statfs_t
	require.NoError(f, unix.Statfs(runMount.directory, &status))
	require.NotZero(f, status.Flags&unix.ST_RDONLY)

	_, err = f.store.DeletePrefix(f.Context(), f.bucket, "lab/42", client.DeletePrefixOptions{})
	require.NoError(f, err)
	f.waitUntil(func(t *assert.CollectT) {
		assert.NoDirExists(t, bucketMount.joinPath("lab"))
		assert.NoDirExists(t, runMount.joinPath("many"))
	})
}

func testJobStaysInItsNestedRun(f *fixture) {
	publishFiles := func(prefix, content string, paths ...string) {
		source := f.TempDir()
		for _, path := range paths {
			writeFile(f, filepath.Join(source, path), []byte(content))
		}
		require.NoError(f, os.Mkdir(filepath.Join(source, "Analysis"), 0o755))
		f.publishRun(source, prefix)
	}
	publishFiles("42", "outer", "input")
	publishFiles("42/Analysis", "old", "first", "second")
	process := f.startMount("", f.TempDir())
	// A listing can also give the kernel its entries.
	_, err := os.ReadDir(process.joinPath("42"))
	require.NoError(f, err)
	path := process.joinPath("42/Analysis")
	oldDirectory, err := os.OpenRoot(path)
	require.NoError(f, err)
	defer oldDirectory.Close()
	content, err := oldDirectory.ReadFile("first")
	require.NoError(f, err)
	require.Equal(f, "old", string(content))

	_, err = f.store.DeletePrefix(f.Context(), f.bucket, "42/Analysis", client.DeletePrefixOptions{})
	require.NoError(f, err)
	publishFiles("42/Analysis", "new", "first", "second")
	// The open of a directory has no ESTALE after which the kernel would resolve its path again.
	f.waitUntil(func(t *assert.CollectT) {
		newDirectory, err := os.OpenRoot(path)
		require.NoError(t, err)
		defer newDirectory.Close()
		content, err := newDirectory.ReadFile("first")
		require.NoError(t, err)
		require.Equal(t, "new", string(content))
	})
	_, err = oldDirectory.ReadFile("second")
	require.ErrorIs(f, err, syscall.ESTALE)
}

func testOpenFileKeepsItsVersion(f *fixture) {
	const size = 8 << 20
	oldContent := testutil.GenerateBytes(size)
	f.putObject("object", oldContent)
	path := f.startMount("", f.TempDir(), "--cache-dir", f.TempDir()).joinPath("object")
	oldFile, err := os.Open(path)
	require.NoError(f, err)
	defer oldFile.Close()
	mapping, err := unix.Mmap(int(oldFile.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(f, err)
	defer func() { assert.NoError(f, unix.Munmap(mapping)) }()
	require.Equal(f, oldContent[0], mapping[0])

	for range 3 {
		newContent := testutil.GenerateBytes(size)
		f.putObject("object", newContent)
		requireFileContent(f, path, newContent)
	}
	_, err = f.store.Delete(f.Context(), f.bucket, "object", client.DeleteOptions{})
	require.NoError(f, err)
	require.NoFileExists(f, path)
	require.True(f, bytes.Equal(oldContent[size/2:], mapping[size/2:]))
	actual, err := io.ReadAll(oldFile)
	require.NoError(f, err)
	require.True(f, bytes.Equal(oldContent, actual))
}

// remadeMakefile includes a file that depends on a directory, and takes longer to make than the kernel caches a time.
const remadeMakefile = `
ifeq ($(MAKE_RESTARTS),3)
$(error runs.mk is remade without end)
endif
all: ; @echo $(RUNS)
include runs.mk
runs.mk: $(INPUT) ; @echo RUNS = $(notdir $(wildcard $</*)) > $@; sleep 0.3
`

func testMakeFollowsADirectory(f *fixture) {
	source, buildDirectory := f.TempDir(), f.TempDir()
	writeFile(f, filepath.Join(source, "data"), []byte("data"))
	writeFile(f, filepath.Join(buildDirectory, "Makefile"), []byte(remadeMakefile))
	f.publishRun(source, "aligned/41")
	process := f.startMount("", f.TempDir())
	runMake := func() (string, error) {
		command := exec.CommandContext(f.Context(), "make", "-s", "INPUT="+process.joinPath("aligned"))
		command.Dir, command.Env = buildDirectory, []string{"PATH=/usr/bin:/bin"}
		output, err := command.Output()
		return string(output), err
	}
	// A confirmation that times out causes another restart, so make may fail. It must never succeed with old runs.
	requireRuns := func(expected string) {
		var output string
		f.waitUntil(func(t *assert.CollectT) {
			var err error
			output, err = runMake()
			require.NoError(t, err)
		})
		require.Equal(f, expected, output)
	}
	requireRuns("41\n")
	f.publishRun(source, "aligned/42")
	time.Sleep(200 * time.Millisecond)
	requireRuns("41 42\n")
}

func requireFileContent(t require.TestingT, path string, expected []byte) {
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "%s differs", path)
}

// measureReceivedBytes returns the sum over the open TCP connections of process.
func (f *fixture) measureReceivedBytes(process mountProcess) (totalBytes int) {
	output, err := exec.Command("ss", "--tcp", "--info", "--processes", "--oneline", "--numeric").Output()
	require.NoError(f, err)
	pattern := regexp.MustCompile(fmt.Sprintf(`pid=%d,.* bytes_received:(\d+)`, process.Process.Pid))
	for _, match := range pattern.FindAllStringSubmatch(string(output), -1) {
		byteCount, err := strconv.Atoi(match[1])
		require.NoError(f, err)
		totalBytes += byteCount
	}
	return totalBytes
}

func testJobsFetchAFileOnce(f *fixture) {
	reference := testutil.GenerateBytes(32 << 20)
	f.putObject("reference", reference)
	process := f.startMount("", f.TempDir())
	var jobs sync.WaitGroup
	for range 100 {
		jobs.Go(func() {
			file, err := os.Open(process.joinPath("reference"))
			if assert.NoError(f, err) {
				defer file.Close()
				byteCount, err := io.Copy(io.Discard, file)
				assert.NoError(f, err)
				assert.EqualValues(f, len(reference), byteCount)
			}
		})
	}
	jobs.Wait()
	receivedBytes := f.measureReceivedBytes(process)
	f.Logf("the mount received %.2f times the file", float64(receivedBytes)/float64(len(reference)))
	require.GreaterOrEqual(f, receivedBytes, len(reference))
	// A hedge reads k fragments in place of one.
	require.Less(f, receivedBytes, 5*len(reference))
	requireFileContent(f, process.joinPath("reference"), reference)
}

func testFetchedFileNeedsNoRead(f *fixture) {
	source := f.TempDir()
	content := testutil.GenerateBytes(os.Getpagesize() + 1)
	for index := range 5 {
		writeFile(f, filepath.Join(source, fmt.Sprint(index)), content)
	}
	f.publishRun(source, "42")
	process := f.startMount("/42", f.TempDir())
	for index := range 4 {
		requireFileContent(f, process.joinPath(fmt.Sprint(index)), content)
	}
	file, err := os.Open(process.joinPath("4"))
	require.NoError(f, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(f, err)
	defer func() { assert.NoError(f, unix.Munmap(mapping)) }()
	var residency [2]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency)))
	require.Zero(f, errno)
	if isKernelAtLeast(f, 6, 12) {
		require.Equal(f, [2]byte{1, 1}, residency)
	}
	require.Equal(f, content, mapping)
	lastPageTail := unsafe.Slice(&mapping[0], 2*os.Getpagesize())[len(content):]
	require.Equal(f, make([]byte, len(lastPageTail)), lastPageTail)
}

func isKernelAtLeast(f *fixture, minMajorVersion, minMinorVersion int) bool {
	var system unix.Utsname
	require.NoError(f, unix.Uname(&system))
	var majorVersion, minorVersion int
	_, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &majorVersion, &minorVersion)
	require.NoError(f, err)
	return (majorVersion > minMajorVersion) || ((majorVersion == minMajorVersion) && (minorVersion >= minMinorVersion))
}

func testTermination(f *fixture) {
	content := testutil.GenerateBytes(1 << 20)
	f.putObject("object", content)
	directory := f.TempDir()
	process := f.startMount("", directory)
	require.FileExists(f, process.joinPath("object"))
	require.Error(f, process.stopWithSignal(syscall.SIGKILL))

	process = f.startMount("", directory)
	file, err := os.Open(process.joinPath("object"))
	require.NoError(f, err)
	defer file.Close()
	require.NoError(f, process.stopWithSignal(syscall.SIGTERM))
	names, err := os.ReadDir(directory)
	require.NoError(f, err)
	require.Empty(f, names)
	_, err = io.ReadAll(file)
	require.Error(f, err)

	process = f.startMount("", directory)
	require.NoError(f, exec.Command("umount", directory).Run())
	require.NoError(f, process.Wait())
}

func testTerminationLeavesTheSuccessor(f *fixture) {
	f.putObject("file", []byte("content"))
	directory := f.TempDir()
	startDetachedMount := func() mountProcess {
		process := f.startMount("", directory)
		file, err := os.Open(process.joinPath("file"))
		require.NoError(f, err)
		f.Cleanup(func() { _ = file.Close() })
		output, err := exec.Command("fusermount3", "-u", "-z", directory).CombinedOutput()
		require.NoError(f, err, string(output))
		return process
	}
	require.NoError(f, startDetachedMount().stopWithSignal(syscall.SIGTERM))
	predecessor := startDetachedMount()
	successor := f.startMount("", directory)
	require.NoError(f, predecessor.stopWithSignal(syscall.SIGTERM))
	require.FileExists(f, successor.joinPath("file"))
}

func testBadArguments(f *fixture) {
	occupied := f.TempDir()
	writeFile(f, filepath.Join(occupied, "file"), nil)
	mounted := f.startMount("", f.TempDir()).directory
	cases := []struct {
		arguments []string
		exitCode  int
		message   string
	}{
		{[]string{"absent", f.TempDir()}, 3, "bucket not found"},
		{[]string{f.bucket, occupied}, 1, "expected an empty directory"},
		{[]string{f.bucket, filepath.Join(occupied, "file")}, 1, "not a directory"},
		{[]string{f.bucket, filepath.Join(occupied, "absent")}, 1, "no such file"},
		{[]string{f.bucket, mounted}, 1, "already the mount point"},
		{[]string{f.bucket, f.TempDir(), "--cache-size", "1"}, 2, "--cache-size is 1 bytes"},
		{[]string{f.bucket, f.TempDir(), "--cache-dir", filepath.Join(occupied, "file")}, 1, "open the cache"},
	}
	for _, c := range cases {
		output := f.cluster.Run(nil, append([]string{"mount"}, c.arguments...)...)
		assert.Equal(f, c.exitCode, output.ExitCode, output.Stderr)
		assert.Contains(f, output.Stderr, c.message)
	}
}

func testOtherUsers(f *fixture) {
	if os.Geteuid() != 0 {
		f.Skip("changes the user")
	}
	source := f.TempDir()
	writeFile(f, filepath.Join(source, "public"), []byte("public"))
	writeFile(f, filepath.Join(source, "private"), []byte("private"))
	require.NoError(f, os.Chmod(filepath.Join(source, "private"), 0o600))
	f.publishRun(source, "42")
	isReadable := func(process mountProcess, name string) bool {
		// The descriptor spares the user the test's private directories.
		directory, err := os.Open(process.directory)
		require.NoError(f, err)
		defer directory.Close()
		command := exec.Command("cat", "/proc/self/fd/3/"+name)
		command.ExtraFiles = []*os.File{directory}
		const nobodyID = 65534
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
		return testcluster.RunCommand(f, command).Stdout == name
	}
	require.False(f, isReadable(f.startMount("/42", f.TempDir()), "public"))
	shared := f.startMount("/42", f.TempDir(), "--allow-other")
	require.True(f, isReadable(shared, "public"))
	require.False(f, isReadable(shared, "private"))
}

func TestOutage(t *testing.T) {
	f := newFixture(t, startCluster(t, nil), "runs")
	content := testutil.GenerateBytes(3<<20 + 1)
	f.putObject("cached", content)
	f.putObject("uncached", content)
	flags := []string{"--cache-dir", t.TempDir(), "--cache-size", "16MiB"}
	first := f.startMount("", t.TempDir(), flags...)
	requireFileContent(t, first.joinPath("cached"), content)
	require.NoError(t, first.stopWithSignal(syscall.SIGTERM))
	waiting := f.startMount("", t.TempDir(), "--request-timeout", "1h")
	failing := f.startMount("", t.TempDir(), append(flags, "--request-timeout", "3s")...)
	files := map[string]*os.File{}
	for _, name := range []string{"cached", "uncached"} {
		file, err := os.Open(failing.joinPath(name))
		require.NoError(t, err)
		defer file.Close()
		files[name] = file
	}

	f.cluster.Stop()
	job := exec.Command("cat", waiting.joinPath("cached"))
	require.NoError(t, job.Start())
	actual, err := io.ReadAll(files["cached"])
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, actual))
	var calls sync.WaitGroup
	calls.Go(func() {
		_, err := os.Stat(failing.joinPath("cached"))
		assert.ErrorIs(t, err, syscall.EIO)
		assert.NotErrorIs(t, err, fs.ErrNotExist)
	})
	_, err = io.ReadAll(files["uncached"])
	assert.ErrorIs(t, err, syscall.EIO)
	calls.Wait()

	// A job that waits for the cluster can be terminated.
	require.NoError(t, job.Process.Signal(syscall.SIGTERM))
	require.ErrorContains(t, job.Wait(), "terminated")
}
