//go:build known

package namespace

import (
	"fmt"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueSlowLookupDelaysTheRemovalOfARun(t *testing.T) {
	var maxStaleness time.Duration
	runInEachPhase(t, func(f *fixture, prefix string, changeDelay time.Duration) {
		cache := newDentryCache(f)
		f.setReplyDelay(replyDelay)
		removeManifest := func() { f.deleteObject(prefix + "/manifest.json") }
		maxStaleness = max(maxStaleness, measureStaleness(changeDelay, removeManifest, func() bool {
			_, err := cache.resolveCachedPath(prefix)
			return err == nil
		}))
	})
	testutil.RequireKnownIssue(t, maxStaleness > maxNameAge, fmt.Sprintf("a run was shown for %s", maxStaleness))
}
