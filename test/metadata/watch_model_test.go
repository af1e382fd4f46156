package metadata_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// watchModel knows only the results of the writes, and checks each watcher's reports against them.
type watchModel struct {
	*fixture
	random    *rand.Rand
	packStore *objectio.Client
	// currentVersions is keyed by object key.
	currentVersions map[string]uint64
	commits         map[reportedVersion]bool
	watchers        []*modelWatcher
}

type modelWatcher struct {
	options    client.WatchOptions
	matchesKey func(key string) bool
	// watcher is nil while the watch is closed.
	watcher *client.Watcher
	// lastVersions is keyed by object key.
	lastVersions map[string]uint64
}

func (m *watchModel) recordCommits(commits []reportedVersion) {
	for _, commit := range commits {
		m.currentVersions[commit.key] = commit.version
		m.commits[commit] = true
	}
}

func (m *watchModel) changeObjects() {
	prefix := fmt.Sprint("ab"[m.random.IntN(2):][:1], "/", m.random.IntN(4))
	switch m.random.IntN(8) {
	case 0, 1, 2:
		m.recordCommits(m.putEmptyRun(prefix))
	case 3:
		m.recordCommits(m.putVersions(prefix+"/%d", 3))
	case 4, 5:
		// One of these needs several pages and evicts the change logs. A few begin a generation of the history.
		m.recordCommits(m.putEmptyPacks(m.packStore, prefix[:2]+"%03d"+strings.Repeat("k", 1000), 400))
	default:
		keys := slices.Sorted(maps.Keys(m.currentVersions))
		keys = slices.DeleteFunc(keys, func(key string) bool { return !strings.HasPrefix(key, prefix+"/") })
		for _, key := range keys {
			m.deleteVersions([]reportedVersion{{key: key}})
			delete(m.currentVersions, key)
		}
	}
}

func (m *watchModel) injectFault() {
	node := m.listMetadataNodes()[m.random.IntN(3)]
	switch m.random.IntN(4) {
	case 0:
		m.restartMetadataServers(m.shutDownNode)
	case 1:
		m.restartMetadataServers((*simcluster.Node).PowerOff)
	case 2:
		node.PowerOff()
		m.changeObjects()
		m.readOnce(m.watchers[m.random.IntN(len(m.watchers))], time.Second)
		m.startNodes(node)
	default:
		storeID := m.getStoreID(node)
		node.ReplaceDisk(filesystem.NewMemory())
		m.startNodes(node)
		m.waitForNewStore(node, storeID)
	}
	m.WaitUntilReady()
}

// readOnce checks one result of w, and then may close it, also in the middle of a scan.
func (m *watchModel) readOnce(w *modelWatcher, timeout time.Duration) (hasReports bool) {
	if w.watcher == nil {
		w.watcher = m.startWatcher(m.store, w.options)
	}
	reports := m.readVersions(w.watcher, timeout)
	for _, report := range reports {
		require.True(m.t, m.commits[report] && w.matchesKey(report.key), "%.20s is unexpected", report.key)
		require.Greater(m.t, report.version, w.lastVersions[report.key], "%.20s is repeated", report.key)
		w.lastVersions[report.key] = report.version
	}
	if m.random.IntN(2) == 0 {
		w.options.Cursor = w.watcher.GetCursor()
		w.watcher.Close()
		w.watcher = nil
	}
	return len(reports) > 0
}

func (m *watchModel) requireCaughtUp(w *modelWatcher) {
	for hasReports := true; hasReports; {
		hasReports = m.readOnce(w, 20*time.Second)
	}
	for key, version := range m.currentVersions {
		if w.matchesKey(key) {
			require.Equal(m.t, version, w.lastVersions[key], "%.20s is lost", key)
		}
	}
}

func TestWatchersAgreeWithModelAcrossFaultsAndTheUpgrade(t *testing.T) {
	const stepCount = 40
	seedCount := 4
	if testing.Short() {
		seedCount = 1
	}
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 2
		useRevision4(options)
	}
	for index := range seedCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				seed := rand.Uint64()
				t.Logf("seed %d", seed)
				m := &watchModel{
					fixture: f, random: rand.New(rand.NewPCG(seed, 0)), packStore: f.NewObjectClient("publisher"),
					currentVersions: map[string]uint64{}, commits: map[reportedVersion]bool{},
				}
				for _, prefix := range []string{"", "a/"} {
					for _, runsOnly := range []bool{false, true} {
						m.watchers = append(m.watchers, &modelWatcher{
							options:      client.WatchOptions{Prefix: prefix, RunsOnly: runsOnly},
							lastVersions: map[string]uint64{},
							matchesKey: func(key string) bool {
								return strings.HasPrefix(key, prefix) && (!runsOnly || strings.HasSuffix(key, ".json"))
							},
						})
					}
				}
				for step := range stepCount {
					m.changeObjects()
					w := m.watchers[m.random.IntN(len(m.watchers))]
					switch choice := m.random.IntN(8); {
					case step == stepCount/4:
						f.upgradeMetadataServers()
					case choice == 0:
						m.injectFault()
					case choice == 1:
						m.requireCaughtUp(w)
					default:
						m.readOnce(w, time.Second)
					}
				}
				for _, w := range m.watchers {
					m.requireCaughtUp(w)
				}
			})
		})
	}
}
