package gateway_test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/gateway"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

func computeContentMD5(content []byte) string {
	sum := md5.Sum(content)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func computePayloadHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func TestPresignedPutVerifiesPayloadHash(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		for query, headers := range map[string][]string{
			"":                                       {"X-Amz-Content-Sha256: " + computePayloadHash(content)},
			"&X-Amz-Content-Sha256=UNSIGNED-PAYLOAD": {"X-Amz-Content-Sha256: " + computePayloadHash(content)},
			"&x-amz-content-sha256=" + computePayloadHash(content): nil,
		} {
			request := f.newRequest("PUT /runs/key?X-Amz-Expires=60"+query, nil)
			url, _, err := v4.NewSigner().PresignHTTP(
				f.Context(), f.credentials, request, sigv4.UnsignedPayload, "s3", gateway.DefaultRegion, time.Now())
			require.NoError(f, err)
			f.sendToURL(http.MethodPut, url, []byte("damaged"), headers...).
				requireError(http.StatusBadRequest, "XAmzContentSHA256Mismatch")
			f.requireAbsent("/runs/key")
			f.sendToURL(http.MethodPut, url, content, headers...).requireOK()
			f.deletePath("/runs/key")
		}
	})
}

func TestDeleteRefusesEmptyOrAmbiguousSelection(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		f.put("/runs/key", content)
		for target, headers := range map[string][]string{
			"/runs/key?versionId=":                 nil,
			"/runs/key?tagging&versionId=":         nil,
			"/runs/key?versionId=null&versionId=7": nil,
			"/runs/key":                            {"X-Amz-If-Match-Size: "},
		} {
			f.send("DELETE "+target, nil, headers...).requireError(http.StatusBadRequest, "InvalidArgument")
		}
		for _, object := range []string{
			"<Key>key</Key><VersionId/>", "<Key>key</Key><Size></Size>", "<Key>other</Key><Key>key</Key>",
			"<Key>key<b>.tmp</b></Key>", `<Key VersionId="7">key</Key>`,
		} {
			f.send("POST /runs?delete", []byte("<Delete><Object>"+object+"</Object></Delete>")).
				requireError(http.StatusBadRequest, "MalformedXML")
		}
		f.send("POST /runs?delete", []byte("<Delete><Object><Key>key</Key></Object><VersionId>7</VersionId></Delete>")).
			requireError(http.StatusNotImplemented, "NotImplemented")
		f.requireContent("/runs/key", content)
	})
}

func TestLifecycleRefusesMalformedFilter(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		formatRules := func(filter string) []byte {
			return []byte("<LifecycleConfiguration>\n<Rule>" + filter + "<Status>Enabled</Status>" +
				"<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>")
		}
		for _, filter := range []string{
			"<Filter>tmp/</Filter>", "<Filter><![CDATA[tmp/]]></Filter>", `<Filter Prefix="tmp/"/>`, "tmp/<Filter/>",
			"<Filter><Prefix><Value>tmp/</Value></Prefix></Filter>", "<Prefix><Value>tmp/</Value></Prefix>",
			"<Prefix>tmp/</Prefix><Prefix/>", "<Filter/><Expiration><Days>365</Days></Expiration>",
		} {
			f.send("PUT /runs?lifecycle", formatRules(filter)).requireError(http.StatusBadRequest, "MalformedXML")
		}
		valid := formatRules("<Filter>\n\t<!-- scratch -->\n\t<Prefix>tmp/</Prefix>\n</Filter>")
		f.send("PUT /runs?lifecycle", append(formatRules("<Filter/>"), valid...)).
			requireError(http.StatusBadRequest, "MalformedXML")
		f.send("GET /runs?lifecycle", nil).requireError(http.StatusNotFound, "NoSuchLifecycleConfiguration")
		f.put("/runs?lifecycle", valid)
	})
}

func TestUnknownXMLElementsAreRefused(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", nil, "X-Amz-Tagging: qc=passed")
		parts := [][]byte{[]byte("part")}
		upload := f.stageUpload("/runs/upload", parts)
		for line, body := range map[string]string{
			"PUT /runs/key?tagging": "<Tagging><Tag><Key>qc</Key><Value>failed</Value></Tag></Tagging>",
			"PUT /runs?cors": "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET" +
				"</AllowedMethod><ExposeHeaders>ETag</ExposeHeaders></CORSRule></CORSConfiguration>",
			"POST " + upload: "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" +
				computeETag(parts[0]) + "</ETag></Part><part/></CompleteMultipartUpload>",
		} {
			f.send(line, []byte(body)).requireError(http.StatusNotImplemented, "NotImplemented")
		}
		require.Equal(f, []string{"passed"}, f.send("GET /runs/key?tagging", nil).findElements("Value"))
		f.requireAbsent("/runs/upload")
	})
}

func TestAWSCLINoOverwriteSkipsOnlyExistingKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.NoError(f, f.store.CreateBucket(f.Context(), "archive", client.BucketOptions{IsWriteOnce: true}))
		f.put("/archive/key", []byte("first"))
		f.deletePath("/archive/key")
		f.put("/runs/source", []byte("second"))
		f = f.withUserAgent("aws-cli/2.36.47 ua/2.1 md/command#s3.cp")
		f.send("PUT /archive/key", []byte("second"), "If-None-Match: *").
			requireError(http.StatusPreconditionFailed, "ImplicitPreconditionFailed")
		f.send("PUT /runs/copy", nil, "If-None-Match: *", sourceHeader, `X-Amz-Copy-Source-If-Match: "0"`).
			requireError(http.StatusPreconditionFailed, "ImplicitPreconditionFailed")
	})
}

func TestMultipartCopyIgnoresRepeatedWriteID(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		source := f.put("/runs/source", nil)
		writeIDHeader := "X-Cpstore-Write-Id: " + source.header.Get("X-Cpstore-Write-Id")
		f.createUpload("/runs/copy", writeIDHeader, "X-Cpstore-Version: "+source.getVersion())
		f.send("POST /runs/copy?uploads", nil, writeIDHeader).requireError(http.StatusNotImplemented, "NotImplemented")
	})
}

func TestSuffixOfEmptyObjectIsEmpty(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/empty", nil)
		require.Empty(f, f.send("GET /runs/empty", nil, "Range: bytes=-28").requireOK().body)
		f.send("GET /runs/empty", nil, "Range: bytes=-0").requireStatus(http.StatusRequestedRangeNotSatisfiable)
	})
}
