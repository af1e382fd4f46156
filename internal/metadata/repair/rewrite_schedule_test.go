package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
)

func TestCompactionSchedule(t *testing.T) {
	const lastDeathMs = 10_000
	for name, test := range map[string]struct {
		deadBytes          uint32
		readLease, dueTime time.Duration
	}{
		"half dead":               {100, 5 * time.Minute, 5*time.Minute + lastDeathMs*time.Millisecond},
		"mostly live":             {99, 5 * time.Minute, 24 * time.Hour},
		"mostly live, test lease": {1, 5 * time.Second, 15 * time.Second},
	} {
		pack := shard.SparsePack{LiveBytes: 100, DeadBytes: test.deadBytes, LastDeathMs: lastDeathMs}
		dueMs := uint64(test.dueTime.Milliseconds())
		require.False(t, isCompactionDue(pack, dueMs-1, test.readLease), name)
		require.True(t, isCompactionDue(pack, dueMs, test.readLease), name)
	}
}
