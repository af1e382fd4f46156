package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestDerivedKeysShareTheQueueOfTheirRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{MaxActiveCount: 1, MaxQueuedCount: 1, MaxDelay: time.Second}
		active := startRequest(t.Context(), queue, &testCaller{keyID: "root~a"}, sleepOneMinute)
		queued := startRequest(t.Context(), queue, &testCaller{keyID: "root~b"}, sleepOneMinute)
		err := queue.RunRequest(t.Context(), &testCaller{keyID: "root~c"}, sleepOneMinute)
		testutil.RequireCode(t, protocol.Code_OVERLOADED, err)
		require.NoError(t, <-active)
		require.NoError(t, <-queued)
	})
}
