package namespace

import (
	"sync"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// rootRunTable holds the runs that have listed the root's directory. The kernel never looks the root up again,
// so a process inside it would otherwise pass from a run to its replacement.
type rootRunTable struct {
	mutex sync.Mutex
	// checksums maps the key of each manifest to its first checksum, which an undelete keeps.
	checksums map[string]objectio.Checksum
}

// checkLayers records the layers of the root, and fails with ErrStale unless they include every earlier one.
func (t *rootRunTable) checkLayers(layers []layer) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.checksums == nil {
		t.checksums = map[string]objectio.Checksum{}
	}
	matchCount := 0
	for _, l := range layers {
		manifest := l.tree.run.GetManifestInfo()
		checksum, isKnown := t.checksums[manifest.Key]
		if (l.tree.directories[l.localPath] != nil) && (!isKnown || (checksum == manifest.Checksum)) {
			t.checksums[manifest.Key] = manifest.Checksum
			matchCount++
		}
	}
	if matchCount < len(t.checksums) {
		return ErrStale
	}
	return nil
}
