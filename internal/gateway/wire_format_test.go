package gateway_test

import (
	"encoding/xml"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// The MinIO SDK for JavaScript returns NextMarker without decoding it, and otherwise continues from the last key.
func TestListObjectsHasNextMarkerOnlyWithDelimiter(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/lane=1", nil)
		f.put("/runs/lane=2", nil)
		page := f.send("GET /runs?max-keys=1&encoding-type=url", nil).requireOK()
		require.Equal(f, []string{"true"}, page.findElements("IsTruncated"))
		require.Empty(f, page.findElements("NextMarker"))
		page = f.send("GET /runs?max-keys=1&encoding-type=url&delimiter=/", nil).requireOK()
		require.Equal(f, []string{"lane%3D1"}, page.findElements("NextMarker"))
	})
}

func TestOnlyListMultipartUploadsHasInitiated(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		upload := f.createUpload("/runs/key")
		require.Len(f, f.send("GET /runs?uploads", nil).requireOK().findElements("Initiated"), 1)
		require.Empty(f, f.send("GET "+upload, nil).requireOK().findElements("Initiated"))
	})
}

func TestListBucketsHasRegionOnlyWithParameter(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.Empty(f, f.send("GET /", nil).requireOK().findElements("BucketRegion"))
		for _, query := range []string{"max-buckets=5", "prefix=r", "bucket-region=us-east-1"} {
			regions := f.send("GET /?"+query, nil).requireOK().findElements("BucketRegion")
			require.Equal(f, []string{"us-east-1"}, regions, query)
		}
	})
}

// aws-c-s3 0.11 decodes &quot; in an ETag, but no numeric character reference.
func TestXMLUsesNamedEntities(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const path = "/runs/%22%27%3C%3E%26%2334%3B"
		content := []byte("part")
		response := f.send("POST "+f.stageUpload(path, [][]byte{content}), formatCompletion(content)).requireOK()
		require.Contains(f, string(response.body), "<Key>&quot;&apos;&lt;&gt;&amp;#34;</Key>")
		require.Regexp(f, "<ETag>&quot;[0-9a-f]{32}-1&quot;</ETag>", string(response.body))
	})
}

func TestSTSRequestGetsErrorOfQueryProtocol(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const contentType = "Content-Type: application/x-www-form-urlencoded; charset=utf-8"
		body := []byte("Action=GetCallerIdentity&Version=2011-06-15")
		for _, response := range []reply{
			f.send("POST /", body, contentType),
			f.roundTrip(f.newRequest("POST /", body, contentType)),
			f.roundTrip(f.newRequest("GET /?Action=AssumeRoleWithWebIdentity&Version=2011-06-15", nil)),
		} {
			var document struct {
				XMLName xml.Name `xml:"ErrorResponse"`
				Code    string   `xml:"Error>Code"`
			}
			require.NoError(f, xml.Unmarshal(response.requireStatus(http.StatusNotImplemented).body, &document))
			require.Equal(f, "NotImplemented", document.Code)
		}
		// curl sends that content type by default.
		f.send("POST /runs?delete", []byte("<Delete><Object><Key>a</Key></Object></Delete>"), contentType).requireOK()
	})
}
