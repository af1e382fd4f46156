package workload

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	// draftCount is the number of states that a directory has before its final one.
	draftCount = 3
	// scratchFileCount fills the packs of a few shards, so that small files are staged before the marker.
	scratchFileCount = 40
	// draftTailBytes makes a draft large enough for an upload with parts.
	draftTailBytes = 1 << 20
)

// publishWhileWriting publishes with Until a directory that ends as source, after drafts that no source has. So the
// history reports any draft that becomes visible. The publisher is interrupted and restarted on another client.
func (g *runGroup) publishWhileWriting(random *rand.Rand, path string, source runSource, directory string) {
	defer g.removeLocalDirectory(directory)
	writerRandom := forkRandom(random)
	err := writeDraft(writerRandom, directory, source)
	if err != nil {
		g.AddViolation(history.Undecided, "write the draft of a run: %v", err)
		return
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		err := writeRemainingStates(writerRandom, directory, source)
		if err != nil {
			g.AddViolation(history.Undecided, "write the draft of a run: %v", err)
		}
	})
	written := runSource{name: source.name, directory: directory, entries: source.entries}
	options := client.PublishOptions{Until: instrument.MarkerName, Exclude: []string{instrument.MarkerName}}
	for range maxRunTryCount {
		shortTimeout := DrawLogUniform(random, time.Millisecond, time.Second)
		timeout := pickElement(random, []time.Duration{longTimeout, shortTimeout})
		caller, cancel := g.newRunCaller(random, path, timeout)
		err := caller.publishRun(written, options)
		cancel()
		if (err == nil) || errors.Is(err, client.ErrPreconditionFailed) || g.isStopped() {
			return
		}
	}
}

// abortRunUploads acts as an operator who takes running publishers for abandoned ones. They must still succeed.
func (g *runGroup) abortRunUploads(random *rand.Rand) {
	caller, cancel := g.newRunCaller(random, "", time.Second)
	defer cancel()
	infos, _ := caller.store.ListRunUploads(caller.ctx, g.bucket.name, g.root)
	for _, info := range infos {
		if caller.store.AbortRunUpload(caller.ctx, info) == nil {
			g.countEvent("abort of run upload: committed")
		}
	}
}

func writeRemainingStates(random *rand.Rand, directory string, source runSource) error {
	for draftIndex := 1; ; draftIndex++ {
		time.Sleep(DrawLogUniform(random, 20*time.Millisecond, 500*time.Millisecond))
		if draftIndex == draftCount {
			return writeFinalState(directory, source)
		}
		err := writeDraft(random, directory, source)
		if err != nil {
			return err
		}
	}
}

// writeDraft gives each file of source its final content, a part of it, more, other bytes of its size, or another name.
func writeDraft(random *rand.Rand, directory string, source runSource) error {
	for index := range scratchFileCount {
		scratchPath := filepath.Join(directory, "scratch", string(rune('A'+index)))
		err := overwriteFile(scratchPath, make([]byte, random.IntN(8<<10)))
		if err != nil {
			return err
		}
	}
	return copyFiles(source, func(filePath string, content []byte) error {
		fullPath := filepath.Join(directory, filePath)
		switch random.IntN(5) {
		case 0:
			content = content[:len(content)/2]
		case 1:
			content = append(content, make([]byte, draftTailBytes)...)
		case 2:
			slices.Reverse(content)
		case 3:
			err := overwriteFile(fullPath, content)
			return cmp.Or(err, os.Rename(fullPath, filepath.Join(directory, "scratch", filepath.Base(filePath))))
		}
		return overwriteFile(fullPath, content)
	})
}

func writeFinalState(directory string, source runSource) error {
	err := copyFiles(source, func(filePath string, content []byte) error {
		fullPath := filepath.Join(directory, filePath)
		existing, _ := os.ReadFile(fullPath)
		if (len(content) > 0) && slices.Equal(existing, content) {
			return nil
		}
		return overwriteFile(fullPath, content)
	})
	_, structureErr := writeRunSource(directory, nil)
	return cmp.Or(err, structureErr, os.RemoveAll(filepath.Join(directory, "scratch")),
		os.WriteFile(filepath.Join(directory, instrument.MarkerName), nil, 0o600))
}

func copyFiles(source runSource, write func(filePath string, content []byte) error) error {
	for _, filePath := range runFilePaths {
		content, err := os.ReadFile(filepath.Join(source.directory, filePath))
		if err == nil {
			err = write(filePath, content)
		} else if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// overwriteFile keeps the modification time of an existing file.
func overwriteFile(fullPath string, content []byte) error {
	err := os.MkdirAll(filepath.Dir(fullPath), 0o700)
	if err != nil {
		return err
	}
	previous, statErr := os.Stat(fullPath)
	if statErr != nil {
		return os.WriteFile(fullPath, content, 0o600)
	}
	return cmp.Or(instrument.WaitForClockTick(filepath.Dir(fullPath)), os.WriteFile(fullPath, content, 0o600),
		os.Chtimes(fullPath, time.Time{}, previous.ModTime()))
}
