package gateway_test

import (
	"bytes"
	"fmt"
	"maps"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const formHeader = "Content-Type: multipart/form-data; boundary=test-boundary"

// encodeForm presigns an upload of 2 bytes to 1 MiB below "inbox/". edits replace or add fields afterwards.
// The policy allows any value in the fields that openFields names.
func (f *fixture) encodeForm(content []byte, edits map[string]string, openFields ...string) []byte {
	input := &sdk.PutObjectInput{Bucket: new(bucket), Key: new("inbox/${filename}")}
	addConditions := func(options *sdk.PresignPostOptions) {
		options.Expires = time.Minute
		options.Conditions = []any{
			[]any{"starts-with", "$key", "inbox/"},
			[]any{"starts-with", "$x-amz-meta-lane", ""},
			[]any{"starts-with", "$acl", ""},
			[]any{"content-length-range", 2, 1 << 20},
		}
		for _, name := range openFields {
			options.Conditions = append(options.Conditions, []any{"starts-with", "$" + name, ""})
		}
	}
	signed, err := sdk.NewPresignClient(f.newSDKClient()).PresignPostObject(f.Context(), input, addConditions)
	require.NoError(f, err)
	maps.Copy(signed.Values, edits)
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	require.NoError(f, form.SetBoundary("test-boundary"))
	for name, value := range signed.Values {
		require.NoError(f, form.WriteField(name, value))
	}
	file, err := form.CreateFormFile("file", "sheet.csv")
	require.NoError(f, err)
	_, err = file.Write(content)
	require.NoError(f, err)
	require.NoError(f, form.Close())
	return body.Bytes()
}

func (f *fixture) postForm(body []byte, headers ...string) reply {
	return f.roundTrip(f.newRequest("POST /runs", body, append(headers, formHeader)...))
}

func TestFormUpload(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, size := range []int{2, 1 << 20} {
			content := testutil.GenerateBytes(size)
			form := f.encodeForm(content, map[string]string{"X-Amz-Meta-Lane": "1"})
			response := f.postForm(form, "X-Amz-Meta-Unsigned: 1").requireStatus(http.StatusNoContent)
			require.Equal(f, "http://"+f.address+"/runs/inbox/sheet.csv", response.header.Get("Location"))
			header := f.requireContent("/runs/inbox/sheet.csv", content).header
			require.Equal(f, "1", header.Get("X-Amz-Meta-Lane"))
			require.Empty(f, header.Get("X-Amz-Meta-Unsigned"))
		}
	})
}

func TestFormUploadEnforcesPolicy(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		for _, test := range []struct{ name, value, code string }{
			{"key", "other/key", "AccessDenied"},
			{"Content-Type", "text/html", "AccessDenied"},
			{"policy", "", "AccessDenied"},
			{"policy", "e30=", "InvalidPolicyDocument"},
			{"X-Amz-Signature", "00", "SignatureDoesNotMatch"},
			{"X-Amz-Date", "1", "InvalidArgument"},
			{"acl", "public-read", "NotImplemented"},
			{"x-ignore-padding", strings.Repeat("a", 32<<10), "InvalidArgument"},
		} {
			response := f.postForm(f.encodeForm(content, map[string]string{test.name: test.value}))
			require.Equal(f, []string{test.code}, response.findElements("Code"), test.name)
		}
		f.postForm(f.encodeForm(content[:1], nil)).requireError(http.StatusBadRequest, "EntityTooSmall")
		f.postForm(f.encodeForm(make([]byte, 1<<20+1), nil)).requireError(http.StatusBadRequest, "EntityTooLarge")
		reader := f.withGrants(admin.Grant{Bucket: bucket, CanRead: true})
		f.postForm(reader.encodeForm(content, nil)).requireError(http.StatusForbidden, "AccessDenied")

		form := f.encodeForm(content, map[string]string{"bucket": bucket})
		f.roundTrip(f.newRequest("POST /other", form, formHeader)).requireError(http.StatusForbidden, "AccessDenied")
		f.postForm(form[:bytes.LastIndex(form, content)+4]).requireError(http.StatusBadRequest, "IncompleteBody")
		stalled := f.dial().sendHeader("POST /runs", formHeader, fmt.Sprint("Content-Length: ", len(form)))
		stalled.sendBytes(form[:100]).receive().requireStatus(http.StatusBadRequest)
		stalled.requireClosed()
		time.Sleep(time.Minute)
		f.postForm(form).requireError(http.StatusForbidden, "AccessDenied")
		require.Empty(f, f.send("GET /runs", nil).requireOK().findElements("Key"))
	})
}

func TestFormUploadRefusesUnsupportedHeaders(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		for _, header := range []string{
			"If-None-Match: *", `If-Match: "0"`, "X-Cpstore-If-Version: 1", "X-Amz-Server-Side-Encryption: AES256",
			"Content-MD5: " + computeContentMD5(nil), "X-Amz-Content-Sha256: " + computePayloadHash(nil),
			"X-Amz-Checksum-Crc32: AAAAAA==",
		} {
			f.postForm(f.encodeForm(content, nil), header).requireError(http.StatusNotImplemented, "NotImplemented")
		}
		f.requireAbsent("/runs/inbox/sheet.csv")
	})
}

func TestFormUploadVerifiesDigestFields(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		for _, test := range []struct{ name, value, code string }{
			{"Content-MD5", computeContentMD5(content), "BadDigest"},
			{"x-amz-content-sha256", computePayloadHash(content), "XAmzContentSHA256Mismatch"},
		} {
			fields := map[string]string{test.name: test.value}
			damaged := f.encodeForm([]byte("damaged"), fields, test.name)
			f.postForm(damaged).requireError(http.StatusBadRequest, test.code)
			f.requireAbsent("/runs/inbox/sheet.csv")
			f.postForm(f.encodeForm(content, fields, test.name)).requireStatus(http.StatusNoContent)
			f.deletePath("/runs/inbox/sheet.csv")
		}
	})
}
