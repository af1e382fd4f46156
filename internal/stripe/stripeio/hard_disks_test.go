package stripeio

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
)

func TestSmallReadPrefersFlashAndThenShortQueues(t *testing.T) {
	for name, queueLengths := range map[string][]uint32{"one idle disk": {0, 3, 0, 1}, "no idle disk": {0, 3, 1, 2}} {
		runWithServers(t, func(f *fixture) {
			stripe, data := f.stageData(64 << 10)
			clusterMap := f.transfer.router.View().Delta(0).CloneVT()
			clusterMap.Epoch++
			for _, disk := range clusterMap.Disks {
				disk.Class = placement.HardDisk
			}
			clusterMap.Disks[stripe.DiskIds[0]-1].Class = placement.Flash
			f.transfer.router.Install(clusterMap)
			for index, diskID := range stripe.DiskIds {
				f.update(func() { f.queueLengths[diskID] = queueLengths[index] })
			}
			const readCount = 50
			for range readCount {
				f.requireRange(stripe, data, 0, len(data))
			}
			for index, expected := range []int{readCount, 0, readCount, 0} {
				require.Equal(f.t, expected, f.getFragment(stripe, index).readCount, "%s: fragment %d", name, index)
			}
		})
	}
}
