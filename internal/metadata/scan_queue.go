package metadata

import (
	"runtime"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
)

var processorCount = runtime.GOMAXPROCS(0)

// newScanQueue returns a queue for requests that read thousands of rows: a batch of verdicts, or a page with a
// delimiter, which can take a seek for each of 1,000 prefixes in each shard. It leaves half of the processors
// to Raft, commits and lookups.
func newScanQueue(description string, clients *admission.Activity) *admission.Queue {
	return &admission.Queue{
		Description: description, MaxActiveCount: max(processorCount/2, 1),
		MaxQueuedCount: 4096, MaxDelay: 5 * time.Second, HasOtherLoad: clients.HasRecentRequest,
	}
}
