package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
)

func TestKeyRevokeFailsUntilEveryNodeConfirms(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		var key admin.Key
		f.decodeResult(&key, "key", "create", "leaked", "--read", "runs")
		f.Network.Isolate("storage-2")
		output := f.runCommand(exitOutcomeUnknown, "key", "revoke", key.ID)
		require.Empty(t, output.stdout)
		require.Contains(t, output.stderr, "may still accept it: storage-2;")
		f.Network.Heal()
		f.runCommand(exitSuccess, "key", "revoke", key.ID)
	})
}

func TestKeyRevokeCannotConfirmOwnKey(t *testing.T) {
	runInCluster(t, func(_ *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "key", "create", "successor", "--admin")
		f.Network.Isolate("storage-2")
		f.runCommand(exitOutcomeUnknown, "key", "revoke", f.NewClientConfig("client").AccessKey)
	})
}
