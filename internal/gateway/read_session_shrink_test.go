package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// A removal may drop every holder of a session, or leave only a minority, so an unknown reader may have had one.
func TestLowerReplicaCountCountsAsLossOfSessions(t *testing.T) {
	for _, counts := range [][2]uint32{{5, 3}, {3, 1}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			configure := func(options *simcluster.Options) {
				options.MetadataCount = int(counts[0])
				options.Settings.ReplicaCount = counts[0]
			}
			runWithOptions(t, "http", configure, func(f *fixture) {
				time.Sleep(10 * time.Second)
				paths := f.openKeysOfAllShards()
				f.requireRefusalsAfterOverwrite(paths)
				unknown := f.withUserAgent("unknown")
				for _, path := range paths {
					unknown.send("GET "+path, nil, laterRange).requireStatus(http.StatusPartialContent)
				}
				router := f.cluster.NewRouter("operator")
				_, err := admin.UpdateSettingsWithForce(f.Context(), router, true,
					func(settings *protocol.Settings) { settings.ReplicaCount = counts[1] })
				require.NoError(f, err)
				time.Sleep(time.Minute)
				for _, group := range router.View().Groups() {
					require.Len(f, group.Replicas, int(counts[1]))
				}
				for _, path := range paths {
					unknown.send("GET "+path, nil, laterRange).requireStatus(http.StatusPreconditionFailed)
					unknown.send("HEAD "+path, nil).requireOK()
					unknown.send("GET "+path, nil, laterRange).requireStatus(http.StatusPartialContent)
				}
			})
		})
	}
}
