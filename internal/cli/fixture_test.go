package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// fixture runs command lines on the host "client" of a simulated cluster that has
// the bucket "runs". Signals, pipes and child processes are tested in test/process.
type fixture struct {
	*simcluster.Cluster
	t *testing.T
	// accessKey and secretKey, if set, replace the administrator's in each command.
	accessKey, secretKey string
}

// absentSignals replaces the signal handler, which cannot run in simulated time.
type absentSignals struct{}

func (absentSignals) terminateOnSignal()      {}
func (absentSignals) checkInterrupted() error { return nil }

func runInCluster(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) { options.Settings.ShardCount = 3 })
		f := &fixture{Cluster: cluster, t: t}
		f.runCommand(exitSuccess, "bucket", "create", "runs")
		test(t, f)
	})
}

func (f *fixture) newClientConfig() client.Config {
	config := f.NewClientConfig("client")
	if f.accessKey != "" {
		config.AccessKey, config.SecretKey = f.accessKey, f.secretKey
	}
	return config
}

// standardInput is the input of every command.
const standardInput = "content"

type commandOutput struct{ stdout, stderr string }

func (f *fixture) runCommand(expectedExitCode int, arguments ...string) commandOutput {
	f.t.Helper()
	var stdout, stderr strings.Builder
	app := &application{
		stdin: strings.NewReader(standardInput), stdout: &stdout, stderr: &stderr, signals: absentSignals{},
		loadConfig: func(string) (client.Config, error) { return f.newClientConfig(), nil },
	}
	exitCode := app.runCommandLine(f.t.Context(), append([]string{"--config", "simulated.toml"}, arguments...))
	assert.Equal(f.t, expectedExitCode, exitCode, "%q: %s", arguments, &stderr)
	return commandOutput{stdout: stdout.String(), stderr: stderr.String()}
}

// decodeResult runs a command that must succeed, and decodes its JSON line into result.
func (f *fixture) decodeResult(result any, arguments ...string) {
	f.t.Helper()
	output := f.runCommand(exitSuccess, append(arguments, "--json")...)
	require.NoError(f.t, json.Unmarshal([]byte(output.stdout), result))
}
