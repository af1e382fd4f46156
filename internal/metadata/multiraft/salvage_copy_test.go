package multiraft

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestSalvageIgnoresDamagedOptionsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSalvageCluster(t)
		damageDatabaseFiles(t, c.nodes[0].memory, "OPTIONS-*", func([]byte) []byte { return []byte("damaged\n") })
		c.damageFirstGroup(1)
		c.restart(1)
		require.True(t, c.isInitialized(1, 2))
		c.commitEntries(3, 10)
		c.requireConvergence(1, 2, 3)
	})
}
