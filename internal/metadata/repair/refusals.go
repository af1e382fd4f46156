package repair

import (
	"errors"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// refusalLifetime is how long a disk that has refused a fragment is avoided. Each further try reads a whole stripe.
const refusalLifetime = time.Minute

// refusalTable remembers the disks that have refused a fragment. The map cannot replace it, since the map omits small
// changes of free space. It has at most one entry per disk, and its zero value is empty.
type refusalTable struct {
	mutex        sync.Mutex
	refusalTimes map[protocol.DiskID]time.Time
}

// recordError records the disk that err, which may be nil, names as having refused a write. It returns its ID, or 0.
func (t *refusalTable) recordError(err error) protocol.DiskID {
	refusal, _ := errors.AsType[*protocol.Error](err)
	diskID := refusal.GetRefusingDiskId()
	if diskID == 0 {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.refusalTimes == nil {
		t.refusalTimes = map[protocol.DiskID]time.Time{}
	}
	t.refusalTimes[diskID] = time.Now()
	return diskID
}

// hasRefused reports whether the disk has refused a fragment within refusalLifetime.
func (t *refusalTable) hasRefused(diskID protocol.DiskID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	refusalTime, isFound := t.refusalTimes[diskID]
	return isFound && (time.Since(refusalTime) < refusalLifetime)
}
