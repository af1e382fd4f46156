package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergeLostPolicy(t *testing.T) {
	const survivingEpoch, lostEpoch, recoveryEpoch = 10, 11, 20
	for name, test := range map[string]struct {
		storedEpoch, storedMs, mapMs, expectedMs uint64
		isMerged                                 bool
	}{
		"predecessor":           {storedEpoch: survivingEpoch - 1, storedMs: 0, mapMs: 5, expectedMs: 5},
		"longer predecessor":    {storedEpoch: survivingEpoch - 1, storedMs: 9, mapMs: 5, expectedMs: 5},
		"lost extension":        {storedEpoch: lostEpoch, storedMs: 9, mapMs: 5, expectedMs: 9},
		"lost reduction":        {storedEpoch: lostEpoch, storedMs: 1, mapMs: 5, expectedMs: 5},
		"lost removal":          {storedEpoch: lostEpoch, storedMs: 0, mapMs: 5, expectedMs: MaxRetentionMs},
		"lost addition":         {storedEpoch: lostEpoch, storedMs: 9, mapMs: 0, expectedMs: MaxRetentionMs},
		"change after recovery": {storedEpoch: recoveryEpoch, storedMs: 0, mapMs: 5, expectedMs: 5},
		"change after merge":    {storedEpoch: recoveryEpoch, storedMs: 9, mapMs: 5, expectedMs: 9, isMerged: true},
	} {
		stored := &RetentionPolicy{
			Epoch: test.storedEpoch, RetentionMs: test.storedMs, Versioning: Versioning_VERSIONING_ENABLED,
			IsRecovered: test.isMerged,
		}
		policy := &RetentionPolicy{Epoch: recoveryEpoch + 1, RetentionMs: test.mapMs, Versioning: stored.Versioning}
		policy.MarkRecovered(&RetentionPolicy{Epoch: survivingEpoch}, recoveryEpoch)
		require.Equal(t, test.expectedMs, policy.MergeLostPolicy(stored).RetentionMs, name)
	}
}
