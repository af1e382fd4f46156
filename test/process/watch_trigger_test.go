package process

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// triggerFixture has a bucket and a working directory, which holds the cursor file.
type triggerFixture struct {
	*testing.T
	cluster           *testcluster.Cluster
	bucket, directory string
}

func TestTriggers(t *testing.T) {
	cluster := startCluster(t, nil)
	for name, test := range map[string]func(*triggerFixture){
		"environment": testCommandEnvironment, "cursor": testCursorCoversOnlySuccesses, "webhook": testWebhook,
		"sigterm": testInterruptedCommand, "sigkill": testKilledWatch, "timeout": testCommandTimeout,
		"removal": testRemovedRun, "incomplete": testIncompleteRun,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster.RunSuccessfully("bucket", "create", name)
			test(&triggerFixture{T: t, cluster: cluster, bucket: name, directory: t.TempDir()})
		})
	}
}

func (f *triggerFixture) publishRun(prefix string) objectLine {
	source := f.TempDir()
	writeRandomFile(f.T, filepath.Join(source, "reads"), 1, 10)
	return decodeLastLine[objectLine](f, f.cluster.RunSuccessfully("publish", source, f.bucket+"/"+prefix, "--json"))
}

func (f *triggerFixture) newWatch(flags ...string) *exec.Cmd {
	// The script of a trigger gets the configuration only through the flag.
	configPath := filepath.Join(f.cluster.Directory, inventory.ClientFileName)
	command := f.cluster.NewCommand("watch", f.bucket, "--runs", "--cursor-file", "cursor", "--config", configPath)
	command.Args = append(command.Args, flags...)
	command.Dir = f.directory
	command.Env = append(command.Env, "CPSTORE_CONFIG=")
	return command
}

// startWatch appends the watch's standard output and error to the files "stdout" and "stderr".
func (f *triggerFixture) startWatch(flags ...string) *exec.Cmd {
	openOutput := func(name string) *os.File {
		file, err := os.OpenFile(filepath.Join(f.directory, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(f, err)
		f.Cleanup(func() { _ = file.Close() })
		return file
	}
	command := f.newWatch(flags...)
	command.Stdout = openOutput("stdout")
	command.Stderr = openOutput("stderr")
	require.NoError(f, command.Start())
	f.Cleanup(func() { _ = command.Wait() })
	return command
}

func (f *triggerFixture) startScript(script string) *exec.Cmd {
	return f.startWatch("--exec", "--", "sh", "-c", script)
}

func (f *triggerFixture) stopWatch(command *exec.Cmd) {
	require.NoError(f, command.Process.Signal(syscall.SIGTERM))
	require.Error(f, command.Wait())
	require.Equal(f, 130, command.ProcessState.ExitCode())
}

// waitForText returns the content of a file once that has count occurrences of text.
func (f *triggerFixture) waitForText(name, text string, count int) string {
	f.Helper()
	var content []byte
	waitUntil(f.T, func(collector *assert.CollectT) {
		content, _ = os.ReadFile(filepath.Join(f.directory, name))
		assert.GreaterOrEqual(collector, bytes.Count(content, []byte(text)), count, "%s: %s", name, content)
	})
	return string(content)
}

// requireDeliveries restarts the watch, and requires that it delivers exactly prefixes before a new run.
func (f *triggerFixture) requireDeliveries(prefixes ...string) {
	command := f.startScript(`echo "$CPSTORE_PREFIX" >>delivered`)
	f.waitForText("delivered", "\n", len(prefixes))
	f.publishRun("final")
	delivered := f.waitForText("delivered", "final\n", 1)
	f.stopWatch(command)
	require.ElementsMatch(f, append(prefixes, "final"), strings.Fields(delivered))
}

func testCommandEnvironment(f *triggerFixture) {
	const prefix = "-a b/$(touch expanded);'\"`\n*"
	manifest := f.publishRun(prefix)
	script := `printf '%s|' "$CPSTORE_BUCKET" "$CPSTORE_KEY" "$CPSTORE_VERSION" "$CPSTORE_PREFIX" "$1"
		"$0" download -- "$CPSTORE_BUCKET/$CPSTORE_PREFIX" input >&2`
	command := f.startWatch("--exec", "--", "sh", "-c", script, testcluster.Executable, "$CPSTORE_KEY")
	f.waitForText("stderr", "delivered the run", 1)
	f.stopWatch(command)
	expected := fmt.Sprintf("%s|%s|%d|%s|$CPSTORE_KEY|", f.bucket, manifest.Key, manifest.Version, prefix)
	require.Equal(f, expected, f.waitForText("stdout", "|", 1))
	require.FileExists(f, filepath.Join(f.directory, "input/reads"))
	require.NoFileExists(f, filepath.Join(f.directory, "expanded"))
}

func testCursorCoversOnlySuccesses(f *triggerFixture) {
	undelivered := map[string]bool{}
	for index := range 8 {
		undelivered[fmt.Sprint(index)] = true
		f.publishRun(fmt.Sprint(index))
	}
	script := `echo >>tries; test "$(wc -l <tries)" -le 3 && echo "$CPSTORE_PREFIX"`
	output := testcluster.RunCommand(f, f.newWatch("--max-tries", "2", "--exec", "--", "sh", "-c", script))
	require.Equal(f, 1, output.ExitCode)
	require.Contains(f, output.Stderr, "try 2 of 2 failed: command sh: exit status 1")
	for prefix := range strings.FieldsSeq(output.Stdout) {
		delete(undelivered, prefix)
	}
	require.Len(f, undelivered, 5)
	f.requireDeliveries(slices.Collect(maps.Keys(undelivered))...)
}

// trappingScript exits with 0 at SIGTERM, which its child records too.
const trappingScript = `trap 'wait; echo stopped >>events; exit 0' TERM
	(trap 'echo child stopped >>events; exit' TERM; echo started >>events; for i in $(seq 1800); do sleep .1; done) &
	wait`

func testInterruptedCommand(f *triggerFixture) {
	f.publishRun("42")
	command := f.startScript(trappingScript)
	f.waitForText("events", "started", 1)
	require.NoError(f, os.Symlink("cursor", filepath.Join(f.directory, "link")))
	for _, flags := range [][]string{{"--exec", "--", "true"}, {"--cursor-file", "link"}} {
		output := testcluster.RunCommand(f, f.newWatch(flags...))
		require.Equal(f, 1, output.ExitCode)
		require.Contains(f, output.Stderr, "another watch is using the cursor file")
	}
	f.stopWatch(command)
	require.Equal(f, "started\nchild stopped\nstopped\n", f.waitForText("events", "\n", 1))
	f.requireDeliveries("42")
}

func testKilledWatch(f *triggerFixture) {
	f.publishRun("42")
	command := f.startScript(`trap 'echo stopped >>events; exit' TERM; echo started >>events
		for i in $(seq 1800); do sleep .1; done`)
	f.waitForText("events", "started", 1)
	require.NoError(f, command.Process.Kill())
	require.Error(f, command.Wait())
	f.waitForText("events", "stopped", 1)
	f.requireDeliveries("42")
}

func testCommandTimeout(f *triggerFixture) {
	f.publishRun("42")
	command := f.newWatch("--try-timeout", "1s", "--max-tries", "1", "--exec", "--", "sh", "-c", trappingScript)
	output := testcluster.RunCommand(f, command)
	require.Equal(f, 1, output.ExitCode)
	require.Contains(f, output.Stderr, "no result within the timeout of 1s")
	f.requireDeliveries("42")
}

func testRemovedRun(f *triggerFixture) {
	f.publishRun("removed")
	program := filepath.Join(f.directory, "program")
	require.NoError(f, os.WriteFile(program, []byte("#!/absent/interpreter\n"), 0o700))
	command := f.startWatch("--exec", "--", program)
	f.waitForText("stderr", "start the command", 1)
	f.cluster.RunSuccessfully("rm", "--recursive", f.bucket+"/removed")
	f.waitForText("stderr", "skipped the run", 1)
	f.stopWatch(command)
	f.requireDeliveries()
}

func testIncompleteRun(f *triggerFixture) {
	f.publishRun("incomplete")
	reads := filepath.Join(f.directory, "reads")
	f.cluster.RunSuccessfully("get", f.bucket+"/incomplete/reads", reads)
	f.cluster.RunSuccessfully("rm", f.bucket+"/incomplete/reads")
	command := f.startScript(`echo "$CPSTORE_PREFIX" >>delivered`)
	f.waitForText("stderr", "deferred the run", 1)
	f.publishRun("whole")
	require.Equal(f, "whole\n", f.waitForText("delivered", "\n", 1))
	f.cluster.RunSuccessfully("put", reads, f.bucket+"/incomplete/reads")
	require.Equal(f, "whole\nincomplete\n", f.waitForText("delivered", "\n", 2))
	f.stopWatch(command)
}

func testWebhook(f *triggerFixture) {
	manifest := f.publishRun("42")
	statusCodes := make(chan int, 3)
	idempotencyKeys := make(chan string, cap(statusCodes))
	for _, statusCode := range []int{http.StatusNotFound, http.StatusBadGateway, http.StatusNoContent} {
		statusCodes <- statusCode
	}
	close(statusCodes)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var event objectLine
		assert.NoError(f, json.NewDecoder(request.Body).Decode(&event))
		assert.Equal(f, manifest, event)
		idempotencyKeys <- request.Header.Get("Idempotency-Key")
		response.WriteHeader(<-statusCodes)
	}))
	defer server.Close()
	flags := []string{"--json", "--webhook", server.URL + "/s3cr3t"}
	output := testcluster.RunCommand(f, f.newWatch(append(flags, "--max-tries", "1")...))
	require.Equal(f, 1, output.ExitCode)
	require.Empty(f, output.Stdout)

	command := f.startWatch(flags...)
	printed := f.waitForText("stdout", "\n", 1)
	f.stopWatch(command)
	require.Equal(f, manifest, decodeLastLine[objectLine](f, printed))
	require.NotContains(f, output.Stderr+f.waitForText("stderr", "status 502", 1), "s3cr3t")
	for range cap(idempotencyKeys) {
		require.Contains(f, printed, `"idempotency_key":"`+<-idempotencyKeys+`"`)
	}
	f.requireDeliveries()
}
