package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

type advisingNetwork struct {
	rpc.Network
	settings []string
}

func (n advisingNetwork) RecommendSysctls() []string { return n.settings }

func TestStatusShowsRecommendedSysctls(t *testing.T) {
	settingsByNode := map[string][]string{"storage-2": {"a=1", "b=0"}, "metadata-1": {"b=0"}}
	runSimulation(t, func(options *simcluster.Options) {
		options.ConfigureEnvironment = func(name string, environment *node.Environment) {
			environment.Network = advisingNetwork{environment.Network, settingsByNode[name]}
		}
	}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		status, err := f.GetStatus()
		require.NoError(t, err)
		require.NotEmpty(t, status.Nodes)
		for _, reported := range status.Nodes {
			require.Equal(t, settingsByNode[reported.Name], reported.RecommendedSysctls, reported.Name)
		}
	})
}
