package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestExitCodes(t *testing.T) {
	runInCluster(t, func(_ *testing.T, f *fixture) {
		lastAdminKey := f.NewClientConfig("client").AccessKey
		for commandLine, expectedExitCode := range map[string]int{
			"locate runs/absent":             exitNotFound,
			"locate absent/key":              exitNotFound,
			"drain node absent":              exitNotFound,
			"drain disk 999":                 exitNotFound,
			"key revoke absent":              exitNotFound,
			"key revoke " + lastAdminKey:     exitPreconditionFailed,
			"bucket delete absent":           exitNotFound,
			"ls absent":                      exitNotFound,
			"ls runs --request-timeout -1s":  exitUsage,
			"put - runs/key --size -1":       exitUsage,
			"put - runs/key --metadata name": exitUsage,
			"put - runs/key --metadata =x":   exitUsage,
			"put --exec runs/key true":       exitUsage,
			"put --exec runs/key --":         exitUsage,
		} {
			f.runCommand(expectedExitCode, strings.Fields(commandLine)...)
		}
	})
}

func TestExitCodesWithoutAQuorum(t *testing.T) {
	runInCluster(t, func(_ *testing.T, f *fixture) {
		leader := f.GetLeader(protocol.ControlGroupID)
		for _, node := range f.ListNodes(config.RoleMetadata) {
			if node != leader {
				f.Network.Block(node.Config.Name, leader.Config.Name)
			}
		}
		// The followers receive the entry, and commit it once they have elected a leader.
		f.runCommand(exitOutcomeUnknown, "key", "create", "late", "--admin", "--request-timeout", "200ms")
		for _, node := range f.ListNodes(config.RoleMetadata) {
			node.Kill()
		}
		for _, commandLine := range []string{"status", "settings", "locate runs/key", "drain disk 1", "rm runs/key"} {
			f.runCommand(exitUnavailable, strings.Fields(commandLine+" --request-timeout 1s")...)
		}
	})
}

func TestPublishConflictPrintsTheDeleteCommands(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		path := filepath.Join(directory, "lane 1")
		require.NoError(t, os.WriteFile(path, []byte("cycle 1"), 0o600))
		var stale struct{ Version uint64 }
		f.decodeResult(&stale, "put", path, "runs/42/lane 1")
		require.NoError(t, os.WriteFile(path, []byte("cycle 1, cycle 2"), 0o600))
		output := f.runCommand(exitPreconditionFailed, "publish", directory, "runs/42")
		expected := fmt.Sprintf("cpstore rm 'runs/42/lane 1' --if-version %d --config simulated.toml\n", stale.Version)
		assert.Contains(t, output.stderr, expected)
	})
}

func TestUnansweredReadIsUnavailable(t *testing.T) {
	err := protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "no reply")
	assert.Equal(t, exitUnavailable, getExitCode(classifyAdminError(err)))
}

func TestResolveCommandNamesTheConfiguration(t *testing.T) {
	var stderr strings.Builder
	app := &application{configPath: "other site.toml", stderr: &stderr}
	err := &client.Error{Bucket: "runs", Key: "key", WriteID: client.NewWriteID(), Err: client.ErrOutcomeUnknown}
	assert.Equal(t, exitOutcomeUnknown, app.reportError(nil, err))
	assert.Contains(t, stderr.String(), "cpstore resolve runs/key "+err.WriteID.String()+" --config 'other site.toml'")
}
