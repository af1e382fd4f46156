package mirror_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/mirror"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const bucket = "runs"

// site is a simulated cluster with a gateway, and a client on the host "user".
type site struct {
	*simcluster.Cluster
	*client.Client
	t *testing.T
	// usesS3 makes a mirror reach the site through its gateway.
	usesS3    bool
	s3Timeout time.Duration
	// accessKey and secretKey, if set, are those of a mirror that writes to the site.
	accessKey, secretKey string
	// beforeWrite and wrapConnection, if set, apply to the next mirror that writes to the site.
	beforeWrite    func(key string)
	wrapConnection func(net.Conn) net.Conn
}

func startSite(t *testing.T, configure func(*simcluster.Options)) *site {
	cluster := simcluster.Start(t, func(options *simcluster.Options) {
		options.Settings.ShardCount = 3
		options.GatewayCount = 1
		configure(options)
	})
	return &site{Cluster: cluster, Client: cluster.NewClient("user"), t: t}
}

// runWithSites gives only the source a bucket.
func runWithSites(t *testing.T, test func(t *testing.T, source, target *site)) {
	runWithConfiguredSites(t, func(*simcluster.Options) {}, test)
}

func runWithConfiguredSites(
	t *testing.T, configure func(*simcluster.Options), test func(t *testing.T, source, target *site),
) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, target := startSite(t, configure), startSite(t, configure)
		require.NoError(t, source.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		test(t, source, target)
	})
}

func runWithEachTarget(t *testing.T, test func(t *testing.T, source, target *site)) {
	t.Parallel()
	for name, usesS3 := range map[string]bool{"cluster": false, "s3": true} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, source, target *site) {
				target.usesS3 = usesS3
				test(t, source, target)
			})
		})
	}
}

// newMirror returns a process on the named host of both networks.
func newMirror(host string, source, target *site, options mirror.Options) (_ *mirror.Mirror, closeAll func()) {
	t := source.t
	targetConfig := target.NewClientConfig(host)
	if target.accessKey != "" {
		targetConfig.AccessKey, targetConfig.SecretKey = target.accessKey, target.secretKey
	}
	dial, wrap := targetConfig.Dial, target.wrapConnection
	if wrap != nil {
		targetConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return wrap(connection), nil
		}
	}
	var store mirror.Target
	var err error
	if target.usesS3 {
		store, err = mirror.NewS3Target(mirror.S3Config{
			Endpoint:  "http://" + target.ListNodes(config.RoleGateway)[0].Config.Address,
			AccessKey: targetConfig.AccessKey, SecretKey: targetConfig.SecretKey, Dial: targetConfig.Dial,
			Timeout: target.s3Timeout,
		})
	} else {
		store, err = mirror.NewClusterTarget(targetConfig)
	}
	require.NoError(t, err)
	if target.beforeWrite != nil {
		store = mirror.WithHook(store, target.beforeWrite)
	}
	target.beforeWrite, target.wrapConnection = nil, nil
	options.Bucket = bucket
	m, err := mirror.New(source.NewClientConfig(host), store, options)
	require.NoError(t, err)
	return m, func() {
		_ = m.Close()
		_ = store.Close()
	}
}

func catchUp(source, target *site, options mirror.Options) (mirror.Status, error) {
	m, closeAll := newMirror("mirror", source, target, options)
	defer closeAll()
	err := m.CatchUp(source.t.Context())
	return m.GetStatus(), err
}

func requireCatchUp(source, target *site, options mirror.Options) mirror.Status {
	source.t.Helper()
	status, err := catchUp(source, target, options)
	require.NoError(source.t, err)
	return status
}

func requireConflicts(source, target *site, options mirror.Options, expectedKeys ...string) {
	t := source.t
	t.Helper()
	_, err := catchUp(source, target, options)
	require.ErrorIs(t, err, client.ErrPreconditionFailed)
	var failure *client.RunError
	require.ErrorAs(t, err, &failure)
	var keys []string
	for _, problem := range failure.Problems {
		keys = append(keys, problem.Path)
	}
	require.Equal(t, expectedKeys, keys, "%v", err)
}

// startFollower runs a mirror until stop is called, or the test ends.
func startFollower(host string, source, target *site, options mirror.Options) (_ *mirror.Mirror, stop func()) {
	m, closeAll := newMirror(host, source, target, options)
	return m, followUntilStop(source.t, m, closeAll)
}

func followUntilStop(t *testing.T, m *mirror.Mirror, closeAll func()) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- m.Follow(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		err := <-result
		closeAll()
		require.ErrorIs(t, err, context.Canceled)
	})
	t.Cleanup(stop)
	return stop
}

func generateContent(size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(content)
	return string(content)
}

func (s *site) putText(key, content string) client.ObjectInfo {
	s.t.Helper()
	info, err := s.Put(s.t.Context(), bucket, key, bytes.NewReader([]byte(content)), client.PutOptions{})
	require.NoError(s.t, err)
	return info
}

func (s *site) readText(key string) (string, error) {
	reader, err := s.Get(s.t.Context(), bucket, key, client.GetOptions{})
	if err != nil {
		return "", err
	}
	defer reader.Close()
	content, err := io.ReadAll(reader)
	return string(content), err
}

func (s *site) requireText(key, expected string) {
	s.t.Helper()
	content, err := s.readText(key)
	require.NoError(s.t, err)
	require.True(s.t, content == expected, "%q holds %.40q, expected %.40q", key, content, expected)
}

func (s *site) waitForText(key, expected string) {
	s.t.Helper()
	s.WaitUntil(5*time.Minute, func() error {
		content, err := s.readText(key)
		if (err == nil) && (content != expected) {
			return client.ErrVersionChanged
		}
		return err
	})
}

func (s *site) deleteKey(key string) {
	s.t.Helper()
	_, err := s.Delete(s.t.Context(), bucket, key, client.DeleteOptions{})
	require.NoError(s.t, err)
}

func (s *site) listKeys() (keys []string) {
	s.t.Helper()
	for entry, err := range s.List(s.t.Context(), bucket, client.ListOptions{}) {
		require.NoError(s.t, err)
		keys = append(keys, entry.Key)
	}
	return keys
}

func writeDirectory(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for path, content := range files {
		path = filepath.Join(directory, path)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o640))
	}
	return directory
}

func (s *site) publishFiles(prefix string, files map[string]string) (directory string) {
	s.t.Helper()
	directory = writeDirectory(s.t, files)
	_, err := s.Publish(s.t.Context(), directory, bucket, prefix, client.PublishOptions{})
	require.NoError(s.t, err)
	return directory
}

func (s *site) removeRun(prefix string) {
	s.t.Helper()
	_, err := s.DeletePrefix(s.t.Context(), bucket, prefix, client.DeletePrefixOptions{})
	require.NoError(s.t, err)
}

// requireRun compares a run with a directory.
func (s *site) requireRun(prefix, directory string) {
	s.t.Helper()
	_, err := s.Verify(s.t.Context(), bucket, prefix, client.VerifyOptions{Directory: directory})
	require.NoError(s.t, err)
}
