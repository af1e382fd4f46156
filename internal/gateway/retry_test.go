package gateway_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

const sourceHeader = "X-Amz-Copy-Source: runs/source"

func formatWriteIDHeader(writeID client.WriteID) string {
	return "X-Cpstore-Write-Id: " + writeID.String()
}

func (r reply) requireEqual(expected reply) {
	r.t.Helper()
	r.requireStatus(expected.status)
	require.Equal(r.t, string(expected.body), string(r.body))
	require.Equal(r.t, expected.getVersion(), r.getVersion())
}

func TestRetriedCopyReturnsFirstResult(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, path := range []string{"/runs/copy", "/runs/source"} {
			for _, identity := range []string{formatWriteIDHeader(f.store.NewWriteID()), invocationHeader} {
				f.put("/runs/source", []byte("first"))
				headers := []string{identity, sourceHeader, "X-Amz-Checksum-Algorithm: SHA256"}
				first := f.put(path, nil, headers...)
				lines := []string{"HEAD " + path, "PUT /runs/source", "DELETE /runs/source", "PUT " + path}
				for _, line := range lines {
					f.send(line, nil)
					f.viaGateway(1).send("PUT "+path, nil, headers...).requireEqual(first)
				}
				f.requireContent(path, nil)
			}
		}
	})
}

func TestRetriedCompletionReturnsFirstResult(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		part := []byte("part")
		for _, identity := range []string{formatWriteIDHeader(f.store.NewWriteID()), invocationHeader} {
			upload := f.stageUpload("/runs/key", [][]byte{part}, "X-Amz-Checksum-Algorithm: SHA256")
			first := f.send("POST "+upload, formatCompletion(part), identity).requireOK()
			f.put("/runs/key", []byte("newer"))
			f.send("POST "+upload, formatCompletion(part), identity).requireEqual(first)
			f.requireContent("/runs/key", []byte("newer"))
		}
	})
}

func TestRetryReturnsFirstPreconditionFailure(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		part := []byte("part")
		f.put("/runs/source", part)
		f.put("/runs/key", nil)
		upload := f.stageUpload("/runs/key", [][]byte{part})
		copyID := formatWriteIDHeader(f.store.NewWriteID())
		completionID := formatWriteIDHeader(f.store.NewWriteID())
		for range 2 {
			f.send("PUT /runs/key", nil, copyID, sourceHeader, "If-None-Match: *").
				requireStatus(http.StatusPreconditionFailed)
			f.send("POST "+upload, formatCompletion(part), completionID, "If-None-Match: *").
				requireStatus(http.StatusPreconditionFailed)
			f.send("DELETE /runs/key", nil)
			f.put("/runs/source", []byte("other"))
			f.put(upload+"&partNumber=1", []byte("other"))
		}
	})
}

func TestReusedWriteIDNeverReportsSuccess(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/source", []byte("source"))
		f.put("/runs/other", []byte("other"))
		upload := f.createUpload("/runs/key")
		f.send("DELETE "+upload, nil)
		for _, firstHeader := range []string{"X-Amz-Copy-Source: runs/other", "Content-Type: text/plain"} {
			identity := formatWriteIDHeader(f.store.NewWriteID())
			f.put("/runs/key", nil, identity, firstHeader)
			f.send("PUT /runs/key", nil, identity, sourceHeader).
				requireError(http.StatusBadRequest, "IdempotencyParameterMismatch")
			f.send("PUT /runs/key", nil, identity, "X-Amz-Copy-Source: runs/absent").
				requireError(http.StatusNotFound, "NoSuchKey")
			f.send("POST "+upload, formatCompletion(nil), identity).requireError(http.StatusNotFound, "NoSuchUpload")
		}
	})
}

// A gateway of v0.1.0 commits a copy as this test's native put does: without a receipt.
func TestRetryOfCopyWithoutReceipt(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("first")
		options := client.PutOptions{ETag: strings.Trim(computeETag(content), `"`)}
		info, err := f.store.Put(f.Context(), bucket, "copy", bytes.NewReader(content), options)
		require.NoError(f, err)
		f.put("/runs/source", []byte("second"))
		headers := []string{formatWriteIDHeader(info.WriteID), sourceHeader}
		require.Equal(f, []string{computeETag(content)}, f.put("/runs/copy", nil, headers...).findElements("ETag"))

		// After an overwrite, nothing distinguishes a retry from a reused write ID.
		f.put("/runs/copy", nil)
		f.send("PUT /runs/copy", nil, headers...).requireError(http.StatusInternalServerError, "InternalError")
	})
}

func TestRetriedCopyReturnsFirstRefusal(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, identity := range []string{formatWriteIDHeader(f.store.NewWriteID()), invocationHeader} {
			f.send("PUT /runs/copy", nil, identity, sourceHeader).requireError(http.StatusNotFound, "NoSuchKey")
			f.put("/runs/source", []byte("content"))
			f.viaGateway(1).send("PUT /runs/copy", nil, identity, sourceHeader).
				requireError(http.StatusNotFound, "NoSuchKey")
			f.requireAbsent("/runs/copy")
			f.deletePath("/runs/source")
		}
	})
}

func TestNewCompletionIsNotBoundByRefusalOfAnotherCall(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		part := []byte("part")
		for _, caller := range []*fixture{f, f.withGrants(inboxCreateGrant), f.withUserAgent(cppSDKAgent)} {
			f.put("/runs/inbox/key", nil)
			upload := caller.stageUpload("/runs/inbox/key", [][]byte{part})
			completeUpload := func(callName string) reply {
				callHeader := invocationHeader + callName
				return caller.send("POST "+upload, formatCompletion(part), callHeader, "If-None-Match: *")
			}
			completeUpload("first").requireStatus(http.StatusPreconditionFailed)
			completeUpload("second").requireStatus(http.StatusPreconditionFailed)
			f.deletePath("/runs/inbox/key")
			completeUpload("first").requireStatus(http.StatusPreconditionFailed)
			completeUpload("second").requireStatus(http.StatusPreconditionFailed)
			f.requireAbsent("/runs/inbox/key")

			committed := completeUpload("third").requireOK()
			f.requireContent("/runs/inbox/key", part)
			completeUpload("fourth").requireEqual(committed)
			completeUpload("first").requireStatus(http.StatusPreconditionFailed)
			f.put("/runs/inbox/key", nil)
			completeUpload("third").requireEqual(committed)
			completeUpload("fifth").requireError(http.StatusNotFound, "NoSuchUpload")
		}
	})
}
