//go:build known

package gateway_test

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The MinIO SDK for JavaScript requests encoded keys, and sends NextMarker back without decoding it.
func TestKnownIssueUndecodedNextMarkerRepeatsPage(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const request = "GET /runs?max-keys=1&encoding-type=url&delimiter=/"
		f.put("/runs/lane=1", nil)
		f.put("/runs/lane=2", nil)
		markers := f.send(request, nil).requireOK().findElements("NextMarker")
		require.Len(f, markers, 1)
		secondPage := f.send(request+"&marker="+url.QueryEscape(markers[0]), nil).requireOK()
		nextMarkers := secondPage.findElements("NextMarker")
		isRepeated := (len(nextMarkers) == 1) && (nextMarkers[0] == markers[0])
		testutil.RequireKnownIssue(f.T, isRepeated, "the second page equals the first")
	})
}
