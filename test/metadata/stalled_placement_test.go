package metadata_test

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const stallDuration = time.Minute

// proposalStall delays the first read of a wall clock below one function. A proposal reads it after its checks.
type proposalStall struct {
	functionName string
	hasStarted   atomic.Bool
}

func (s *proposalStall) configureCluster(options *simcluster.Options) {
	options.Settings.ReadLease.Duration = 10 * time.Second
	options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
		environment.WallClock = func() time.Time {
			if !s.hasStarted.Load() && isCalledFrom(s.functionName) {
				s.hasStarted.Store(true)
				time.Sleep(stallDuration)
			}
			return time.Now()
		}
	}
}

func isCalledFrom(functionName string) bool {
	programCounters := make([]uintptr, 16)
	frameCount := runtime.Callers(0, programCounters)
	frames := runtime.CallersFrames(programCounters[:frameCount])
	for {
		frame, hasMore := frames.Next()
		isMatch := strings.HasSuffix(frame.Function, "."+functionName)
		if isMatch || !hasMore {
			return isMatch
		}
	}
}

// moveToFirstMachine restarts a storage server with the machine label of storage-1.
func (f *fixture) moveToFirstMachine(name string) {
	relabeled := f.GetNode(name)
	relabeled.Kill()
	relabeled.Config.Machine = f.refreshView().NodeByName("storage-1").Machine
	f.startNodes(relabeled)
}

func TestStalledCommitIsRefusedAfterItsDisksChanged(t *testing.T) {
	for name, changeDisk := range map[string]func(*fixture){
		"relabeled": func(f *fixture) { f.moveToFirstMachine("storage-2") },
		"replaced":  func(f *fixture) { f.restartOn(f.GetNode("storage-2"), filesystem.NewMemory()) },
		"drained":   func(f *fixture) { require.NoError(f.t, admin.DrainNode(f.t.Context(), f.router, "storage-2")) },
	} {
		t.Run(name, func(t *testing.T) {
			stall := &proposalStall{functionName: "proposeRequest"}
			runSimulation(t, stall.configureCluster, func(t *testing.T, f *fixture) {
				content := bytes.NewReader(testutil.GenerateBytes(200_000))
				staged, err := f.store.Stage(t.Context(), bucketName, "stalled", content, client.PutOptions{})
				require.NoError(t, err)
				_, err = staged.Commit(f.newContext(10*time.Millisecond), client.CommitOptions{})
				require.ErrorIs(t, err, client.ErrOutcomeUnknown)

				f.AddNode(config.RoleStorage)
				f.WaitUntilReady()
				changeDisk(f)
				f.requireHealthWithin(stallDuration / 2)
				time.Sleep(stallDuration)

				_, err = f.store.Stat(t.Context(), bucketName, "stalled")
				require.ErrorIs(t, err, client.ErrNotFound)
				_, err = staged.Commit(t.Context(), client.CommitOptions{})
				require.ErrorIs(t, err, client.ErrAttemptExpired)
				f.putFullStripes("after-", 10)
			})
		})
	}
}

// The target of a drain's move gets the machine of another fragment, before or after the move's placement check.
func TestStalledMoveObeysCorrectedLabel(t *testing.T) {
	for _, functionName := range []string{"moveFragments", "commitPlan"} {
		t.Run(functionName, func(t *testing.T) {
			stall := &proposalStall{functionName: functionName}
			runSimulation(t, stall.configureCluster, func(t *testing.T, f *fixture) {
				f.putFullStripes("key-", 1)
				f.AddNode(config.RoleStorage)
				f.WaitUntilReady()
				require.NoError(t, admin.DrainNode(t.Context(), f.router, "storage-2"))
				time.Sleep(stallDuration / 4)
				require.True(t, stall.hasStarted.Load())

				f.moveToFirstMachine("storage-7")
				f.AddNode(config.RoleStorage)
				f.requireHealthWithin(5 * stallDuration)

				location, err := admin.Locate(t.Context(), f.router, bucketName, "key-0")
				require.NoError(t, err)
				names := location.Stripes[0].Nodes
				require.False(t, slices.Contains(names, "storage-1") && slices.Contains(names, "storage-7"), names)
			})
		})
	}
}
