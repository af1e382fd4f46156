package namespace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstLookupsOfALargeRunNeedNoTree(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		// JSON encodes "<" in 6 bytes, so few files make a manifest that permits two lookups.
		getPath := func(index int) string { return fmt.Sprintf("lane/%03d%s", index, strings.Repeat("<", 240)) }
		run := contents{}
		for index := range 700 {
			run[getPath(index)] = fmt.Sprint(index)
		}
		f.publishRun("run", run)
		entry := f.requireEntry("run/" + getPath(345))
		content, err := f.readFile(entry)
		require.NoError(f, err)
		require.Equal(f, "345", content)
		require.Nil(f, f.trees.findLoadedTree(getRunID(entry.run)))

		fromTree := f.requireEntry("run/" + getPath(345))
		require.NotNil(f, f.trees.findLoadedTree(getRunID(entry.run)))
		entry.file = nil
		entry.run = fromTree.run
		require.Equal(f, fromTree, entry)
	})
}
