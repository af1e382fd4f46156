package gateway_test

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	awsCopyAgent = "aws-cli/2.9.19 Python/3.11.2 Linux/6.1 prompt/off command/s3.cp"
	s5cmdAgent   = "aws-sdk-go/1.44.298 (go1.23.4; linux; amd64) S3Manager"
	htslibAgent  = "htslib/1.16 libcurl/7.88.1"
	rcloneAgent  = "rclone/v1.73.3"

	firstRange = "Range: bytes=0-99"
	laterRange = "Range: bytes=100-199"
)

// overwriteKey stores new content under runs/key with the native client.
func (f *fixture) overwriteKey() []byte {
	content := testutil.GenerateBytes(300 << 10)
	_, err := f.store.Put(f.Context(), bucket, "key", bytes.NewReader(content), client.PutOptions{})
	require.NoError(f, err)
	return content
}

// requireContinuation and requireRefusal use the second gateway, and the tests open the key on the first.
func (f *fixture) requireContinuation(content []byte, headers ...string) {
	f.Helper()
	response := f.viaGateway(1).send("GET /runs/key", nil, append(headers, laterRange)...)
	require.Equal(f, content[100:200], response.requireStatus(http.StatusPartialContent).body)
}

func (f *fixture) requireRefusal(headers ...string) {
	f.Helper()
	response := f.viaGateway(1).send("GET /runs/key", nil, headers...)
	response.requireError(http.StatusPreconditionFailed, "PreconditionFailed")
}

func TestRangeNeverContinuesInAnotherVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := f.overwriteKey()
		// Each opening request but the first follows a refusal, as for a tool that starts after the overwrite.
		for _, opening := range [][]string{
			{"GET /runs?list-type=2"},
			{"HEAD /runs/key"},
			{"GET /runs/key"},
			{"GET /runs/key", firstRange},
			{"GET /runs/key", "Range: bytes=-8"},
			{"GET /runs/key?partNumber=1"},
			{"GET /runs/key?attributes", "X-Amz-Object-Attributes: ObjectSize"},
			{"GET /runs"},
		} {
			require.Less(f, f.send(opening[0], nil, opening[1:]...).status, http.StatusMultipleChoices)
			f.requireContinuation(content)
			content = f.overwriteKey()
			f.requireRefusal(laterRange)
			f.requireRefusal(laterRange, "If-Match: *")
			f.requireRefusal("Range: bytes=999999-")
			f.send("GET /runs/key?partNumber=2", nil).requireStatus(http.StatusPreconditionFailed)
		}
	})
}

func TestRangeIsNotRefusedWithoutCause(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		// A reader that never opens the key has no session.
		f.requireContinuation(f.overwriteKey())
		content := f.overwriteKey()
		f.requireContinuation(content)

		f.send("HEAD /runs/key", nil)
		writer := f.withUserAgent("writer")
		writer.put("/runs/key", content)
		f.requireContinuation(content)

		content = testutil.GenerateBytes(200)
		writer.put("/runs/key", content)
		f.requireContinuation(content, "If-Match: "+computeETag(content))
		f.requireContinuation(content, "If-Range: "+computeETag(content))
		f.requireRefusal(laterRange)
	})
}

func TestOnlyTheSameReaderReopensKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f = f.withUserAgent(awsCopyAgent)
		f.overwriteKey()
		f.send("HEAD /runs/key", nil)
		content := f.overwriteKey()
		for _, other := range []*fixture{
			f.withGrants(admin.Grant{Bucket: bucket, CanRead: true}),
			f.withUserAgent(boto3Agent),
			f.withUserAgent(awsCopyAgent + " exec-env/job-2"),
			f.withUserAgent(strings.Replace(awsCopyAgent, "s3.cp", "s3.ls", 1)),
		} {
			other.send("HEAD /runs/key", nil)
			other.requireContinuation(content)
		}
		f.dialFrom("other-host").sendHeader("GET /runs/key").receive().requireOK()
		f.requireRefusal(laterRange)
	})
}

func TestOwnWriteReopensKeyExceptForTools(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(200)
		f.put("/runs/source", content)
		for _, write := range []func(){
			func() { f.put("/runs/key", content) },
			func() { f.put("/runs/key", nil, sourceHeader) },
			func() { f.send("POST "+f.stageUpload("/runs/key", [][]byte{content}), formatCompletion(content)) },
		} {
			f.requireContent("/runs/key", f.overwriteKey())
			write()
			f.requireContinuation(content)
		}
		for _, userAgent := range []string{awsCopyAgent, s5cmdAgent, htslibAgent, rcloneAgent} {
			tool := f.withUserAgent(userAgent)
			tool.requireContent("/runs/key", f.overwriteKey())
			tool.put("/runs/key", content)
			tool.requireRefusal(laterRange)
		}
	})
}

func TestFirstRangeDoesNotReopenKeyForToolsThatKnowSize(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := f.overwriteKey()
		f.withUserAgent(awsCopyAgent).requireContinuation(content)
		f.withUserAgent(rcloneAgent).requireContinuation(content)
		f.withUserAgent(cppSDKAgent).send("HEAD /runs/key", nil)
		f.overwriteKey()
		for _, userAgent := range []string{awsCopyAgent, rcloneAgent, cppSDKAgent} {
			f.withUserAgent(userAgent).requireRefusal(firstRange)
		}
	})
}

func TestPartCopyDoesNotTruncateLongerVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/source", []byte("short"))
		f.send("HEAD /runs/source", nil)
		f.withUserAgent("writer").put("/runs/source", []byte("much longer"))
		f.copyPart(f.createUpload("/runs/copy"), 1, 0, 5).requireStatus(http.StatusPreconditionFailed)
	})
}

func TestReadSessionSurvivesBucketDeletionAndSmallGets(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.requireContent("/runs/key", f.overwriteKey())
		f.send("DELETE /runs/key", nil)
		f.send("DELETE /runs", nil).requireStatus(http.StatusNoContent)
		f.put("/runs", nil)
		f.withUserAgent("writer").put("/runs/key", make([]byte, 200))
		// A simulated server holds 8,192 sessions.
		for index := range 20_000 {
			f.withUserAgent(fmt.Sprint(index)).send("HEAD /runs/key", nil)
		}
		f.requireRefusal(laterRange)
	})
}

func TestReadSessionSurvivesLeaderChanges(t *testing.T) {
	faults := map[string]func(*fixture){
		"power loss": func(f *fixture) { f.getLeader("key").PowerOff() },
		"rolling restart": func(f *fixture) {
			for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
				require.NoError(f, node.Shutdown())
				require.NoError(f, node.Start())
				f.cluster.WaitUntilReady()
			}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				restarted := f.withUserAgent("restarted")
				f.requireContent("/runs/key", f.overwriteKey())
				restarted.send("HEAD /runs/key", nil)
				content := f.overwriteKey()
				restarted.send("HEAD /runs/key", nil)
				time.Sleep(50 * time.Millisecond)
				injectFault(f)
				f.requireRefusal(laterRange)
				restarted.requireContinuation(content)
			})
		})
	}
}
