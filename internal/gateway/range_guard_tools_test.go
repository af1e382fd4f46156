package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// statInSession looks up runs/key as one reader.
func (f *fixture) statInSession(
	store *objectio.Client, step protocol.ReadStep, ignoresSize bool, isAbandoned func() bool,
) error {
	request := &protocol.GuardedLookup{ReaderId: 7, Step: step, IgnoresSize: ignoresSize}
	guard := objectio.LookupGuard{Request: request, IsAbandoned: isAbandoned}
	_, err := store.StatGuarded(f.Context(), bucket, "key", objectio.StatOptions{}, guard)
	return err
}

func TestAbandonedRequestReopensNoSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		store := f.cluster.NewObjectClient("reader")
		statKey := func(step protocol.ReadStep, isAbandoned bool) error {
			return f.statInSession(store, step, false, func() bool { return isAbandoned })
		}
		f.overwriteSmallKey(1)
		require.NoError(f, statKey(protocol.ReadStep_READ_STEP_OPEN, false))
		f.overwriteSmallKey(2)
		require.ErrorIs(f, statKey(protocol.ReadStep_READ_STEP_OPEN, true), client.ErrUnavailable)
		require.ErrorIs(f, statKey(protocol.ReadStep_READ_STEP_CONTINUE, false), client.ErrPreconditionFailed)

		// The reopen is delayed past another overwrite, and must not select that version.
		err := f.statInSession(store, protocol.ReadStep_READ_STEP_OPEN, false, func() bool {
			f.overwriteSmallKey(3)
			return false
		})
		require.NoError(f, err)
		require.ErrorIs(f, statKey(protocol.ReadStep_READ_STEP_CONTINUE, false), client.ErrPreconditionFailed)
	})
}

func TestDeleteDuringOpenDoesNotSkipReopen(t *testing.T) {
	for _, ignoresSize := range []bool{false, true} {
		t.Run(fmt.Sprint("ignoresSize=", ignoresSize), func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				store := f.cluster.NewObjectClient("reader")
				statKey := func(step protocol.ReadStep, isAbandoned func() bool) error {
					return f.statInSession(store, step, ignoresSize, isAbandoned)
				}
				f.overwriteSmallKey(1)
				require.NoError(f, statKey(protocol.ReadStep_READ_STEP_OPEN, nil))
				f.overwriteSmallKey(2)
				// IsAbandoned runs between the two lookups of a reopen.
				require.NoError(f, statKey(protocol.ReadStep_READ_STEP_OPEN, func() bool {
					f.deletePath("/runs/key")
					return false
				}))
				f.overwriteSmallKey(1)
				require.ErrorIs(f, statKey(protocol.ReadStep_READ_STEP_CONTINUE, nil), client.ErrPreconditionFailed)
				f.overwriteSmallKey(2)
				require.NoError(f, statKey(protocol.ReadStep_READ_STEP_CONTINUE, nil))
			})
		})
	}
}

func (f *fixture) uploadTwoParts(content []byte, firstPartBytes int) {
	writer := f.withUserAgent("writer")
	parts := [][]byte{content[:firstPartBytes], content[firstPartBytes:]}
	writer.send("POST "+writer.stageUpload("/runs/key", parts), formatCompletion(parts...)).requireOK()
}

func TestLostSessionContinuesInEqualBytesButNotInOtherParts(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(minPartSize + 1000)
		f.uploadTwoParts(content, minPartSize)
		partReader := f.withUserAgent("part reader")
		partReader.send("HEAD /runs/key?partNumber=1", nil).requireStatus(http.StatusPartialContent)
		f.send("HEAD /runs/key", nil).requireOK()
		f.restartMetadataServers()
		time.Sleep(2 * time.Second)
		f.uploadTwoParts(content, minPartSize+1)
		partReader.send("GET /runs/key?partNumber=2", nil).requireStatus(http.StatusPreconditionFailed)
		f.requireContinuation(content)
	})
}

func TestPartNumberDoesNotContinueInOtherParts(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(minPartSize + 1000)
		uploadParts := func(firstPartBytes int) { f.uploadTwoParts(content, firstPartBytes) }
		uploadParts(minPartSize)
		f.send("HEAD /runs/key?partNumber=1", nil).requireStatus(http.StatusPartialContent)
		uploadParts(minPartSize)
		f.send("GET /runs/key?partNumber=2", nil).requireStatus(http.StatusPartialContent)
		uploadParts(minPartSize + 1)
		f.requireContinuation(content)
		f.send("GET /runs/key?partNumber=2", nil).requireStatus(http.StatusPreconditionFailed)
		f.send("HEAD /runs/key?partNumber=1", nil).requireStatus(http.StatusPartialContent)
		f.send("GET /runs/key?partNumber=2", nil).requireStatus(http.StatusPartialContent)
	})
}

func TestFirstChunkOfS3fsDoesNotReopenKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const firstChunk = "Range: bytes=0-52428799"
		python := f.withUserAgent("aiobotocore/3.1.0 md/Botocore#1.43.1")
		for _, reader := range []*fixture{python, f.withUserAgent("s3fs/1.90 (commit hash unknown; GnuTLS)")} {
			f.overwriteKey()
			reader.send("HEAD /runs/key", nil).requireOK()
			f.overwriteKey()
			reader.requireRefusal(firstChunk)
		}
		python.send("GET /runs/key", nil, "Range: bytes=0-999999").requireStatus(http.StatusPartialContent)
		f.overwriteKey()
		python.sendListing()
		python.send("GET /runs/key", nil, firstChunk).requireStatus(http.StatusPartialContent)
	})
}

func TestOnlyProbeOfPolarsReopensKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent("polars/0.55.1")
		f.overwriteKey()
		reader.send("HEAD /runs/key", nil).requireOK()
		content := f.overwriteKey()
		reader.requireRefusal(firstRange)
		reader.send("GET /runs/key", nil, "Range: bytes=0-0").requireStatus(http.StatusPartialContent)
		reader.requireContinuation(content)
	})
}

func TestRepeatedGetOfTransferManagerDoesNotReopenKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, userAgent := range []string{awsCopyAgent, boto3Agent + " m/b,G,N"} {
			reader := f.withUserAgent(userAgent)
			content := f.overwriteKey()
			reader.send("HEAD /runs/key", nil).requireOK()
			reader.requireContent("/runs/key", content)
			f.overwriteSmallKey(1)
			reader.requireRefusal()

			// A small object may change between the HEAD and the GET.
			reader.send("HEAD /runs/key", nil).requireOK()
			reader.requireContent("/runs/key", f.overwriteKey())
		}
		f.withUserAgent(boto3Agent+" m/b,N,g").requireContent("/runs/key", f.overwriteKey())
	})
}

func TestListingOfPyarrowOpensSmallKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(cppSDKAgent)
		f.overwriteSmallKey(1)
		reader.sendListing()
		f.overwriteSmallKey(2)
		reader.requireRefusal(firstRange)
		reader.sendListing()
		f.overwriteSmallKey(3)
		reader.sendListing()
		reader.requireContinuation(make([]byte, 200))
	})
}

func TestRefusedReadOfAWSCLIHasAnotherCode(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.overwriteKey()
		reader := f.withUserAgent("aws-cli/2.36.0 md/command#s3.cp")
		response := reader.send("GET /runs/key", nil, firstRange, `If-Match: "other"`)
		response.requireError(http.StatusPreconditionFailed, "ImplicitPreconditionFailed")
	})
}

func TestChangedContentIsNeverNotModified(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs?versioning", []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
		requirePollStatus := func(expectedStatus int, changeKey func()) {
			f.Helper()
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(2 * time.Second)))
			f.put("/runs/key", testutil.GenerateBytes(10))
			lastModified := f.send("GET /runs/key", nil).requireOK().header.Get("Last-Modified")
			changeKey()
			f.send("GET /runs/key", nil, "If-Modified-Since: "+lastModified).requireStatus(expectedStatus)
		}
		requirePollStatus(http.StatusOK, func() { f.overwriteSmallKey(1) })
		requirePollStatus(http.StatusOK, func() {
			f.send("DELETE /runs/key", nil).requireStatus(http.StatusNoContent)
			f.overwriteSmallKey(2)
		})
		requirePollStatus(http.StatusOK, func() {
			versionID := f.send("HEAD /runs/key", nil).header.Get("X-Amz-Version-Id")
			f.send("DELETE /runs/key?versionId="+versionID, nil).requireStatus(http.StatusNoContent)
		})
		requirePollStatus(http.StatusNotModified, func() {})
	})
}

// The ranges are those that start a scan of the 307,200 bytes of overwriteKey. An open file sends them too.
func TestListingLetsNoRangeOfOpenFileContinueInOtherVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(cppSDKAgent)
		for _, byteRange := range []string{"241664-307199", "0-307199", "0-65535"} {
			f.overwriteKey()
			reader.send("HEAD /runs/key", nil).requireOK()
			content := f.overwriteKey()
			reader.sendListing()
			reader.requireRefusal("Range: bytes=" + byteRange)
			reader.sendListing()
			reader.requireContinuation(content)
		}
	})
}
