package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// Before Revision4, an undelete moves a version.
func TestVersionListingShowsVersionUndeletedBetweenPages(t *testing.T) {
	runWithOptions(t, "http", simcluster.UseMinRevision, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		var expectedIDs []string
		for range 6 {
			expectedIDs = append(expectedIDs, f.put("/runs/key", nil).getVersionID())
		}
		var listedIDs []string
		markers := ""
		for pageIndex := 0; ; pageIndex++ {
			page := f.viaGateway(pageIndex).send("GET /runs?versions&max-keys=2"+markers, nil).requireOK()
			listedIDs = append(listedIDs, page.findElements("VersionId")...)
			if page.findElements("IsTruncated")[0] != "true" {
				break
			}
			markers = fmt.Sprintf("&key-marker=%s&version-id-marker=%s",
				page.findElements("NextKeyMarker")[0], page.findElements("NextVersionIdMarker")[0])
			if pageIndex > 0 {
				continue
			}
			// The first is unlisted, and the second has ended the page.
			for _, text := range []string{expectedIDs[0], expectedIDs[4]} {
				versionID, err := client.ParseVersionID(text)
				require.NoError(f, err)
				_, err = f.store.Undelete(f.Context(), bucket, "key", client.UndeleteOptions{VersionID: versionID})
				require.NoError(f, err)
			}
		}
		require.ElementsMatch(f, expectedIDs, listedIDs)
		for _, marker := range strings.Fields("1- -1 0-1 2-1 1-2-x 1-2-null-3 1-99999999999999999999") {
			f.send("GET /runs?versions&key-marker=key&version-id-marker="+marker, nil).
				requireError(http.StatusBadRequest, "InvalidArgument")
		}
	})
}
