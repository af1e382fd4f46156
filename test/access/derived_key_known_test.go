//go:build known

package access

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueSlowMetadataClocksReviveExpiredKey(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		job := f.deriveKey(f.user, time.Second)
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			node.SetClockOffset(-10 * time.Minute)
		}
		// The periodic save stores the parent.
		time.Sleep(35 * time.Second)
		f.requireRefusalEverywhere(job, "expired at")
		for _, node := range f.cluster.ListNodes("") {
			node.PowerOff()
		}
		for _, node := range f.cluster.ListNodes("") {
			require.NoError(f, node.Start())
		}
		time.Sleep(time.Second)
		isAccepted := f.sendS3Request(job, http.MethodGet, "/runs?location") == http.StatusOK
		testutil.RequireKnownIssue(f, isAccepted, "the gateway accepts an expired key")
		time.Sleep(15 * time.Second)
		f.requireRefusalEverywhere(job, "expired at")
	})
}
