//go:build clients

// Package clients runs real S3 clients against a local cluster. `make test-clients` installs them.
package clients

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func TestClients(t *testing.T) {
	tests := map[string]func(*fixture){
		"aws-current": func(f *fixture) { testAWSCLI(f, f.findTool("clients/bin/aws")) },
		"aws-debian":  func(f *fixture) { testAWSCLI(f, "/usr/bin/aws") },
		"boto3":       testBoto3,
		"s3fs":        testS3FS,
		"pyarrow":     testPyArrow,
		"rclone":      testRclone,
		"s5cmd":       testS5cmd,
		"mc":          testMinIOClient,
		"s3fs-fuse":   testS3FSFuse,
		"s3cmd":       testS3cmd,
		"restic":      testRestic,
		"aws-crt":     testAWSCRT,
		"javascript":  testJavaScriptSDK,
		"curl":        testCurl,
		"duckdb":      testDuckDBRequests,
		"igv":         testIGV,
		"samtools":    testSamtools,
	}
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			cluster := testcluster.Start(t, func(options *devcluster.Options) {
				options.TLS = scheme == "https"
				options.GatewayCount = 2
			})
			store := cluster.NewClient()
			for name, test := range tests {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					test(newFixture(t, cluster, store, scheme, name))
				})
			}
		})
	}
}

// fixture gives one client a bucket, a working directory and an environment that names only the local cluster.
type fixture struct {
	*testing.T
	cluster *testcluster.Cluster
	// store is the native client, which checks what the S3 client did.
	store                    *client.Client
	scheme, endpoint, bucket string
	directory, caPath        string
	environment              []string
}

func newFixture(t *testing.T, cluster *testcluster.Cluster, store *client.Client, scheme, bucket string) *fixture {
	f := &fixture{T: t, cluster: cluster, store: store, scheme: scheme,
		endpoint: scheme + "://" + cluster.S3Endpoints[0],
		bucket:   "test-" + bucket, directory: t.TempDir()}
	require.NoError(t, store.CreateBucket(t.Context(), f.bucket, client.BucketOptions{}))
	f.environment = []string{
		"PATH=/usr/bin:/bin", "HOME=" + f.directory, "LC_ALL=C.UTF-8", "PYTHONDONTWRITEBYTECODE=1",
		"AWS_ACCESS_KEY_ID=" + cluster.AccessKey, "AWS_SECRET_ACCESS_KEY=" + cluster.SecretKey,
		"AWS_DEFAULT_REGION=us-east-1", "AWS_REGION=us-east-1", "AWS_ENDPOINT_URL=" + f.endpoint,
		"AWS_EC2_METADATA_DISABLED=true", "AWS_PAGER=",
		// A retry would hide a failed request.
		"AWS_MAX_ATTEMPTS=1",
	}
	if scheme == "https" {
		f.caPath = f.writeFile("ca.pem", []byte(cluster.ClientConfig.CACertificate))
		f.environment = append(f.environment, "AWS_CA_BUNDLE="+f.caPath, "SSL_CERT_FILE="+f.caPath)
	}
	return f
}

func (f *fixture) getToolsDirectory() string {
	directory, err := filepath.Abs(filepath.Join("..", "..", ".tools"))
	require.NoError(f, err)
	return directory
}

func (f *fixture) findTool(relativePath string) string {
	path := filepath.Join(f.getToolsDirectory(), relativePath)
	require.FileExists(f, path, "run make test-clients")
	return path
}

// tool is the start of a command line.
type tool struct {
	fixture *fixture
	prefix  []string
}

func (f *fixture) newTool(prefix ...string) tool { return tool{f, prefix} }

// crtRaceMessage is the AWS CLI's error if its CRT client ends a transfer before s3transfer has recorded the request.
const crtRaceMessage = "'NoneType' object has no attribute 'result'"

// hasOnlyCRTRaceErrors reports whether stderr has crtRaceMessage, and no transfer that has failed without it.
func hasOnlyCRTRaceErrors(stderr string) bool {
	for line := range strings.Lines(stderr) {
		if strings.Contains(line, " failed: ") && !strings.Contains(line, crtRaceMessage) {
			return false
		}
	}
	return strings.Contains(stderr, crtRaceMessage)
}

// execute repeats a command that has failed only in that race, which no server can cause or prevent.
func (t tool) execute(arguments []string) (output testcluster.Output) {
	const maxTryCount = 5
	for range maxTryCount {
		output = t.executeOnce(arguments)
		if !hasOnlyCRTRaceErrors(output.Stderr) {
			break
		}
	}
	return output
}

func (t tool) executeOnce(arguments []string) testcluster.Output {
	command := exec.CommandContext(t.fixture.Context(), t.prefix[0], t.prefix[1:]...)
	command.Args = append(command.Args, arguments...)
	command.Dir = t.fixture.directory
	command.Env = t.fixture.environment
	return testcluster.RunCommand(t.fixture, command)
}

// run requires exit code 0 and returns the standard output.
func (t tool) run(arguments ...string) string {
	t.fixture.Helper()
	output := t.execute(arguments)
	require.Zero(t.fixture, output.ExitCode, "%s %q: %.2000s%s", t.prefix[0], arguments, output.Stdout, output.Stderr)
	return output.Stdout
}

// requireFailure requires a failure whose standard error matches pattern.
func (t tool) requireFailure(pattern string, arguments ...string) {
	t.fixture.Helper()
	output := t.execute(arguments)
	require.NotZero(t.fixture, output.ExitCode, "%s %q", t.prefix[0], arguments)
	require.Regexp(t.fixture, regexp.MustCompile(pattern), output.Stderr)
}

func (f *fixture) getURL(key string) string { return "s3://" + f.bucket + "/" + key }

func (f *fixture) writeFile(relativePath string, content []byte) string {
	path := filepath.Join(f.directory, relativePath)
	require.NoError(f, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(f, os.WriteFile(path, content, 0o600))
	return path
}

// files maps relative paths to contents.
type files map[string][]byte

// writeRun writes the directory "run": an empty file, names that need escaping, and a file of several parts.
func (f *fixture) writeRun() files {
	run := files{
		"_SUCCESS": {}, "ACGT+TGCA.fastq": testutil.GenerateBytes(100), "b%az": testutil.GenerateBytes(5000),
		"lane 1/échantillon <a&b>.idx": testutil.GenerateBytes(64 << 10),
		"reads.bam":                    testutil.GenerateBytes(21<<20 + 13),
	}
	for index := range 20 {
		run[fmt.Sprintf("index/%02d.idx", index)] = testutil.GenerateBytes(64 << 10)
	}
	for path, content := range run {
		// LastModified has whole seconds, so a file from the second of its upload would look newer than its object.
		require.NoError(
			f, os.Chtimes(f.writeFile(filepath.Join("run", path), content), time.Time{}, time.Now().Add(-time.Minute)),
		)
	}
	return run
}

func (f *fixture) requireEqualFiles(expected, actual files) {
	f.Helper()
	for path, content := range expected {
		stored, exists := actual[path]
		require.True(f, exists, "%q is missing", path)
		require.True(f, bytes.Equal(content, stored), "%q differs", path)
	}
	require.Equal(f, len(expected), len(actual), "file count")
}

// requireDirectory compares a directory of the working directory with expected.
func (f *fixture) requireDirectory(name string, expected files) {
	f.Helper()
	root := os.DirFS(filepath.Join(f.directory, name))
	actual := files{}
	require.NoError(f, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			actual[path], err = fs.ReadFile(root, path)
		}
		return err
	}))
	f.requireEqualFiles(expected, actual)
}

// requireStored compares the objects under prefix, read natively, with expected.
func (f *fixture) requireStored(prefix string, expected files) {
	f.Helper()
	actual := files{}
	for entry, err := range f.store.List(f.Context(), f.bucket, client.ListOptions{Prefix: prefix}) {
		require.NoError(f, err)
		actual[strings.TrimPrefix(entry.Key, prefix)] = f.readObject(entry.Key)
	}
	f.requireEqualFiles(expected, actual)
}

func (f *fixture) readObject(key string) []byte {
	reader, err := f.store.Get(f.Context(), f.bucket, key, client.GetOptions{})
	require.NoError(f, err)
	defer reader.Close()
	content, err := io.ReadAll(reader)
	require.NoError(f, err)
	return content
}

// putNatively stores run under prefix with the native client.
func (f *fixture) putNatively(prefix string, run files) {
	for path, content := range run {
		_, err := f.store.Put(f.Context(), f.bucket, prefix+path, bytes.NewReader(content), client.PutOptions{})
		require.NoError(f, err)
	}
}
