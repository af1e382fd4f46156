package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	mcAgent    = "MinIO (linux; amd64) minio-go/v7.0.90 mc/RELEASE.2025-08-13T08-35-41Z"
	s3fsAgent  = "aiobotocore/3.1.0 md/Botocore#1.43.1"
	firstChunk = "Range: bytes=0-52428799"
)

// deleteInBatch sends DeleteObjects for key, and returns the error codes.
func (f *fixture) deleteInBatch(key string) []string {
	body := []byte("<Delete><Object><Key>" + key + "</Key></Object></Delete>")
	return f.send("POST /runs?delete", body).requireOK().findElements("Code")
}

func TestListingOfAnotherRcloneJobDoesNotReopenKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f = f.withUserAgent(rcloneAgent)
		content := f.overwriteKey()
		f.sendListing()
		f.send("HEAD /runs/key", nil).requireOK()
		f.requireContinuation(content)
		content = f.overwriteKey()
		f.sendListing()
		f.requireRefusal(laterRange)
		// A transfer without a HEAD succeeds at its next attempt.
		f.sendListing()
		f.requireContinuation(content)
	})
}

func TestListedSizeIsNotUsedInRestoredContent(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		// A key from the time of the start would be refused for a possible loss of sessions.
		time.Sleep(10 * time.Second)
		f = f.withUserAgent(cppSDKAgent)
		f.overwriteSmallKey(1)
		f.send("HEAD /runs/key", nil).requireOK()
		f.withUserAgent("writer").put("/runs/key", make([]byte, 500))
		f.sendListing()
		f.getLeader("key").PowerOff()
		f.overwriteSmallKey(1)
		f.requireRefusal("Range: bytes=0-499")
		f.send("HEAD /runs/key", nil).requireOK()
		f.requireContinuation(make([]byte, 200))
	})
}

func TestShortRangeDoesNotValidateCachedSizeOfS3fs(t *testing.T) {
	for _, opening := range []string{"HEAD /runs/key", "GET /runs/key", "GET /runs?list-type=2"} {
		t.Run(opening, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				f = f.withUserAgent(s3fsAgent)
				f.overwriteKey()
				f.sendListing()
				content := f.overwriteKey()
				f.send("GET /runs/key", nil, firstRange).requireStatus(http.StatusPartialContent)
				f.getLeader("key").PowerOff()
				f.withUserAgent("writer").put("/runs/key", content)
				f.requireContinuation(content)
				f.requireRefusal(firstChunk)
				f.send(opening, nil).requireOK()
				f.send("GET /runs/key", nil, firstRange).requireStatus(http.StatusPartialContent)
				f.send("GET /runs/key", nil, firstChunk).requireStatus(http.StatusPartialContent)
			})
		})
	}
}

func TestMoveOfMcKeepsSourceThatChangedBeforeGet(t *testing.T) {
	for _, opening := range []string{"HEAD /runs/key", "GET /runs?list-type=2"} {
		t.Run(opening, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				mc := f.withUserAgent(mcAgent)
				f.overwriteSmallKey(1)
				mc.send(opening, nil).requireOK()
				content := f.overwriteKey()
				mc.requireContent("/runs/key", content)
				require.Equal(f, []string{"PreconditionFailed"}, mc.deleteInBatch("key"))
				f.requireContent("/runs/key", content)

				// An overwrite alone does not fail "mc rm", nor does an absent key.
				mc.send(opening, nil).requireOK()
				f.overwriteKey()
				require.Empty(f, mc.deleteInBatch("key"))
				f.requireAbsent("/runs/key")
				require.Empty(f, mc.deleteInBatch("key"))
			})
		})
	}
}

func TestHeadOfS3fsFuseOutlastsKernelAttributeCache(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f = f.withUserAgent("s3fs/1.90 (commit hash unknown; GnuTLS)")
		measureHead := func() time.Duration {
			startTime := time.Now()
			f.send("HEAD /runs/key", nil).requireOK()
			return time.Since(startTime)
		}
		f.overwriteSmallKey(1)
		require.Less(f, measureHead(), time.Second)
		content := f.overwriteKey()
		durations := make(chan time.Duration, 1)
		go func() {
			defer close(durations)
			time.Sleep(50 * time.Millisecond)
			durations <- measureHead()
		}()
		require.Greater(f, measureHead(), time.Second)
		require.Greater(f, <-durations, time.Second, "a concurrent open")
		require.Less(f, measureHead(), time.Second)
		f.requireContinuation(content)
	})
}

func TestMoveOfMcKeepsChangedSourceAfterLostSession(t *testing.T) {
	for _, nextRequest := range []string{"get", "delete"} {
		t.Run("restart before "+nextRequest, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				mc := f.withUserAgent(mcAgent)
				f.overwriteSmallKey(1)
				f.put("/runs/unchanged", []byte("content"))
				mc.send("HEAD /runs/key", nil).requireOK()
				time.Sleep(2 * time.Second)
				if nextRequest == "get" {
					f.restartMetadataServers()
				}
				content := f.overwriteKey()
				mc.requireContent("/runs/key", content)
				mc.requireContent("/runs/unchanged", []byte("content"))
				if nextRequest == "delete" {
					f.restartMetadataServers()
				}
				require.Equal(f, []string{"PreconditionFailed"}, mc.deleteInBatch("key"))
				f.requireContent("/runs/key", content)
				require.Empty(f, mc.deleteInBatch("unchanged"))

				// "mc rm" sends a HEAD first.
				time.Sleep(time.Minute)
				mc.send("HEAD /runs/key", nil).requireOK()
				f.overwriteKey()
				require.Empty(f, mc.deleteInBatch("key"))
				f.requireAbsent("/runs/key")
			})
		})
	}
}

func TestShortRangeAfterLostSessionDoesNotValidateCachedSizeOfS3fs(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f = f.withUserAgent(s3fsAgent)
		f.overwriteKey()
		f.sendListing()
		f.restartMetadataServers()
		f.overwriteKey()
		f.send("GET /runs/key", nil, firstRange).requireStatus(http.StatusPartialContent)
		f.requireRefusal(firstChunk)
		f.sendListing()
		f.send("GET /runs/key", nil, firstChunk).requireStatus(http.StatusPartialContent)
	})
}

func TestMoveOfMcKeepsChangedSourceUnderAnyProgramName(t *testing.T) {
	refusal := []string{"PreconditionFailed"}
	for product, expectedCodes := range map[string][]string{
		"mcli/RELEASE.2025-08-13T08-35-41Z":       refusal,
		"mc (1).exe/RELEASE.2025-08-13T08-35-41Z": refusal,
		"minio-client/DEVELOPMENT.GOGET":          refusal,
		"mc/2025.08.13":                           refusal,
		"mc-mirror/RELEASE.2025-08-13T08-35-41Z":  refusal,
		"application/1.0":                         nil,
	} {
		t.Run(product, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				tool := f.withUserAgent("MinIO (linux; amd64) minio-go/v7.0.90 " + product)
				f.overwriteSmallKey(1)
				tool.send("HEAD /runs/key", nil).requireOK()
				tool.requireContent("/runs/key", f.overwriteKey())
				require.ElementsMatch(f, expectedCodes, tool.deleteInBatch("key"))
			})
		})
	}
}

func TestMoveOfMcKeepsChangedSourceUnderAnyVersion(t *testing.T) {
	const listingEncodings = "Accept-Encoding: zstd,gzip"
	for _, opening := range [][]string{{"HEAD /runs/key"}, {"GET /runs?list-type=2", listingEncodings}} {
		t.Run(opening[0], func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				tool := f.withUserAgent("MinIO (linux; amd64) minio-go/v7.0.90 storage-tool/1.0")
				deletion := []byte("<Delete><Object><Key>key</Key></Object></Delete>")
				f.overwriteSmallKey(1)
				tool.send(opening[0], nil, opening[1:]...).requireOK()
				f.overwriteKey()
				tool.send("GET /runs/key", nil, "Accept-Encoding: identity").requireOK()
				result := tool.send("POST /runs?delete", deletion, listingEncodings).requireOK()
				require.Equal(f, []string{"PreconditionFailed"}, result.findElements("Code"))

				tool.send(opening[0], nil, opening[1:]...).requireOK()
				require.Empty(f, tool.send("POST /runs?delete", deletion, listingEncodings).findElements("Code"))
				f.requireAbsent("/runs/key")
			})
		})
	}
}

// The MinIO SDK for Python sends the Accept-Encoding of mc's GETs with every request.
func TestMinIOPythonSDKIsNotClassifiedAsMc(t *testing.T) {
	const encodings = "Accept-Encoding: identity"
	runWithGateways(t, func(f *fixture) {
		sdk := f.withUserAgent("MinIO (Linux; x86_64) minio-py/7.2.20")
		f.overwriteKey()
		sdk.send("GET /runs/key", nil, encodings).requireOK()
		f.overwriteKey()
		sdk.send("GET /runs?list-type=2", nil, encodings).requireOK()
		sdk.send("GET /runs/key", nil, encodings, "Range: bytes=4-7").requireStatus(http.StatusPreconditionFailed)

		f.overwriteSmallKey(1)
		sdk.send("GET /runs/key", nil, encodings).requireOK()
		sdk.send("DELETE /runs/key", nil, encodings).requireStatus(http.StatusNoContent)
	})
}

func TestMoveOfMcKeepsNullVersionThatChangedBeforeGet(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const nullVersion = "/runs/key?versionId=null"
		mc := f.withUserAgent(mcAgent)
		f.setVersioning("Suspended").requireOK()
		f.overwriteSmallKey(1)
		require.Equal(f, "null", mc.send("HEAD /runs/key", nil).requireOK().getVersionID())
		content := f.overwriteKey()
		mc.requireContent(nullVersion, content)
		require.Equal(f, []string{"PreconditionFailed"}, mc.deleteInBatch("key"))
		f.requireContent("/runs/key", content)

		mc.send("HEAD /runs/key", nil).requireOK()
		mc.requireContent(nullVersion, content)
		require.Empty(f, mc.deleteInBatch("key"))

		// A noncurrent null version stays readable, and does not affect the current one.
		content = f.overwriteKey()
		f.setVersioning("Enabled").requireOK()
		f.overwriteSmallKey(2)
		mc.send("HEAD /runs/key", nil).requireOK()
		mc.requireContent(nullVersion, content)
		mc.send("GET "+nullVersion, nil, laterRange).requireStatus(http.StatusPartialContent)
		require.Empty(f, mc.deleteInBatch("key"))
	})
}
