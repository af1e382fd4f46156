package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullLaneTakesAnotherKeyIntoItsNextCommit(t *testing.T) {
	queue := lane{limitBytes: 16 * pageSize, commitLimitBytes: 2 * pageSize}
	addRequest := func(keyID string) bool {
		return queue.addRequest(writeRequest{Fragment: Fragment{KeyID: keyID, Data: make([]byte, pageSize)}})
	}
	for range 16 {
		require.True(t, addRequest("busy"))
	}
	require.False(t, addRequest("busy"))
	require.True(t, addRequest("quiet"))
	require.False(t, addRequest("quiet"))
	taken := queue.takeRequests(nil)
	require.Len(t, taken, 2)
	require.Equal(t, "quiet", taken[1].KeyID)
}
