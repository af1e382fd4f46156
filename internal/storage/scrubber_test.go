package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestCorruptFormatFileIsRestored(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		n := c.startNode("storage", 1)
		fragment := n.write(1, 0, 100)
		c.setVerdict(protocol.Verdict_VERDICT_KEEP, fragment)
		flipBit := func(name string) {
			contents, err := filesystem.ReadFile(n.memory, "/disk-1/"+name)
			require.NoError(t, err)
			contents[len(contents)-2] ^= 1
			require.NoError(t, filesystem.ReplaceFile(n.memory, "/disk-1/"+name, contents))
		}
		requireRestart := func() {
			n.crash()
			require.NoError(t, n.start())
			n.requirePresent(fragment)
		}
		for _, name := range []string{"FORMAT", "FORMAT.copy", "FORMAT"} {
			flipBit(name)
			requireRestart()
		}
		flipBit("FORMAT")
		flipBit("FORMAT.copy")
		time.Sleep(repairDelay)
		requireRestart()
	})
}
