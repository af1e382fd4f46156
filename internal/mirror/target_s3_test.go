package mirror_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/awssign"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

// interceptor may change a request, or return the status of a reply that replaces the store's. 0 forwards the request.
type interceptor func(*http.Request) (statusCode int)

// interceptRequests applies to the next mirror that writes to the site, which it reaches through the gateway.
func (s *site) interceptRequests(intercept interceptor) {
	s.usesS3 = true
	s.wrapConnection = func(store net.Conn) net.Conn {
		mirrorEnd, proxyEnd := net.Pipe()
		go proxyRequests(proxyEnd, store, intercept)
		return mirrorEnd
	}
}

func proxyRequests(peer, store net.Conn, intercept interceptor) {
	defer peer.Close()
	defer store.Close()
	for requests, responses := bufio.NewReader(peer), bufio.NewReader(store); ; {
		request, err := http.ReadRequest(requests)
		if err != nil {
			return
		}
		response := &http.Response{StatusCode: intercept(request), ProtoMajor: 1, ProtoMinor: 1, Request: request}
		if response.StatusCode != 0 {
			_, err = io.Copy(io.Discard, request.Body)
		} else if err = request.Write(store); err == nil {
			response, err = http.ReadResponse(responses, request) //nolint:bodyclose // Write closes it.
		}
		if (err != nil) || (response.Write(peer) != nil) || response.Close {
			return
		}
	}
}

func TestChangedCopyInS3StoreLosesItsStamp(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		files := map[string]string{"intact": generateContent(9 << 20), "large": generateContent(9 << 20), "small": "1"}
		directory := source.publishFiles("42", files)
		requireCatchUp(source, target, mirror.Options{})
		var readCount atomic.Int32
		target.interceptRequests(func(request *http.Request) int {
			if (request.Method == http.MethodGet) && strings.HasPrefix(request.URL.Path, "/runs/42") {
				readCount.Add(1)
			}
			return 0
		})
		requireCatchUp(source, target, mirror.Options{})
		require.Zero(t, readCount.Load(), "a comparison has read an unchanged copy")

		target.putWithOptions("42/small", "2", client.PutOptions{UserMetadata: target.statKey("42/small").UserMetadata})
		// The AWS CLI has as many parts as the mirror.
		options := client.UploadOptions{UserMetadata: target.statKey("42/large").UserMetadata}
		target.putInParts("42/large", options, files["large"][:8<<20], strings.Repeat("x", 1<<20))
		requireConflicts(source, target, mirror.Options{}, "42/large", "42/small")
		status := requireCatchUp(source, target, mirror.Options{ReplacesConflicts: true})
		require.EqualValues(t, 2, status.CopiedObjectCount)
		target.requireRun("42", directory)

		// Under some kinds of encryption, the ETag is no MD5.
		metadata := target.statKey("42/small").UserMetadata
		target.putWithOptions("42/small", "1", client.PutOptions{UserMetadata: metadata, ETag: "encrypted"})
		source.removeRun("42")
		mirrorDeletes(source, target)
		require.Empty(t, target.listKeys())
	})
}

func (s *site) putInParts(key string, options client.UploadOptions, contents ...string) {
	ctx := s.t.Context()
	upload, err := s.CreateUpload(ctx, bucket, key, options)
	require.NoError(s.t, err)
	var parts []client.PartInfo
	for index, content := range contents {
		staged, err := s.StagePart(
			ctx, bucket, key, upload.UploadID, index+1, strings.NewReader(content), client.PartOptions{})
		require.NoError(s.t, err)
		part, err := staged.Finish(ctx, client.CommitOptions{})
		require.NoError(s.t, err)
		parts = append(parts, part)
	}
	_, err = s.CompleteUpload(ctx, bucket, key, upload.UploadID, parts, client.CompleteOptions{})
	require.NoError(s.t, err)
}

func TestStampOfEarlierReleaseIsVerifiedBeforeOverwrite(t *testing.T) {
	runWithSites(t, func(_ *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("changed", "1")
		source.putText("intact", "1")
		requireCatchUp(source, target, mirror.Options{})
		for key, content := range map[string]string{"changed": "x", "intact": "1"} {
			metadata := map[string]string{"cpstore-mirror": target.statKey(key).UserMetadata["cpstore-mirror"]}
			target.putWithOptions(key, content, client.PutOptions{UserMetadata: metadata})
			source.putText(key, "2")
		}
		requireConflicts(source, target, mirror.Options{}, "changed")
		target.requireText("intact", "2")
	})
}

func TestStampOfEarlierReleaseIsVerifiedBeforeDelete(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("changed", "1")
		source.putText("intact", "1")
		requireCatchUp(source, target, mirror.Options{})
		for key, content := range map[string]string{"changed": "x", "intact": "1"} {
			metadata := map[string]string{"cpstore-mirror": target.statKey(key).UserMetadata["cpstore-mirror"]}
			target.putWithOptions(key, content, client.PutOptions{UserMetadata: metadata})
			source.deleteKey(key)
		}
		mirrorDeletes(source, target)
		require.Equal(t, []string{"changed"}, target.listKeys())
	})
}

func TestExpiresIsCopiedAsText(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		// The key is created with a put, and then replaced with an upload.
		for _, value := range []string{"0", "2030-01-01"} {
			source.putWithOptions("key", "1", client.PutOptions{SystemMetadata: map[string]string{"Expires": value}})
			requireCatchUp(source, target, mirror.Options{})
			require.Equal(t, value, target.statKey("key").SystemMetadata["Expires"])
		}
	})
}

func TestKeyThatS3StoreRefusesDelaysNoOther(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		keys := []string{"a", "b", "control\x1b/c", "z"}
		for _, key := range append(keys, "failing") {
			source.putText(key, "1")
		}
		source.putWithOptions("invalid", "1", client.PutOptions{UserMetadata: map[string]string{"no token": "1"}})
		target.interceptRequests(func(request *http.Request) int {
			if (request.Method == http.MethodPost) && (request.URL.Path == "/runs/failing") {
				return http.StatusInternalServerError
			}
			// The other writes are in progress when those two fail.
			time.Sleep(time.Second)
			return 0
		})
		status, err := catchUp(source, target, newDeleteOptions(t))
		require.ErrorContains(t, err, "HTTP cannot carry")
		require.EqualValues(t, 2, status.FailureCount)
		require.Equal(t, keys, target.listKeys())

		for _, key := range append(keys, "failing", "invalid") {
			source.deleteKey(key)
		}
		mirrorDeletes(source, target)
		require.Empty(t, target.listKeys())
	})
}

func TestThrottledS3StoreOnlyDelaysMirror(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		const keyCount = 40
		for index := range keyCount {
			source.putText(fmt.Sprint(index), "1")
		}
		options := newDeleteOptions(t)
		catchUpSlowly := func() mirror.Status {
			limiter := rate.NewLimiter(100, 5)
			target.interceptRequests(func(*http.Request) int {
				if !limiter.Allow() {
					return http.StatusServiceUnavailable
				}
				return 0
			})
			return requireCatchUp(source, target, options)
		}
		require.EqualValues(t, keyCount, catchUpSlowly().CopiedObjectCount)
		for index := range keyCount {
			source.deleteKey(fmt.Sprint(index))
		}
		require.EqualValues(t, keyCount, catchUpSlowly().PendingDeleteCount)
		time.Sleep(options.DeleteDelay)
		catchUpSlowly()
		require.Empty(t, target.listKeys())
	})
}

// The store answers 20 requests a second, as behind a slow link.
func TestRequestsToS3StoreFollowItsRate(t *testing.T) {
	runWithSites(t, func(_ *testing.T, source, target *site) {
		const fileCount, requestsPerSecond = 600, 20
		files := map[string]string{}
		for index := range fileCount {
			files[fmt.Sprint(index)] = "1"
		}
		directory := source.publishFiles("run", files)
		limiter := rate.NewLimiter(requestsPerSecond, 1)
		target.s3Timeout = 3 * time.Second
		target.interceptRequests(func(*http.Request) int {
			time.Sleep(limiter.Reserve().Delay())
			return 0
		})
		requireCatchUp(source, target, mirror.Options{})
		target.requireRun("run", directory)
	})
}

// Each copy takes over 3 s, however many are in flight.
func TestRequestsToDistantS3StoreGrowInNumber(t *testing.T) {
	const fileCount, initialRequestCount, connectionBytesPerSecond = 128, 16, 120 << 10
	for name, c := range map[string]struct {
		fileBytes     int
		roundTripTime time.Duration
		options       mirror.Options
	}{
		"several requests": {fileBytes: 1, roundTripTime: time.Second, options: mirror.Options{DeleteDelay: time.Hour}},
		"long body":        {fileBytes: 200 << 10, roundTripTime: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSites(t, func(t *testing.T, source, target *site) {
				files := map[string]string{}
				for index := range fileCount {
					files[fmt.Sprint(index)] = strings.Repeat("1", c.fileBytes)
				}
				source.publishFiles("run", files)
				var putCount, maxPutCount int
				var mutex sync.Mutex
				addPuts := func(count int) {
					mutex.Lock()
					defer mutex.Unlock()
					putCount += count
					maxPutCount = max(maxPutCount, putCount)
				}
				target.interceptRequests(func(request *http.Request) int {
					if request.Method == http.MethodPut {
						addPuts(1)
						defer addPuts(-1)
					}
					bodyDuration := time.Duration(request.ContentLength) * time.Second / connectionBytesPerSecond
					time.Sleep(c.roundTripTime + bodyDuration)
					return 0
				})
				requireCatchUp(source, target, c.options)
				require.Greater(t, maxPutCount, 2*initialRequestCount)
			})
		})
	}
}

func TestFileThatItsRunHasCopiedIsNoProblem(t *testing.T) {
	runWithSites(t, func(_ *testing.T, source, target *site) {
		source.publishFiles("run", map[string]string{"file": "1"})
		startTime := time.Now()
		target.interceptRequests(func(request *http.Request) int {
			// The file's own batch fails, before its run copies it.
			if strings.Contains(request.URL.String(), "manifest") {
				time.Sleep(10 * time.Second)
			}
			isPut := (request.Method == http.MethodPut) && strings.HasSuffix(request.URL.Path, "/file")
			if isPut && (time.Since(startTime) < 5*time.Second) {
				return http.StatusPreconditionFailed
			}
			return 0
		})
		requireCatchUp(source, target, mirror.Options{})
	})
}

// stalledReplyConnection passes no byte of a reply from stalledText on, until it is closed.
type stalledReplyConnection struct {
	net.Conn
	stalledText []byte
	closed      chan struct{}
	closeOnce   *sync.Once
}

func (c stalledReplyConnection) Read(destination []byte) (int, error) {
	// The headers and the first bytes of the body still arrive.
	readCount, err := c.Conn.Read(destination[:min(len(destination), 1000)])
	if bytes.Contains(destination[:readCount], c.stalledText) {
		<-c.closed
		return 0, net.ErrClosed
	}
	return readCount, err
}

func (c stalledReplyConnection) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// requireOutage runs a mirror, which must fail by itself.
func requireOutage(source, target *site) {
	m, closeAll := newMirror("mirror", source, target, mirror.Options{})
	defer closeAll()
	ctx, cancel := context.WithTimeout(source.t.Context(), 5*time.Minute)
	defer cancel()
	require.ErrorIs(source.t, m.CatchUp(ctx), client.ErrUnavailable)
	require.NoError(source.t, ctx.Err())
}

func TestStalledS3StoreIsAnOutage(t *testing.T) {
	runWithSites(t, func(_ *testing.T, source, target *site) {
		target.s3Timeout = 250 * time.Millisecond
		source.putText("key", generateContent(100_000))
		released := make(chan struct{})
		defer close(released)
		target.interceptRequests(func(request *http.Request) int {
			if request.URL.Path == "/runs/key" && (request.Method == http.MethodPut) {
				<-released
			}
			return 0
		})
		requireOutage(source, target)

		target.putText("key", generateContent(99_000)+strings.Repeat("stalled ", 125))
		target.wrapConnection = func(connection net.Conn) net.Conn {
			return stalledReplyConnection{connection, []byte("stalled"), make(chan struct{}), &sync.Once{}}
		}
		requireOutage(source, target)
	})
}

func TestFailedRepetitionProvesNoCondition(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		source.putText("a", "1")
		// This object is copied after the batch.
		source.putText("b", generateContent(5<<20))
		var putCount atomic.Int32
		target.interceptRequests(func(request *http.Request) int {
			switch {
			case (request.Method != http.MethodPut) || (request.URL.Path == "/runs"):
				return 0
			case (request.URL.Path == "/runs/a") && (putCount.Add(1) > 1):
				return http.StatusInternalServerError
			}
			return http.StatusOK
		})
		_, err := catchUp(source, target, mirror.Options{})
		require.ErrorContains(t, err, "ignores If-None-Match")
	})
}

func TestSweepAbortsUploadsBeyondOnePage(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("a+b", "1")
		requireCatchUp(source, target, mirror.Options{})
		var creators sync.WaitGroup
		for range 1001 {
			creators.Go(func() { _, _ = target.CreateUpload(t.Context(), bucket, "a+b", client.UploadOptions{}) })
		}
		creators.Wait()
		source.deleteKey("a+b")
		var abortCount atomic.Int32
		options := newDeleteOptions(t)
		requireCatchUp(source, target, options)
		time.Sleep(options.DeleteDelay)
		var abortCountAtDelete atomic.Int32
		target.interceptRequests(func(request *http.Request) int {
			if (request.Method == http.MethodDelete) && request.URL.Query().Has("uploadId") {
				abortCount.Add(1)
			} else if request.Method == http.MethodDelete {
				abortCountAtDelete.Store(abortCount.Load())
			}
			return 0
		})
		requireCatchUp(source, target, options)
		require.EqualValues(t, 1001, abortCountAtDelete.Load())
	})
}

// ignoreEncodingType makes the gateway reply to the next mirror as a store without the parameter encoding-type does.
func (s *site) ignoreEncodingType() {
	config := s.NewClientConfig("mirror")
	credentials := aws.Credentials{AccessKeyID: config.AccessKey, SecretAccessKey: config.SecretKey}
	s.interceptRequests(func(request *http.Request) int {
		query := request.URL.Query()
		if !query.Has("encoding-type") {
			return 0
		}
		query.Del("encoding-type")
		request.URL.RawQuery = query.Encode()
		payloadHash := request.Header.Get("X-Amz-Content-Sha256")
		assert.NoError(s.t, v4.NewSigner().SignHTTP(
			s.t.Context(), credentials, request, payloadHash, "s3", awssign.DefaultRegion, time.Now()))
		return 0
	})
}

func TestListedKeysAreDecodedOnlyWithEncodingTypeInReply(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		// A lookup lists the target only for at least minKeysPerListing keys.
		keys := []string{"100%", "a b", "a+b"}
		for index := range 20 {
			keys = append(keys, fmt.Sprint("b%41+", index))
		}
		for _, key := range keys {
			source.putText(key, "1")
		}
		options := newDeleteOptions(t)
		catchUpWithoutEncoding := func() mirror.Status {
			target.ignoreEncodingType()
			return requireCatchUp(source, target, options)
		}
		require.EqualValues(t, len(keys), catchUpWithoutEncoding().CopiedObjectCount)
		require.Zero(t, catchUpWithoutEncoding().CopiedObjectCount)
		require.Zero(t, requireCatchUp(source, target, options).CopiedObjectCount)

		upload, err := target.CreateUpload(t.Context(), bucket, "a+b", client.UploadOptions{})
		require.NoError(t, err)
		for _, key := range keys {
			source.deleteKey(key)
		}
		require.EqualValues(t, len(keys), catchUpWithoutEncoding().PendingDeleteCount)
		time.Sleep(options.DeleteDelay)
		catchUpWithoutEncoding()
		require.Empty(t, target.listKeys())
		_, err = target.GetUpload(t.Context(), bucket, "a+b", upload.UploadID)
		require.ErrorIs(t, err, client.ErrUploadNotFound)
	})
}

// HeadObject hides tags from an access key without s3:GetObjectTagging, so the mirror could never remove them.
func TestTagsAreNotWrittenWithoutPermissionToReadThem(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		target.usesS3 = true
		source.putText("key", "1")
		requireCatchUp(source, target, mirror.Options{})
		tags := map[string]string{"consent": "given"}
		require.NoError(t, source.SetTags(t.Context(), bucket, "key", tags))
		target.interceptRequests(func(request *http.Request) int {
			if (request.Method == http.MethodGet) && request.URL.Query().Has("tagging") {
				return http.StatusForbidden
			}
			return 0
		})
		requireConflicts(source, target, mirror.Options{}, "key")
		require.Empty(t, target.statKey("key").Tags)

		requireCatchUp(source, target, mirror.Options{})
		require.Equal(t, tags, target.statKey("key").Tags)
	})
}
