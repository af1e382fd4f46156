package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestMapKeepsOnlyTheLatestBucketChanges(t *testing.T) {
	buckets := []*protocol.Bucket{{Id: 1}, {Id: 2}}
	d := newDraft(&protocol.ClusterMap{Settings: &protocol.Settings{Revision: protocol.Revision3}, Buckets: buckets})
	d.recordBucketChange(d.Buckets[0], 1, 1)
	for changeID := uint64(2); changeID <= maxRecentBucketChanges+2; changeID++ {
		d.recordBucketChange(d.Buckets[1], changeID, changeID)
	}
	require.Empty(t, d.Buckets[0].RecentChanges)
	require.Len(t, d.Buckets[1].RecentChanges, maxRecentBucketChanges)
	require.Nil(t, d.Buckets[1].FindChange(2))
	require.NotNil(t, d.Buckets[1].FindChange(3))
}
