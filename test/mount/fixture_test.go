// Package mount tests `cpstore mount` through the kernel, on clusters of real processes.
package mount

import (
	"bufio"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// waitTimeout bounds every wait; it is not a speed requirement.
const waitTimeout = 3 * time.Minute

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// fixture is one bucket of a cluster.
type fixture struct {
	*testing.T
	cluster *testcluster.Cluster
	store   *client.Client
	bucket  string
}

func startCluster(t *testing.T, configure func(*devcluster.Options)) *testcluster.Cluster {
	if testing.Short() {
		t.Skip("starts real processes")
	}
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("FUSE is not available: %v", err)
	}
	require.NoError(t, device.Close())
	t.Parallel()
	return testcluster.Start(t, configure)
}

func newFixture(t *testing.T, cluster *testcluster.Cluster, bucket string) *fixture {
	f := &fixture{T: t, cluster: cluster, store: cluster.NewClient(), bucket: bucket}
	require.NoError(t, f.store.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
	return f
}

// mountProcess is a running `cpstore mount`.
type mountProcess struct {
	*exec.Cmd
	directory string
}

// startMount mounts the bucket, or its prefix "/PREFIX", until the test ends.
func (f *fixture) startMount(prefix, directory string, flags ...string) mountProcess {
	command := f.cluster.NewCommand(append([]string{"mount", f.bucket + prefix, directory}, flags...)...)
	// The end of the test's context would kill it before the cleanup.
	command.Cancel = nil
	command.Stderr = f.Output()
	output, err := command.StdoutPipe()
	require.NoError(f, err)
	require.NoError(f, command.Start())
	process := mountProcess{command, directory}
	f.Cleanup(func() {
		if command.ProcessState == nil {
			assert.NoError(f, process.stopWithSignal(syscall.SIGTERM))
		}
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(f, err)
	require.True(f, strings.HasPrefix(line, "ready"), line)
	return process
}

func (p mountProcess) stopWithSignal(signal syscall.Signal) error {
	err := p.Process.Signal(signal)
	if err != nil {
		return err
	}
	return p.Wait()
}

func (p mountProcess) joinPath(path string) string { return filepath.Join(p.directory, path) }

func (f *fixture) putObject(key string, content []byte) {
	_, err := f.store.Put(f.Context(), f.bucket, key, strings.NewReader(string(content)), client.PutOptions{})
	require.NoError(f, err)
}

func (f *fixture) publishRun(directory, prefix string) {
	_, err := f.store.Publish(f.Context(), directory, f.bucket, prefix, client.PublishOptions{})
	require.NoError(f, err)
}

func (f *fixture) waitUntil(check func(*assert.CollectT)) {
	f.Helper()
	require.EventuallyWithT(f, check, waitTimeout, 20*time.Millisecond)
}

func writeFile(t require.TestingT, path string, content []byte) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, content, 0o644))
}

// describeTree maps each path below directory to its mode, and to its time and checksum or its link target.
func describeTree(directory string) (map[string]string, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	descriptions := map[string]string{}
	return descriptions, describeDirectory(root, "", descriptions)
}

// describeDirectory accepts names that are not UTF-8, unlike fs.WalkDir.
func describeDirectory(root *os.Root, prefix string, descriptions map[string]string) error {
	directory, err := root.Open(prefix + ".")
	if err != nil {
		return err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := prefix + name
		info, err := root.Lstat(path)
		if err != nil {
			return err
		}
		detail := info.ModTime().UTC().String()
		switch info.Mode().Type() {
		case fs.ModeDir:
			err = describeDirectory(root, path+"/", descriptions)
		case fs.ModeSymlink:
			detail, err = root.Readlink(path)
		default:
			var content []byte
			content, err = root.ReadFile(path)
			detail += fmt.Sprintf(" %d %x", info.Size(), xxh3.Hash(content))
		}
		if err != nil {
			return err
		}
		descriptions[path] = info.Mode().String() + " " + detail
	}
	return nil
}

func requireSameTree(t require.TestingT, expectedDirectory, actualDirectory string) {
	expected, err := describeTree(expectedDirectory)
	require.NoError(t, err)
	actual, err := describeTree(actualDirectory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
