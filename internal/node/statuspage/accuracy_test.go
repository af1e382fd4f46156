package statuspage_test

import (
	"bytes"
	"fmt"
	"html"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node/statuspage"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// checkPageAfter requires that the page after change matches each of expectedPatterns, as served and in a browser.
func checkPageAfter(t *testing.T, change func(t *testing.T, f *fixture), expectedPatterns ...string) {
	page := runInCluster(t, func(t *testing.T, f *fixture) string {
		change(t, f)
		return f.requirePage("/", http.StatusOK, expectedPatterns...)
	})
	t.Run("document", func(t *testing.T) {
		document := statuspage.RenderInChromium(t, page)
		for _, pattern := range expectedPatterns {
			require.Regexp(t, pattern, document)
		}
	})
}

func TestPageShowsPrefixesAndCreateGrants(t *testing.T) {
	checkPageAfter(t, func(t *testing.T, f *fixture) {
		_, err := admin.CreateKey(t.Context(), f.NewRouter("operator"), "limited", false, []admin.Grant{
			{Bucket: "runs", Prefix: "r1", CanRead: true},
			{Bucket: "*", Prefix: "public", CanRead: true},
			{Bucket: "zeta", CanCreate: true},
		})
		require.NoError(t, err)
		time.Sleep(time.Second)
	}, `runs/r1/?: read[;<]`, `\*/public/?: read[;<]`, `zeta:( read)? create[;<]`)
}

// A gateway calls Stage and Commit for each S3 put.
func TestPageCountsAStagedPutOnce(t *testing.T) {
	checkPageAfter(t, func(t *testing.T, f *fixture) {
		ticker := time.NewTicker(100 * time.Millisecond)
		defer ticker.Stop()
		for index := range 300 {
			<-ticker.C
			source := bytes.NewReader(make([]byte, 10))
			staged, err := f.client.Stage(t.Context(), "runs", fmt.Sprint("put-", index), source, client.PutOptions{})
			require.NoError(t, err)
			_, err = staged.Commit(t.Context(), client.CommitOptions{})
			require.NoError(t, err)
		}
		metrics := f.GetLeader(protocol.ControlGroupID).GetRunning().Metrics()
		assert.InDelta(t, 10, testutil.ReadMetric(t, metrics, "cpstore_cluster_client_operations_per_second"), 1)
	}, `<small>(9\.\d+|10|10\.\d+) operations/s`)
}

func TestPageOmitsClientsFromBeforeAControlOutage(t *testing.T) {
	for _, delay := range []time.Duration{0, 7 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			checkPageAfter(t, func(t *testing.T, f *fixture) {
				leader := f.GetLeader(protocol.ControlGroupID)
				isLeader := func(node *simcluster.Node) bool { return node == leader }
				followers := slices.DeleteFunc(f.ListNodes(config.RoleMetadata), isLeader)
				followers[0].Kill()
				// The first follower misses this entry, so it cannot win the election.
				_, err := admin.CreateKey(t.Context(), f.NewRouter("operator"), "later", true, nil)
				require.NoError(t, err)
				followers[1].Kill()
				time.Sleep(time.Minute)
				require.NoError(t, followers[0].Start())
				status, err := admin.GetStatus(t.Context(), f.router)
				require.NoError(t, err)
				require.Equal(t, leader.Config.Name, status.ControlLeader)
				time.Sleep(delay)
			}, "no report in the last 15 s")
		})
	}
}

func TestPageShowsAKilledDrainingServerAsDown(t *testing.T) {
	checkPageAfter(t, func(t *testing.T, f *fixture) {
		require.NoError(t, admin.DrainNode(t.Context(), f.router, "storage-1"))
		f.GetNode("storage-1").Kill()
		time.Sleep(10 * time.Second)
	}, `title="storage-1: down`, `<td>storage-1</td><td class="down">down<`, `id="drains"`)
}

func TestPageNamesServersThatWereJustKilled(t *testing.T) {
	checkPageAfter(t, func(_ *testing.T, f *fixture) {
		for _, node := range f.ListNodes(config.RoleStorage)[:3] {
			node.Kill()
		}
	}, "3 nodes down: storage-1, storage-2, storage-3<", ">8 of 11<",
		"1 more machines or racks with a disk in service<")
}

func TestPageShowsTheLossOfEveryGatewayAsOutage(t *testing.T) {
	checkPageAfter(t, func(_ *testing.T, f *fixture) {
		gateways := []*simcluster.Node{f.AddNode(config.RoleGateway), f.AddNode(config.RoleGateway)}
		time.Sleep(10 * time.Second)
		gateways[0].Kill()
		time.Sleep(10 * time.Second)
		f.requirePage("/", http.StatusOK, "<h2>degraded")
		gateways[1].Kill()
		time.Sleep(10 * time.Second)
	}, "<h2>outage", `"bad">S3 requests fail: every gateway is down`)
}

func TestPageShowsNoSizeOfADownServer(t *testing.T) {
	checkPageAfter(t, func(_ *testing.T, f *fixture) {
		f.GetNode("storage-1").Kill()
		time.Sleep(10 * time.Second)
	}, `<td>storage-1</td>.*size unknown`, `title="storage-1: down"`, `<td>storage-2</td>.*<meter`)
}

// The command prints the lines of ListSummary.
func TestPageHasEveryLineOfTheCommand(t *testing.T) {
	var lines []string
	page := runInCluster(t, func(t *testing.T, f *fixture) string {
		_, err := f.client.Put(t.Context(), "runs", "key", bytes.NewReader(make([]byte, 1<<20)), client.PutOptions{})
		require.NoError(t, err)
		update := client.BucketUpdate{Coding: &client.Coding{DataFragments: 6, ParityFragments: 2}}
		require.NoError(t, f.client.UpdateBucket(t.Context(), "runs", update))
		// The re-coding needs every server.
		f.GetNode("storage-1").Kill()
		time.Sleep(time.Minute)
		status, err := admin.GetStatus(t.Context(), f.router)
		require.NoError(t, err)
		for _, section := range status.ListSummary(func(text string) string { return text }) {
			if section.Label != "clients" {
				lines = append(lines, section.Lines...)
			}
		}
		return f.requirePage("/", http.StatusOK, "<dt>witnesses</dt>", "to be re-coded")
	})
	document := html.UnescapeString(statuspage.RenderInChromium(t, page))
	for _, line := range lines {
		require.Contains(t, document, ">"+line+"<")
	}
}

func TestFindIgnoresPastedSpaces(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) string {
		const paddedKey = "padded "
		for key, size := range map[string]int{"key": 1, "padded": 1, paddedKey: 1 << 20} {
			_, err := f.client.Put(t.Context(), "runs", key, bytes.NewReader(make([]byte, size)), client.PutOptions{})
			require.NoError(t, err)
		}
		f.requirePage("/?find=+runs+", http.StatusOK, "<td>runs</td>")
		f.requirePage("/?find=+runs/key+", http.StatusOK, "Its data is in its metadata entry")
		return f.requirePage("/?find=runs/padded+", http.StatusOK, `id="location"`)
	})
}
