package multiraft

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

var (
	commitRate = flag.Int("commit-rate", 80_000, "commits per second in BenchmarkOpenLoop")
	readRate   = flag.Int("read-rate", 300_000, "reads per second in BenchmarkOpenLoop")
	groupCount = flag.Uint("groups", 256, "Raft groups in the benchmarks")
)

const benchmarkEntryBytes = 256

type tcpTransport struct {
	Transport
	pool      *rpc.Pool
	addresses *[3]string
}

func (t tcpTransport) Send(nodeID protocol.NodeID, batch []byte) {
	t.pool.Send(t.addresses[nodeID-1], rpc.Request{
		Method: protocol.Method_RAFT_MESSAGES, Message: &protocol.Empty{}, Payload: [][]byte{batch},
	})
}

// startBenchmarkCluster runs three hosts over loopback TCP in TMPDIR, and returns each group's leader.
func startBenchmarkCluster(b *testing.B) (leaders []*Host) {
	var addresses [3]string
	var hosts []*Host
	for nodeID := protocol.NodeID(1); nodeID <= 3; nodeID++ {
		pool := rpc.NewPool(rpc.PoolOptions{Credential: rpc.Credential{KeyID: protocol.NodeKeyID, Secret: "secret"}})
		host, err := Open(Options{
			FS: vfs.Default, Directory: b.TempDir(), Transport: tcpTransport{pool: pool, addresses: &addresses},
			NewStateMachine: newSequenceMachine,
		})
		require.NoError(b, err)
		server := rpc.NewServer(rpc.ServerOptions{GetSecrets: func(context.Context, string) ([]string, error) {
			return []string{"secret"}, nil
		}})
		rpc.HandleAsync(server, protocol.Method_RAFT_MESSAGES, rpc.AccessNode, func(call *rpc.Call, _ *protocol.Empty) {
			err := host.Receive(call.Payload().Bytes)
			if err != nil {
				b.Error(err)
			}
			call.Reply(nil)
		})
		listener, err := rpc.TCP{}.Listen("127.0.0.1:0")
		require.NoError(b, err)
		go func() { _ = server.Serve(listener) }()
		b.Cleanup(func() {
			server.Close()
			require.NoError(b, host.Close())
			pool.Close()
		})
		var replicas []InitialReplica
		for groupID := range protocol.GroupID(*groupCount) {
			replicas = append(replicas, InitialReplica{
				groupID, protocol.NewReplicaID(nodeID, 1), makeReplicaIDs(1, 2, 3),
			})
		}
		require.NoError(b, host.BootstrapGroups(replicas))
		addresses[nodeID-1] = listener.Addr().String()
		hosts = append(hosts, host)
	}
	for i, host := range hosts {
		host.Start(protocol.NodeID(i + 1))
	}
	for groupID := range protocol.GroupID(*groupCount) {
		for tryCount := 0; len(leaders) <= int(groupID); tryCount++ {
			require.Less(b, tryCount, 1000, "group %d has no leader", groupID)
			host := hosts[tryCount%3]
			if host.WaitForRead(b.Context(), groupID) == nil {
				leaders = append(leaders, host)
			} else if tryCount >= 3 {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
	return leaders
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// generateLoad starts operations at random groups on a fixed schedule. It returns
// their sorted latencies from the intended start, and the number that failed.
func generateLoad(
	rate int, duration time.Duration, start func(groupID protocol.GroupID, done func(error)),
) ([]time.Duration, int64) {
	latencies := make([]time.Duration, int(float64(rate)*duration.Seconds()))
	var pending sync.WaitGroup
	var errorCount atomic.Int64
	pending.Add(len(latencies))
	startTime := time.Now()
	for i := range latencies {
		offset := time.Duration(i) * time.Second / time.Duration(rate)
		time.Sleep(offset - time.Since(startTime))
		start(protocol.GroupID(rand.Uint32N(uint32(*groupCount))), func(err error) {
			latencies[i] = time.Since(startTime) - offset
			if err != nil {
				errorCount.Add(1)
			}
			pending.Done()
		})
	}
	pending.Wait()
	slices.Sort(latencies)
	return latencies, errorCount.Load()
}

// BenchmarkOpenLoop offers fixed rates for five seconds. Run it with -benchtime 1x.
// The CPU figure covers the three hosts and the generator.
func BenchmarkOpenLoop(b *testing.B) {
	const duration = 5 * time.Second
	leaders := startBenchmarkCluster(b)
	data := make([]byte, benchmarkEntryBytes)
	rand.NewChaCha8([32]byte{}).Read(data) //nolint:errcheck // It never fails.
	var mutex sync.Mutex
	var generators sync.WaitGroup
	run := func(name string, rate int, start func(groupID protocol.GroupID, done func(error))) {
		generators.Go(func() {
			latencies, errorCount := generateLoad(rate, duration, start)
			mutex.Lock()
			defer mutex.Unlock()
			if len(latencies) > 0 {
				b.ReportMetric(float64(errorCount), name+"-errors")
				b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), name+"-p50-µs")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), name+"-p99-µs")
			}
		})
	}
	for b.Loop() {
		startCPUTime := getCPUTime()
		run("commit", *commitRate, func(groupID protocol.GroupID, done func(error)) {
			leaders[groupID].Propose(groupID, data, func(_ any, err error) { done(err) })
		})
		run("read", *readRate, func(groupID protocol.GroupID, done func(error)) {
			leaders[groupID].ConfirmRead(groupID, done)
		})
		time.Sleep(duration)
		cpuTime := getCPUTime() - startCPUTime
		generators.Wait()
		b.ReportMetric(cpuTime.Seconds()/duration.Seconds(), "cores")
	}
}

func BenchmarkOneClient(b *testing.B) {
	host := startBenchmarkCluster(b)[0]
	data := make([]byte, benchmarkEntryBytes)
	b.Run("commit", func(b *testing.B) {
		for b.Loop() {
			_, err := host.ProposeAndWait(b.Context(), 0, data)
			require.NoError(b, err)
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, host.WaitForRead(b.Context(), 0))
		}
	})
}
