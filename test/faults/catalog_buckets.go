package faults

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// planStaleMap partitions clients or a gateway from the metadata servers while a bucket is deleted, created again
// and written. When the partition ends, their calls to that bucket race with the new cluster map.
func (f *fault) planStaleMap() {
	staleHosts := f.pickHosts(pickElement(f.random, roleClient, roleClient, config.RoleGateway), 1)
	f.duration = max(f.duration, f.maxShortDuration/4)
	f.inject = func() error {
		err := f.addLinkRules(staleHosts, f.listHosts(config.RoleMetadata), blockBoth)
		f.workload.RequestRecreation()
		f.addUndo(func() error {
			f.workload.StartRecreatedBucketBurst(burstCallCount)
			time.Sleep(drawLogUniform(f.random, 10*time.Millisecond, 150*time.Millisecond))
			return nil
		})
		return err
	}
}
