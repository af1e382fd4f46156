package process

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

func runWithBrokenPipe(t *testing.T, cluster *testcluster.Cluster, arguments ...string) error {
	readEnd, writeEnd := createPipe(t)
	require.NoError(t, readEnd.Close())
	// A child that a parallel test has forked holds the read end until its exec.
	waitUntil(t, func(collector *assert.CollectT) {
		_, err := writeEnd.WriteString("\n")
		assert.ErrorIs(collector, err, syscall.EPIPE)
	})
	command := cluster.NewCommand(arguments...)
	command.Stdout = writeEnd
	return command.Run()
}

func TestKeyWhoseSecretIsNotPrintedIsRevoked(t *testing.T) {
	cluster := startCluster(t, nil)
	assert.EqualError(t, runWithBrokenPipe(t, cluster, "key", "create", "unprinted", "--admin"), "exit status 1")
	assert.Regexp(t, "unprinted +REVOKED", cluster.RunSuccessfully("key", "list"))
}
