package gateway_test

import (
	"net/http"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const oldBoto3Agent = "Boto3/1.26.27 Python/3.11.2 Linux/6.1 Botocore/1.29.27"

func (f *fixture) sendListing() { f.send("GET /runs?list-type=2", nil).requireOK() }

func TestRangeContinuesInIdenticalBytesOfAnyMethod(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(htslibAgent)
		content := testutil.GenerateBytes(minPartSize + 1000)
		f.put("/runs/key", content)
		reader.send("HEAD /runs/key", nil).requireOK()
		for _, method := range writeMethods {
			require.Equal(f, http.StatusOK, method.write(f, "/runs/key", content), method.name)
			reader.requireContinuation(content)
		}
		require.Equal(f, http.StatusOK, writeMethods[0].write(f, "/runs/key", alterContent(content)))
		reader.requireRefusal(laterRange)
	})
}

func TestListingDoesNotReopenKeyInMidRead(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, userAgent := range []string{cppSDKAgent, boto3Agent, oldBoto3Agent, htslibAgent} {
			reader := f.withUserAgent(userAgent)
			content := f.overwriteKey()
			reader.sendListing()
			reader.send("HEAD /runs/key", nil).requireOK()
			reader.requireContinuation(content)
			reader.sendListing()
			f.overwriteKey()
			reader.sendListing()
			reader.requireRefusal(laterRange)
		}
	})
}

func TestListingOpensKeyForReaderWithoutHead(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, userAgent := range []string{cppSDKAgent, boto3Agent, awsCopyAgent, rcloneAgent} {
			reader := f.withUserAgent(userAgent)
			for range 3 {
				content := f.overwriteKey()
				reader.sendListing()
				reader.requireContinuation(content)
			}
			f.overwriteKey()
			reader.requireRefusal(laterRange)
		}
	})
}

func TestListingOfToolReopensOnlyReturnedKeys(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f = f.withUserAgent(awsCopyAgent)
		firstKey := "a"
		for f.getLeader(firstKey) == f.getLeader("key") {
			firstKey += "a"
		}
		f.put("/runs/"+firstKey, nil)
		f.overwriteKey()
		f.send("HEAD /runs/key", nil).requireOK()
		content := f.overwriteKey()
		f.sendListing()
		f.requireContinuation(content)
		f.overwriteKey()
		f.send("GET /runs?max-keys=1", nil).requireOK()
		f.requireRefusal(laterRange)
	})
}

func TestFirstRangeAfterListingIsRefusedOnlyIfReaderUsesListedSize(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		sizeUsers := []string{awsCopyAgent, rcloneAgent, cppSDKAgent}
		f.overwriteKey()
		for _, userAgent := range append(sizeUsers, boto3Agent, boto3Agent) {
			f.withUserAgent(userAgent).sendListing()
		}
		f.requireContinuation(f.overwriteKey())
		for _, userAgent := range sizeUsers {
			f.withUserAgent(userAgent).requireRefusal(firstRange)
		}
	})
}

func TestEachPresignedURLIsOneReader(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		presignGet := func() string {
			input := &sdk.GetObjectInput{Bucket: new(bucket), Key: new("key")}
			presigned, err := sdk.NewPresignClient(f.newSDKClient()).PresignGetObject(f.Context(), input)
			require.NoError(f, err)
			return "GET " + presigned.URL[len("http://"+f.address):]
		}
		f.overwriteKey()
		oldRequestLine := presignGet()
		f.roundTrip(f.newRequest(oldRequestLine, nil)).requireOK()
		f.overwriteKey()
		time.Sleep(time.Second)
		f.roundTrip(f.newRequest(presignGet(), nil, laterRange)).requireStatus(http.StatusPartialContent)
		f.roundTrip(f.newRequest(oldRequestLine, nil, laterRange)).requireStatus(http.StatusPreconditionFailed)
	})
}

func TestLateFirstChunkOfOldBoto3DoesNotReopenKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const firstChunk = "Range: bytes=0-8388607"
		oldBoto3 := f.withUserAgent(oldBoto3Agent)
		f.overwriteKey()
		f.send("HEAD /runs/key", nil).requireOK()
		oldBoto3.send("HEAD /runs/key", nil).requireOK()
		f.overwriteKey()
		oldBoto3.requireRefusal(firstChunk)
		oldBoto3.send("GET /runs/key", nil, firstRange).requireStatus(http.StatusPartialContent)
		f.send("GET /runs/key", nil, firstChunk).requireStatus(http.StatusPartialContent)
	})
}

func TestBucketCanDisableRangeGuard(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		setGuard := func(isDisabled bool) {
			update := client.BucketUpdate{IsRangeGuardDisabled: &isDisabled}
			require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, update))
			info, err := f.store.GetBucket(f.Context(), bucket)
			require.NoError(f, err)
			require.Equal(f, isDisabled, info.IsRangeGuardDisabled)
			time.Sleep(time.Second)
		}
		require.NoError(f, f.store.DeleteBucket(f.Context(), bucket))
		require.NoError(f, f.store.CreateBucket(f.Context(), bucket, client.BucketOptions{IsRangeGuardDisabled: true}))
		f.requireContent("/runs/key", f.overwriteKey())
		f.requireContinuation(f.overwriteKey())

		setGuard(false)
		f.send("HEAD /runs/key", nil).requireOK()
		content := f.overwriteKey()
		f.requireRefusal(laterRange)
		setGuard(true)
		f.requireContinuation(content)
	})
}
