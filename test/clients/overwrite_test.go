//go:build clients

package clients

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const overwrittenKey = "run/reads.bam"

// alternatingProxy forwards requests to two gateways in turn, one at a time up to the response header.
type alternatingProxy struct {
	gateways []string
	mutex    sync.Mutex
	// hook runs before the request that finds remainingCount at 0.
	hook           func()
	remainingCount int
	requestCount   int
	// hasUnconditionalRange is set by a range without If-Match, which only the range guard protects.
	hasUnconditionalRange atomic.Bool
}

func (p *alternatingProxy) RoundTrip(request *http.Request) (*http.Response, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.remainingCount == 0 && p.hook != nil {
		p.hook()
		p.hook = nil
	}
	p.remainingCount--
	p.requestCount++
	for rangeName, conditionName := range map[string]string{
		"Range": "If-Match", "X-Amz-Copy-Source-Range": "X-Amz-Copy-Source-If-Match",
	} {
		if (request.Header.Get(rangeName) != "") && (request.Header.Get(conditionName) == "") {
			p.hasUnconditionalRange.Store(true)
		}
	}
	request.URL.Host = p.gateways[p.requestCount%len(p.gateways)]
	return http.DefaultTransport.RoundTrip(request)
}

// setHook runs hook after requestCount more requests. It reports whether the previous hook has run.
func (p *alternatingProxy) setHook(requestCount int, hook func()) (hasRun bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasRun = p.hook == nil
	p.hook = hook
	p.remainingCount = requestCount
	return hasRun
}

// transfer reads overwrittenKey with several requests.
type transfer struct {
	// script gets the endpoint, the object's URL and the output file as $1, $2 and $3.
	script string
	// outputKey is set if the output is an object.
	outputKey string
	// sendsIfMatch is what docs/reference/s3.md says of the tool's ranges.
	sendsIfMatch bool
	// generateVersion returns a content and the output for it. By default both are the same random bytes.
	generateVersion func(f *fixture, index int) (content, output []byte)
}

var transfers = map[string]transfer{
	"aws-debian-cp":   {script: `/usr/bin/aws --endpoint-url $1 s3 cp $2 $3`},
	"aws-debian-sync": {script: `/usr/bin/aws --endpoint-url $1 s3 sync ${2%/*} ${3%/*}`},
	"aws-debian-copy": {script: `/usr/bin/aws --endpoint-url $1 s3 cp $2 ${2%/*}/copy`, outputKey: "run/copy"},
	"aws-current-cp":  {script: `"$TOOLS"/clients/bin/aws --endpoint-url $1 s3 cp $2 $3`, sendsIfMatch: true},
	"s5cmd-cp":        {script: `"$TOOLS"/clients/bin/s5cmd --endpoint-url $1 cp --part-size 6 $2 $3`},
	"s5cmd-wildcard":  {script: `"$TOOLS"/clients/bin/s5cmd --endpoint-url $1 cp --part-size 6 "${2%/*}/*" ${3%/*}/`},
	"rclone-copy": {script: `"$TOOLS"/clients/bin/rclone --s3-provider Other --s3-env-auth --s3-endpoint $1 \
		--retries 1 --multi-thread-cutoff 6M --multi-thread-chunk-size 6M copyto :s3:${2#s3://} $3`},
	"rclone-directory": {script: `"$TOOLS"/clients/bin/rclone --s3-provider Other --s3-env-auth --s3-endpoint $1 \
		--retries 1 --multi-thread-cutoff 6M --multi-thread-chunk-size 6M copy :s3:$(dirname ${2#s3://}) ${3%/*}`},
	"boto3-download": {script: `"$TOOLS"/boto3/bin/python -c "import boto3
boto3.client('s3', endpoint_url='$1').download_file(*'${2#s3://}'.split('/', 1), '$3')"`, sendsIfMatch: true},
	"pyarrow-read": {script: `"$TOOLS"/pyarrow/bin/python -c "import pyarrow.fs, shutil
with pyarrow.fs.S3FileSystem(endpoint_override='$1').open_input_file('${2#s3://}') as source:
    with open('$3', 'wb') as output: shutil.copyfileobj(source, output, 6 << 20)"`},
	"s3fs-get": {
		script: `"$TOOLS"/s3fs/bin/python -c "import s3fs
s3fs.S3FileSystem(endpoint_url='$1').get_file('$2', '$3')"`,
		generateVersion: generateS3fsVersion,
	},
	"s3fs-cat": {
		script: `"$TOOLS"/s3fs/bin/python -c "import s3fs
open('$3', 'wb').write(s3fs.S3FileSystem(endpoint_url='$1').cat_file('$2'))"`,
		generateVersion: generateS3fsVersion,
	},
	"samtools-regions": {
		script: `HTS_S3_HOST=${1#http://} HTS_S3_ADDRESS_STYLE=path \
			/usr/bin/samtools view -X s3+http${2#s3} local.bam.bai ` + samtoolsRegions + ` >$3`,
		generateVersion: generateBAMVersion,
	},
}

// samtoolsRegions descend, since htslib sends no request for a short seek forward.
const samtoolsRegions = "chr1:300000-301000 chr1:200000-201000 chr1:100000-101000"

// generateBAMVersion returns uncompressed files with equal offsets, in which samtools detects no splice.
func generateBAMVersion(f *fixture, index int) (content, output []byte) {
	header, alignments := generateSAM()
	records := strings.ReplaceAll(strings.Join(alignments[:20_000], ""), "read", fmt.Sprintf("v%d.", index))
	f.writeFile("local.sam", []byte(header+records))
	samtools := f.newTool("/usr/bin/samtools")
	content = []byte(samtools.run("view", "-u", "local.sam"))
	samtools.run("index", f.writeFile("local.bam", content))
	return content, []byte(samtools.run(strings.Fields("view local.bam " + samtoolsRegions)...))
}

// generateRandomVersion varies the size, so that a reader with an outdated size truncates the object.
func generateRandomVersion(_ *fixture, index int) (content, output []byte) {
	content = testutil.GenerateBytes(17<<20 + index*1000)
	return content, content
}

// generateS3fsVersion returns three chunks of s3fs.
func generateS3fsVersion(_ *fixture, index int) (content, output []byte) {
	content = testutil.GenerateBytes(101<<20 + index*1000)
	return content, content
}

// execute returns the output, or an error with the tool's messages.
func (tr transfer) execute(f *fixture, endpoint string) ([]byte, error) {
	directory := f.TempDir()
	defer os.RemoveAll(directory)
	outputPath := filepath.Join(directory, filepath.Base(overwrittenKey))
	shell := f.newTool("/bin/sh", "-c", tr.script, "sh")
	result := shell.execute([]string{endpoint, f.getURL(overwrittenKey), outputPath})
	if result.ExitCode != 0 {
		return nil, fmt.Errorf("exit code %d: %s", result.ExitCode, result.Stderr)
	}
	if tr.outputKey != "" {
		return f.readObject(tr.outputKey), nil
	}
	output, err := os.ReadFile(outputPath)
	require.NoError(f, err)
	return output, nil
}

// TestOverwriteDuringTransfer overwrites the object before each request of a transfer in turn.
// With -v it prints the result for each request index.
func TestOverwriteDuringTransfer(t *testing.T) {
	cluster := testcluster.Start(t, func(options *devcluster.Options) { options.GatewayCount = 2 })
	store := cluster.NewClient()
	for name, tr := range transfers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testOverwrites(newFixture(t, cluster, store, "http", name), tr)
		})
	}
}

func testOverwrites(f *fixture, tr transfer) {
	f.environment = append(f.environment, "TOOLS="+f.getToolsDirectory())
	proxy := &alternatingProxy{gateways: f.cluster.S3Endpoints}
	server := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.Out.URL.Scheme = "http" },
		Transport: proxy,
		// Tools abandon requests after a refusal or a seek.
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo),
	})
	defer server.Close()
	if tr.generateVersion == nil {
		tr.generateVersion = generateRandomVersion
	}
	oldContent, oldOutput := tr.generateVersion(f, 0)
	newContent, newOutput := tr.generateVersion(f, 1)

	var results []string
	for requestIndex := 0; ; requestIndex++ {
		f.putNatively("", files{overwrittenKey: oldContent})
		proxy.setHook(requestIndex, func() { f.putNatively("", files{overwrittenKey: newContent}) })
		output, err := tr.execute(f, server.URL)
		isOverwritten := proxy.setHook(0, nil)
		result := "mixed"
		switch {
		case err != nil:
			result = "failed"
		case bytes.Equal(output, oldOutput):
			result = "old"
		case bytes.Equal(output, newOutput):
			result = "new"
		}
		if !isOverwritten {
			require.Equal(f, "old", result, "a transfer without an overwrite: %v", err)
			break
		}
		results = append(results, result)
		output, err = tr.execute(f, server.URL)
		require.NoError(f, err, "a transfer that starts after the overwrite")
		require.True(f, bytes.Equal(output, newOutput), "a transfer that starts after the overwrite has another output")
	}
	f.Log(f.Name(), results)
	assert.NotContains(f, results, "mixed")
	assert.Equal(f, "new", results[0])
	assert.Equal(f, tr.sendsIfMatch, !proxy.hasUnconditionalRange.Load(), "every range has If-Match")
	assert.GreaterOrEqual(f, len(results), 4, "request count")
}
