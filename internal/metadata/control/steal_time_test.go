package control

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestOnlyLargeChangesOfStealTimeAreRecorded(t *testing.T) {
	d := newDraft(newTestGenesis(newTestSettings(1), ""))
	recordPercent := func(measuredPercent uint32, isSpaceUpdateDue bool) (recordedPercent int) {
		observed := newObservation()
		observed.isSpaceUpdateDue = isSpaceUpdateDue
		heartbeat := &protocol.HeartbeatRequest{StealPercent: measuredPercent}
		observed.nodes[d.Nodes[0].Id] = nodeObservation{heartbeat: heartbeat}
		d.recordStealTimes(observed)
		return int(d.Nodes[0].StealPercent)
	}
	d.Settings.Revision = protocol.Revision4
	require.Zero(t, recordPercent(50, true))
	d.Settings.Revision = protocol.Revision5
	require.Zero(t, recordPercent(14, true))
	require.Equal(t, 40, recordPercent(40, false))
	require.Equal(t, 40, recordPercent(54, true))
	require.Equal(t, 40, recordPercent(35, true))
	require.Equal(t, 40, recordPercent(0, false))
	require.Equal(t, 20, recordPercent(0, true))
	require.Zero(t, recordPercent(0, true))
}

func TestChangeOfStealTimeAloneIsNotLogged(t *testing.T) {
	genesis := newTestGenesis(newTestSettings(1), "")
	previous := clustermap.New(genesis)
	var output strings.Builder
	logger := slog.New(slog.NewTextHandler(&output, nil))
	node := genesis.Nodes[0].CloneVT()
	node.Epoch++
	node.StealPercent = 40
	delta := &protocol.ClusterMap{Nodes: []*protocol.Node{node}}
	logDelta(logger, previous, delta)
	require.Empty(t, output.String())
	node.IsDown = !node.IsDown
	logDelta(logger, previous, delta)
	require.Contains(t, output.String(), "node changed")
}
