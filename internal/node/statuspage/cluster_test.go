package statuspage_test

import (
	"bytes"
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node/statuspage"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	objectCount = 20
	objectBytes = 512 << 10
	// reportDelay covers a client's report and the control leader's next sample.
	reportDelay = 11 * time.Second
)

// fixture serves the page in front of a simulated cluster with 8 storage servers and the bucket "runs".
type fixture struct {
	*simcluster.Cluster
	t      *testing.T
	client *client.Client
	// router holds the node credential.
	router *routing.Router
}

// runInCluster also loads the page that test returns in a browser, and returns it.
func runInCluster(t *testing.T, test func(t *testing.T, f *fixture) (page string)) (page string) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.StorageCount = 8
			options.Settings.ShardCount = 3
			options.Settings.ReadLease.Duration = time.Minute
		})
		nodeConfig := config.Client(cluster.NewClientConfig("page"))
		nodeConfig.AccessKey = protocol.NodeKeyID
		nodeConfig.SecretKey = cluster.GetNode("storage-1").Config.NodeSecrets[0]
		router, err := nodeConfig.NewRouter(nil)
		require.NoError(t, err)
		t.Cleanup(router.Close)
		f := &fixture{Cluster: cluster, t: t, client: cluster.NewClient("client"), router: router}
		require.NoError(t, f.client.CreateBucket(t.Context(), "runs", client.BucketOptions{}))
		_, err = router.Refresh(t.Context())
		require.NoError(t, err)
		for index := range objectCount {
			require.NoError(t, f.putObject(fmt.Sprint("key-", index)))
		}
		time.Sleep(reportDelay)
		page = test(t, f)
	})
	t.Run("browser", func(t *testing.T) { statuspage.CheckPhoneLayout(t, page) })
	return page
}

func (f *fixture) putObject(key string) error {
	_, err := f.client.Put(f.t.Context(), "runs", key, bytes.NewReader(make([]byte, objectBytes)), client.PutOptions{})
	return err
}

// requirePage returns the page at target, which must match each of expectedPatterns and reload itself.
func (f *fixture) requirePage(target string, expectedCode int, expectedPatterns ...string) string {
	f.t.Helper()
	credentials := f.NewClientConfig("page")
	request := httptest.NewRequestWithContext(f.t.Context(), http.MethodGet, target, nil)
	request.SetBasicAuth(credentials.AccessKey, credentials.SecretKey)
	response := httptest.NewRecorder()
	statuspage.NewHandler(f.router).ServeHTTP(response, request)
	page := response.Body.String()
	require.Equal(f.t, expectedCode, response.Code, page)
	require.Contains(f.t, html.UnescapeString(page), `"refresh" content="15; url=?`+request.URL.Query().Encode()+`"`)
	for _, pattern := range expectedPatterns {
		require.Regexp(f.t, pattern, page)
	}
	return page
}

func TestPageWithoutAMetadataMajority(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) string {
		killed := []*simcluster.Node{f.GetNode("metadata-1"), f.GetNode("metadata-2")}
		for _, node := range killed {
			node.Kill()
		}
		time.Sleep(5 * time.Second)
		page := f.requirePage("/", http.StatusServiceUnavailable, "<h2>outage", ">9 of 11<",
			"fail in 3 of 3 shards, which have no leader: 0, 1, 2<", "2 nodes down: metadata-1, metadata-2<")
		for _, node := range killed {
			require.NoError(t, node.Start())
		}
		time.Sleep(time.Minute)
		f.requirePage("/", http.StatusOK, "<h2>healthy")
		return page
	})
}

func TestPageShowsTheLatencyOfClients(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) string {
		f.requirePage("/", http.StatusOK, "<h2>healthy", `[1-9][\d.]* [KM]iB/s written, 0 B/s read`)
		pauseStorageServers := func(duration time.Duration) {
			for _, node := range f.ListNodes(config.RoleStorage) {
				f.Network.Stall(node.Config.Name)
				time.AfterFunc(duration, func() { f.Network.Resume(node.Config.Name) })
			}
		}
		pauseStorageServers(400 * time.Millisecond)
		require.NoError(t, f.putObject("slow"))
		reader, err := f.client.Get(t.Context(), "runs", "slow", client.GetOptions{})
		require.NoError(t, err)
		// The caller's own delay does not count.
		time.Sleep(time.Second)
		pauseStorageServers(300 * time.Millisecond)
		_, err = io.Copy(io.Discard, reader)
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		time.Sleep(reportDelay)
		page := f.requirePage("/", http.StatusOK, "<h2>degraded", "34 KiB/s read",
			`Clients see slow requests: put p99 4\d\d(\.\d)? ms, get p99 3\d\d(\.\d)? ms`)
		time.Sleep(30 * time.Second)
		f.requirePage("/", http.StatusOK, "<h2>healthy", "no report in the last 15 s", "p99 no data")
		return page
	})
}

func TestEverySampleHasAReportOfASteadyClient(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) string {
		for range 30 {
			require.NoError(t, f.putObject("steady"))
			time.Sleep(2 * time.Second)
		}
		status, err := f.GetStatus()
		require.NoError(t, err)
		samples := status.Details.History
		for _, sample := range samples[len(samples)-10:] {
			require.Positive(t, sample.Clients.GetOperationsPerSecond())
		}
		return f.requirePage("/", http.StatusOK, "<h2>healthy")
	})
}

func TestPageWithoutThreeStorageServers(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) string {
		for _, node := range f.ListNodes(config.RoleStorage)[:3] {
			node.Kill()
		}
		require.ErrorIs(t, f.putObject("refused"), client.ErrUnavailable)
		time.Sleep(reportDelay)
		return f.requirePage("/", http.StatusOK, "<h2>outage", `"bad">Writes fail`, `"bad">Data is unreadable`,
			"Clients see errors", `>5 of 8</b><small><span class="down">3 down</span> </small>`)
	})
}

func TestPageFollowsADrain(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) string {
		waitForDrain := func(isReached func(admin.DrainProgress) bool) {
			f.WaitUntil(10*time.Minute, func() error {
				status, err := f.GetStatus()
				if (err == nil) && ((len(status.Drains) != 1) || !isReached(status.Drains[0])) {
					return fmt.Errorf("the drains are %+v", status.Drains)
				}
				return err
			})
		}
		// Without slow links, the copy would take no simulated time.
		for _, source := range f.ListNodes(config.RoleStorage) {
			for _, target := range f.ListNodes(config.RoleStorage) {
				f.Network.SetBandwidth(source.Config.Name, target.Config.Name, 64<<10)
			}
		}
		require.NoError(t, admin.DrainNode(t.Context(), f.router, "storage-1"))
		time.Sleep(500 * time.Millisecond)
		fragmentBytes := uint64(protocol.ComputeFragmentSize(protocol.ComputeEncryptedSize(objectBytes), 4))
		waitForDrain(func(drain admin.DrainProgress) bool {
			return (drain.RemainingBytes > 0) && (drain.RemainingBytes == drain.RemainingFragmentCount*fragmentBytes)
		})
		page := f.requirePage("/", http.StatusOK, "<h2>healthy", `copying, about [\d.]+ [KM]iB in \d+ fragments left`)
		waitForDrain(func(drain admin.DrainProgress) bool { return drain.RemainingFragmentCount == 0 })
		f.requirePage("/", http.StatusOK, "all copied; waiting for readers")
		waitForDrain(func(drain admin.DrainProgress) bool { return drain.IsFinished })
		f.requirePage("/", http.StatusOK, "<td>storage-1</td><td[^>]*>finished")
		return page
	})
}

func TestPageFindsBucketsAndObjects(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) string {
		require.NoError(t, f.client.CreateBucket(t.Context(), "empty", client.BucketOptions{}))
		time.Sleep(time.Second)
		f.requirePage("/", http.StatusOK, "<td>empty</td><td>0</td><td>0 B<", "<td>runs</td><td>20</td><td>10 MiB<")
		require.NotContains(t, f.requirePage("/?find=ru", http.StatusOK, "<td>runs<"), "<td>empty<")
		f.requirePage("/?find=runs/absent", http.StatusOK, "Cannot locate the object")
		require.NotContains(t, f.requirePage("/?find=%22%3E%3Cimg%3E/%ff", http.StatusOK, "does not exist"), "<img")
		return f.requirePage("/?find=runs/key-1", http.StatusOK,
			`in shard \d, led by metadata-\d`, `(<span class="ok">storage-\d</span> ){6}`)
	})
}

func TestPageListsTheLargestBuckets(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) string {
		for index := range protocol.MaxListEntries {
			require.NoError(t, f.client.CreateBucket(t.Context(), fmt.Sprint("empty-", index), client.BucketOptions{}))
		}
		require.NoError(t, f.client.CreateBucket(t.Context(), "small", client.BucketOptions{}))
		_, err := f.client.Put(t.Context(), "small", "key", bytes.NewReader([]byte("content")), client.PutOptions{})
		require.NoError(t, err)
		time.Sleep(reportDelay)
		return f.requirePage("/", http.StatusOK, "952 more buckets",
			`</th></tr>\s*<tr><td>runs<.*\s*<tr><td>small</td><td>1</td><td>7 B<.*\s*<tr><td>empty-0<`)
	})
}

func TestSearchIsAuditedUnderTheKeyOfTheUser(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) string {
		require.NoError(t, f.client.UpdateBucket(t.Context(), "runs", client.BucketUpdate{AuditsReads: new(true)}))
		time.Sleep(reportDelay)
		page := f.requirePage("/?find=runs/key-0", http.StatusOK)
		var records []byte
		for _, node := range f.ListNodes(config.RoleMetadata) {
			fileSystem := node.GetFileSystem()
			directory := fileSystem.PathJoin(node.Config.DataDirectory, "audit")
			names, err := fileSystem.List(directory)
			require.NoError(t, err)
			for _, name := range names {
				lines, err := filesystem.ReadFile(fileSystem, fileSystem.PathJoin(directory, name))
				require.NoError(t, err)
				records = append(records, lines...)
			}
		}
		accessKey := f.NewClientConfig("page").AccessKey
		require.Regexp(t, `"read","access_key":"`+accessKey+`".*"client_address":"192.0.2.1".*"key-0"`, string(records))
		return page
	})
}
