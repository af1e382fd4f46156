package main

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/tools/internal/group"
)

func TestStealTimeIsNeitherBusyNorIdle(t *testing.T) {
	before := procfs.CPUStat{User: 10, Idle: 10, Steal: 10}
	after := procfs.CPUStat{User: 10.5, SoftIRQ: 0.5, Idle: 10.75, Iowait: 0.25, Steal: 12}
	var usage machineUsage
	usage.addSecond(before, after, 30*time.Millisecond, 20*time.Millisecond)
	require.Equal(t, machineUsage{
		BusyPercent: []float64{25}, StealPercent: []float64{50}, StallMs: []int64{30}, MaxStallMs: []int64{20},
	}, usage)
}

func TestFirstMonitorPrintsEveryMachine(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	hosts := []string{"first", "second"}
	recordUsage := func(index int, output io.Writer) error {
		machines := group.Group[*machineUsage]{
			CollectorAddress: address, Index: index, Count: len(hosts), Timeout: time.Minute,
		}
		m := monitor{machines: machines, host: hosts[index], duration: time.Second}
		return m.recordUsage(t.Context(), output)
	}
	secondErr := make(chan error, 1)
	go func() { secondErr <- recordUsage(1, io.Discard) }()
	var output bytes.Buffer
	require.NoError(t, recordUsage(0, &output))
	require.NoError(t, <-secondErr)

	decoder := json.NewDecoder(&output)
	for _, host := range hosts {
		var usage machineUsage
		require.NoError(t, decoder.Decode(&usage))
		require.Equal(t, host, usage.Host)
		require.Len(t, usage.StealPercent, 1)
	}
	require.False(t, decoder.More())
}
