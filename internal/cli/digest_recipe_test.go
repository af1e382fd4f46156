package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigestRecipeOfTheManualNamesLocalFiles(t *testing.T) {
	for _, program := range []string{"jq", "perl", "md5sum"} {
		_, err := exec.LookPath(program)
		if err != nil {
			t.Skip("requires ", program, " on PATH")
		}
	}
	manual, err := os.ReadFile("../../docs/guide/runs.md")
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)format of `md5sum`.*?```sh\n(.*?)```").FindStringSubmatch(string(manual))
	require.NotNil(t, match)
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		names := []string{"manifest.json", "a%20b", "50%", "not-utf8-\xff", "é b"}
		for _, name := range names {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(name), 0o600))
		}
		f.runCommand(exitSuccess, "publish", directory, "runs/42", "--md5")
		// The shell function replaces the recipe's get, whose result arrives on standard input.
		command := exec.Command("sh", "-ec", "cpstore() { cat; }\n{\n"+match[1]+"} | md5sum -c")
		command.Dir = directory
		command.Env = append(os.Environ(), "LC_ALL=C")
		command.Stdin = strings.NewReader(f.runCommand(exitSuccess, "get", "runs/42/manifest.json", "-").stdout)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, len(names), strings.Count(string(output), ": OK\n"))
	})
}
