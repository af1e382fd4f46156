//go:build clients

package clients

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// minioTarget mirrors the bucket of a fixture to a MinIO server with one drive.
type minioTarget struct {
	*fixture
	configPath string
	// mc has the server as its alias "minio".
	mc tool
}

func startMinIOTarget(t *testing.T) *minioTarget {
	const accessKey, secretKey = "mirror", "mirror-secret"
	cluster := testcluster.Start(t, nil)
	f := newFixture(t, cluster, cluster.NewClient(), "http", "mirror")
	address := fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t))
	server := exec.CommandContext(t.Context(), f.findTool("minio/bin/minio"),
		"server", "--quiet", "--address", address, filepath.Join(f.directory, "drive"))
	server.Env = []string{
		"HOME=" + f.directory, "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
	}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	healthURL := "http://" + address + "/minio/health/cluster"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, healthURL, nil)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		response, err := http.DefaultClient.Do(request)
		return (err == nil) && (response.Body.Close() == nil) && (response.StatusCode == http.StatusOK)
	}, time.Minute, 100*time.Millisecond, "MinIO does not start")
	f.environment = append(f.environment, fmt.Sprintf("MC_HOST_minio=http://%s:%s@%s", accessKey, secretKey, address))
	config := fmt.Sprintf("[s3]\nendpoint = 'http://%s'\naccess_key = %q\nsecret_key = %q\n",
		address, accessKey, secretKey)
	return &minioTarget{
		fixture: f, configPath: f.writeFile("target.toml", []byte(config)), mc: f.newTool(f.findTool("clients/bin/mc")),
	}
}

func (m *minioTarget) runMirror(expectedExitCode int, flags ...string) testcluster.Output {
	m.Helper()
	output := m.cluster.Run(nil, append([]string{"mirror", m.bucket, "--target-config", m.configPath}, flags...)...)
	require.Equal(m, expectedExitCode, output.ExitCode, output.Stderr)
	return output
}

// mirrorDeletes runs the two sweeps that a delete needs.
func (m *minioTarget) mirrorDeletes() {
	flags := []string{"--delete-after", "1s", "--state-dir", filepath.Join(m.directory, "state")}
	m.runMirror(0, flags...)
	time.Sleep(2 * time.Second)
	m.runMirror(0, flags...)
}

func (m *minioTarget) getPath(key string) string { return "minio/" + m.bucket + "/" + key }

func TestMirrorToMinIO(t *testing.T) {
	m := startMinIOTarget(t)
	run := m.writeRun()
	m.cluster.RunSuccessfully("publish", filepath.Join(m.directory, "run"), m.bucket+"/42")
	m.putNatively("", files{"changed": []byte("1"), "deleted": []byte("1")})
	m.runMirror(0)
	run["manifest.json"] = m.readObject("42/manifest.json")
	m.mc.run("mirror", m.getPath("42"), "copy")
	m.requireDirectory("copy", run)

	m.putNatively("", files{"changed": []byte("2"), "created": []byte("3"), "empty": {}})
	m.cluster.RunSuccessfully("rm", m.bucket+"/deleted")
	m.cluster.RunSuccessfully("rm", "--recursive", m.bucket+"/42")
	m.mirrorDeletes()
	m.mc.run("mirror", m.getPath(""), "remaining")
	m.requireDirectory("remaining", files{"changed": []byte("2"), "created": []byte("3"), "empty": {}})

	// MinIO lists none of these keys, since "changed" is an object.
	hidden := files{}
	for index := range 40 {
		hidden[fmt.Sprint(index)] = []byte("hidden")
	}
	m.putNatively("changed/", hidden)
	m.runMirror(0)
	require.Contains(t, m.runMirror(0).Stdout, "copied 0 objects")

	m.mc.run("cp", m.writeFile("other", []byte("other")), m.getPath("changed"))
	require.Contains(t, m.runMirror(4).Stderr, "other content")
	m.runMirror(0, "--overwrite")
	require.Equal(t, "2", m.mc.run("cat", m.getPath("changed")))

	m.putNatively("/", files{"key": []byte("1")})
	require.Contains(t, m.runMirror(1).Stderr, `would store it as "key"`)
	m.mc.requireFailure("does not exist", "stat", m.getPath("key"))
}

// After a key of run-42/, MinIO counts those of run-42-repeat/ toward its page, and reports the end too early.
func TestMirrorToMinIOBesideRunWithLongerName(t *testing.T) {
	m := startMinIOTarget(t)
	for index := range 1200 {
		m.writeFile(fmt.Sprintf("tiles/lane-%d/%04d", index%2, index), []byte("tile"))
	}
	for _, name := range []string{"run-42-repeat", "run-42", "run-420"} {
		m.cluster.RunSuccessfully("publish", filepath.Join(m.directory, "tiles"), m.bucket+"/"+name)
		m.runMirror(0)
		m.mc.run("stat", m.getPath(name+"/manifest.json"))
	}
	m.cluster.RunSuccessfully("rm", "--recursive", m.bucket+"/run-42")
	m.cluster.RunSuccessfully("rm", "--recursive", m.bucket+"/run-420")
	m.mirrorDeletes()
	for _, name := range []string{"run-42/", "run-420/"} {
		require.Empty(t, m.mc.run("ls", "--recursive", m.getPath(name)), name)
	}
}

// MinIO appends the object after the runs to the page that it has cut short, which then has a gap.
func TestMirrorToMinIOBeforeObjectAfterRuns(t *testing.T) {
	m := startMinIOTarget(t)
	for index := range 1200 {
		m.writeFile(fmt.Sprintf("tiles/%04d", index), []byte("tile"))
	}
	for _, name := range []string{"run-42-repeat", "run-42"} {
		m.cluster.RunSuccessfully("publish", filepath.Join(m.directory, "tiles"), m.bucket+"/"+name)
	}
	m.cluster.RunSuccessfully("put", m.writeFile("samples.csv", []byte("samples")), m.bucket+"/samples.csv")
	m.runMirror(0)
	m.cluster.RunSuccessfully("rm", "--recursive", m.bucket+"/run-42")
	m.mirrorDeletes()
	require.Empty(t, m.mc.run("ls", "--recursive", m.getPath("run-42/")))
}

// MinIO lists no key below one that has a delete marker.
func TestMirrorToMinIOBelowDeletedKey(t *testing.T) {
	m := startMinIOTarget(t)
	m.runMirror(0)
	m.mc.run("version", "enable", m.getPath(""))
	m.mc.run("cp", m.writeFile("other", []byte("other")), m.getPath("run/lane"))
	m.mc.run("rm", m.getPath("run/lane"))
	for index := range 40 {
		m.writeFile(fmt.Sprint("tiles/lane/", index), []byte("tile"))
	}
	m.cluster.RunSuccessfully("publish", filepath.Join(m.directory, "tiles"), m.bucket+"/run")
	m.runMirror(0)
	m.mc.run("stat", m.getPath("run/manifest.json"))
	m.runMirror(0)
}
