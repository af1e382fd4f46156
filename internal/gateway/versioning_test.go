package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func (r reply) getVersionID() string { return r.header.Get("X-Amz-Version-Id") }

func (r reply) requireDeleteMarker(versionID string) {
	r.t.Helper()
	require.Equal(r.t, "true", r.header.Get("X-Amz-Delete-Marker"))
	require.Equal(r.t, versionID, r.getVersionID())
}

func (f *fixture) setVersioning(status string) reply {
	const format = "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>"
	return f.send("PUT /runs?versioning", fmt.Appendf(nil, format, status))
}

func (f *fixture) deletePath(path string, headers ...string) reply {
	f.Helper()
	return f.send("DELETE "+path, nil, headers...).requireStatus(http.StatusNoContent)
}

func formatVersionDeletion(key string, versionIDs ...string) []byte {
	document := []byte("<Delete>")
	for _, versionID := range versionIDs {
		document = fmt.Appendf(document, "<Object><Key>%s</Key><VersionId>%s</VersionId></Object>", key, versionID)
	}
	return append(document, "</Delete>"...)
}

func TestVersionIDSelectsVersionsAndMarkers(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.Empty(f, f.put("/runs/key", []byte("unversioned")).getVersionID())
		require.Empty(f, f.send("HEAD /runs/key", nil).getVersionID())
		f.setVersioning("On").requireError(http.StatusBadRequest, "MalformedXML")
		f.setVersioning("Enabled").requireOK()
		require.Equal(f, []string{"Enabled"}, f.viaGateway(1).send("GET /runs?versioning", nil).findElements("Status"))
		versionID := f.put("/runs/key", []byte("first")).getVersionID()
		markerID := f.deletePath("/runs/key").getVersionID()

		const attributes = "X-Amz-Object-Attributes: ETag"
		for _, line := range []string{
			"GET /runs/key?", "HEAD /runs/key?", "GET /runs/key?tagging&", "DELETE /runs/key?tagging&",
			"GET /runs/key?attributes&", "GET /runs/key?acl&",
		} {
			sendQuery := func(query string) reply {
				if line == "GET /runs/key?attributes&" {
					return f.send(line+query, nil, attributes)
				}
				return f.send(line+query, nil)
			}
			send := func(versionID string) reply { return sendQuery("versionId=" + versionID) }
			require.Equal(f, versionID, send(versionID).getVersionID(), line)
			require.Equal(f, "null", send("null").getVersionID(), line)
			sendQuery("").requireStatus(http.StatusNotFound).requireDeleteMarker(markerID)
			send("").requireStatus(http.StatusBadRequest)
			send(markerID).requireStatus(http.StatusMethodNotAllowed).requireDeleteMarker(markerID)
			send("-1").requireStatus(http.StatusBadRequest)
		}
		f.send("GET /runs/key?versionId=999999", nil).requireError(http.StatusNotFound, "NoSuchVersion")
		f.requireContent("/runs/key?versionId=null", []byte("unversioned"))

		f.deletePath("/runs/key?versionId=" + markerID).requireDeleteMarker(markerID)
		require.Equal(f, versionID, f.requireContent("/runs/key", []byte("first")).getVersionID())
		restored := f.put("/runs/key", nil, "X-Amz-Copy-Source: runs/key?versionId=null")
		require.Equal(f, "null", restored.header.Get("X-Amz-Copy-Source-Version-Id"))
		require.Equal(f, restored.getVersionID(), f.requireContent("/runs/key", []byte("unversioned")).getVersionID())
	})
}

func TestConditionalDeletionOfVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		path := "/runs/key?versionId=" + f.put("/runs/key", []byte("first")).getVersionID()
		markerPath := "/runs/key?versionId=" + f.deletePath("/runs/key").getVersionID()
		const timeHeader = "X-Amz-If-Match-Last-Modified-Time: "
		for _, condition := range []string{
			"If-Match: other", "X-Amz-If-Match-Size: 0", timeHeader + "Mon, 02 Jan 2006 15:04:05 GMT",
		} {
			for _, target := range []string{path, markerPath} {
				f.send("DELETE "+target, nil, condition).requireStatus(http.StatusPreconditionFailed)
			}
		}
		f.send("DELETE "+path, nil, "X-Amz-If-Match-Size: five").requireStatus(http.StatusBadRequest)
		f.send("DELETE /runs/key?versionId=null", nil, "If-Match: *").requireStatus(http.StatusPreconditionFailed)
		modifiedTime := f.requireContent(path, []byte("first")).header.Get("Last-Modified")
		for range 2 {
			f.deletePath(path, "X-Amz-If-Match-Size: 5", timeHeader+modifiedTime, "Amz-Sdk-Invocation-Id: 1")
		}
		f.send("GET "+path, nil).requireError(http.StatusNotFound, "NoSuchVersion")
		f.deletePath(path, "If-Match: other")
		f.send("DELETE "+path, nil, "X-Cpstore-If-Version: 1").requireStatus(http.StatusPreconditionFailed)
	})
}

func TestRetriesAddNoVersions(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		const identity = "Amz-Sdk-Invocation-Id: 1"
		var versionIDs []string
		sendTwice := func(line string, body []byte, headers ...string) {
			headers = append(headers, identity)
			versionID := f.send(line, body, headers...).getVersionID()
			require.Equal(f, versionID, f.viaGateway(1).send(line, body, headers...).getVersionID(), line)
			versionIDs = slices.Insert(versionIDs, 0, versionID)
		}
		part := []byte("part")
		sendTwice("PUT /runs/key", []byte("content"))
		sendTwice("PUT /runs/key", nil, "X-Amz-Copy-Source: runs/key?versionId="+versionIDs[0])
		sendTwice("POST "+f.stageUpload("/runs/key", [][]byte{part}), formatCompletion(part))
		sendTwice("DELETE /runs/key", nil)
		require.Equal(f, versionIDs, f.send("GET /runs?versions", nil).findElements("VersionId"))

		for gatewayIndex := range 2 {
			document := formatVersionDeletion("key", versionIDs...)
			response := f.viaGateway(gatewayIndex).send("POST /runs?delete", document, identity).requireOK()
			require.Empty(f, response.findElements("Code"))
			require.Equal(f, versionIDs[:1], response.findElements("DeleteMarkerVersionId"))
		}
		f.deletePath("/runs")
	})
}

func TestVersionListingContinuesFromEitherMarker(t *testing.T) {
	runWithGateways(t, func(f *fixture) { f.requireListingFromEitherMarker(true) })
}

// Before Revision4, an undelete moves a version, so that its ID is not its position.
func TestListingOfMovedVersionContinuesFromEitherMarker(t *testing.T) {
	runWithOptions(t, "http", simcluster.UseMinRevision, func(f *fixture) { f.requireListingFromEitherMarker(false) })
}

// requireListingFromEitherMarker expects that an undelete adds a version if addsVersion is set, and else moves one.
func (f *fixture) requireListingFromEitherMarker(addsVersion bool) {
	f.setVersioning("Enabled").requireOK()
	undeletedID := f.put("/runs/a", []byte("1")).getVersionID()
	oldID := f.put("/runs/a", []byte("2")).getVersionID()
	f.setVersioning("Suspended").requireOK()
	require.Empty(f, f.put("/runs/a", []byte("3")).getVersionID())
	f.setVersioning("Enabled").requireOK()
	markerID := f.deletePath("/runs/a").getVersionID()
	parsedID, err := client.ParseVersionID(undeletedID)
	require.NoError(f, err)
	outcome, err := f.store.Undelete(f.Context(), bucket, "a", client.UndeleteOptions{VersionID: parsedID})
	require.NoError(f, err)
	expected := []string{undeletedID, markerID, "null", oldID}
	if addsVersion {
		expected = []string{outcome.VersionID.String(), markerID, "null", oldID, undeletedID}
	}
	expected = append(expected, f.put("/runs/b", nil).getVersionID())

	for _, markerElement := range []string{"NextVersionIdMarker", "VersionId"} {
		markers := ""
		for index, expectedID := range expected {
			page := f.send("GET /runs?versions&max-keys=1"+markers, nil).requireOK()
			require.Equal(f, []string{expectedID}, page.findElements("VersionId"), markerElement)
			if index < len(expected)-1 {
				markers = "&key-marker=" + page.findElements("NextKeyMarker")[0] +
					"&version-id-marker=" + page.findElements(markerElement)[0]
			}
		}
	}
	f.deletePath("/runs/a?versionId=null")
	page := f.send("GET /runs?versions&key-marker=a&version-id-marker=null", nil)
	require.Contains(f, page.findElements("VersionId"), oldID)
	f.send("GET /runs?versions&version-id-marker=1", nil).requireError(http.StatusBadRequest, "InvalidArgument")
}

func TestWriteGrantCannotDefeatRetention(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, client.BucketUpdate{Retention: new(time.Hour)}))
		writer := f.withGrants(admin.Grant{Bucket: "*", CanRead: true, CanWrite: true})
		const bypass = "X-Amz-Bypass-Governance-Retention: true"
		versionID := writer.put("/runs/key", []byte("content")).getVersionID()
		path := "/runs/key?versionId=" + versionID
		writer.setVersioning("Suspended").requireError(http.StatusConflict, "InvalidBucketState")
		writer.send("DELETE "+path, nil, bypass).requireError(http.StatusForbidden, "AccessDenied")
		writer.deletePath("/runs/key")
		response := writer.send("POST /runs?delete", formatVersionDeletion("key", versionID), bypass)
		require.Equal(f, []string{"AccessDenied"}, response.findElements("Code"))
		writer.send("DELETE /runs", nil).requireError(http.StatusConflict, "BucketNotEmpty")
		f.withReadWriteKey().setVersioning("Enabled").requireError(http.StatusForbidden, "AccessDenied")

		f.send("DELETE "+path, nil).requireError(http.StatusForbidden, "AccessDenied")
		f.requireContent(path, []byte("content"))
		f.deletePath(path, bypass)
		f.send("GET "+path, nil).requireError(http.StatusNotFound, "NoSuchVersion")
	})
}

func TestRangeGuardWithVersionIDs(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const laterRange = "Range: bytes=1-"
		writer := f.withReadWriteKey()
		writer.put("/runs/key", []byte("first"))
		f.send("HEAD /runs/key?versionId=null", nil).requireOK()
		writer.put("/runs/key", []byte("second"))
		f.send("GET /runs/key?versionId=null", nil, laterRange).requireStatus(http.StatusPreconditionFailed)

		// A read by version ID is not refused, and does not reopen the current version.
		f.setVersioning("Enabled").requireOK()
		f.send("HEAD /runs/key", nil).requireOK()
		thirdID := writer.put("/runs/key", []byte("third")).getVersionID()
		for versionID, expected := range map[string]string{thirdID: "hird", "null": "econd"} {
			f.send("HEAD /runs/key?versionId="+versionID, nil).requireOK()
			require.Equal(f, expected, string(f.send("GET /runs/key?versionId="+versionID, nil, laterRange).body))
			f.send("GET /runs/key", nil, laterRange).requireStatus(http.StatusPreconditionFailed)
		}
	})
}
