package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestWriteIDHasClusterTime(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, node := range f.ListNodes("") {
			node.SetClockOffset(-72 * time.Hour)
		}
		time.Sleep(time.Minute)
		var generated outcomeResult
		f.decodeResult(&generated, "write-id")
		f.runCommand(exitSuccess, "put", "-", "runs/key", "--write-id", generated.WriteID.String())

		f.Network.Isolate("client")
		output := f.runCommand(exitSuccess, "write-id")
		_, err := client.ParseWriteID(strings.TrimSpace(output.stdout))
		require.NoError(t, err)
		require.Contains(t, output.stderr, "this machine's clock")
	})
}

func TestRepeatedPutPrintsOnlyStoredMetadata(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		writeID := client.NewWriteID().String()
		putWithMetadata := func(metadata string) (result objectResult) {
			f.decodeResult(&result, "put", "-", "runs/key", "--write-id", writeID, "--metadata", metadata)
			return result
		}
		expected := putWithMetadata("attempt=1")
		require.Equal(t, map[string]string{"attempt": "1"}, expected.UserMetadata)
		require.Equal(t, expected, putWithMetadata("attempt=2"))

		f.runCommand(exitSuccess, "put", "-", "runs/key", "--metadata", "writer=other")
		expected.UserMetadata = nil
		require.Equal(t, expected, putWithMetadata("attempt=3"))
	})
}
