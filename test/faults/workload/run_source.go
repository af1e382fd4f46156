package workload

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

const (
	// dataDirectory is the directory of a run that has most of its files.
	dataDirectory = "data"
	// resumableFileBytes is large enough for a publish to save its progress in parts.
	resumableFileBytes = 40 << 20
)

// runFilePaths holds the files that a run may have. They are enough for some to share a shard, and so a pack.
// In object layout 3, the numbered ones are two sibling groups.
var runFilePaths = []string{
	"_SUCCESS", "report",
	dataDirectory + "/1", dataDirectory + "/2", dataDirectory + "/lane/3", dataDirectory + "/lane/4",
	dataDirectory + "/lane/5", dataDirectory + "/lane/6", dataDirectory + "/lane/7", dataDirectory + "/lane/8",
	dataDirectory + "/lane/9", dataDirectory + "/lane/10", dataDirectory + "/lane/11", dataDirectory + "/lane/12",
}

// treeEntry describes a file by its size and checksum, a link by its target, and a directory by its type alone.
type treeEntry struct {
	fileType fs.FileMode
	size     int64
	checksum client.Checksum
	target   string
}

// tree maps each path in a directory to its entry.
type tree map[string]treeEntry

// runSource is a local directory that is published.
type runSource struct {
	name, directory string
	entries         tree
}

// drawRunFiles returns the files of two directories that compete for one prefix. They differ in one file: the second
// directory lacks it, or has other bytes of the same size.
func (w *Workload) drawRunFiles(random *rand.Rand) (first, second map[string]payload.Value) {
	first = map[string]payload.Value{}
	for _, filePath := range runFilePaths {
		first[filePath] = payload.Value{Seed: random.Uint64(), Size: w.drawSize(random) >> (4 * random.IntN(3))}
	}
	if random.IntN(200) == 0 {
		first[runFilePaths[2]] = payload.Value{Seed: random.Uint64(), Size: resumableFileBytes}
	}
	differingPath := runFilePaths[random.IntN(len(runFilePaths))]
	size := max(first[differingPath].Size, minDistinctSize)
	first[differingPath] = payload.Value{Seed: random.Uint64(), Size: size}
	second = maps.Clone(first)
	second[differingPath] = payload.Value{Seed: random.Uint64(), Size: size}
	if random.IntN(3) == 0 {
		delete(second, differingPath)
	}
	return first, second
}

// writeRunSource creates directory with files, an empty directory and a link.
func writeRunSource(directory string, files map[string]payload.Value) (source runSource, err error) {
	source = runSource{name: filepath.Base(directory), directory: directory}
	for _, created := range []string{"empty", path.Dir(runFilePaths[len(runFilePaths)-1])} {
		err = os.MkdirAll(filepath.Join(directory, created), 0o700)
		if err != nil {
			return source, err
		}
	}
	for filePath, content := range files {
		data := make([]byte, content.Size)
		_, _ = content.ReadAt(data, 0) // It fails only at the end of content.
		err = os.WriteFile(filepath.Join(directory, filePath), data, 0o600)
		if err != nil {
			return source, err
		}
	}
	err = os.Symlink(dataDirectory, filepath.Join(directory, "link"))
	if err != nil {
		return source, err
	}
	source.entries, err = readTree(directory)
	return source, err
}

func describeFile(content io.Reader) (treeEntry, error) {
	hasher := xxh3.New()
	size, err := io.Copy(hasher, content)
	return treeEntry{size: size, checksum: hasher.Sum128().Bytes()}, err
}

func readTreeEntry(root fs.FS, entryPath string, fileType fs.FileMode) (treeEntry, error) {
	switch fileType {
	case fs.ModeDir:
		return treeEntry{fileType: fileType}, nil
	case fs.ModeSymlink:
		target, err := fs.ReadLink(root, entryPath)
		return treeEntry{fileType: fileType, target: target}, err
	}
	file, err := root.Open(entryPath)
	if err != nil {
		return treeEntry{}, err
	}
	defer file.Close()
	return describeFile(file)
}

func readTree(directory string) (tree, error) {
	entries := tree{}
	root := os.DirFS(directory)
	err := fs.WalkDir(root, ".", func(entryPath string, entry fs.DirEntry, err error) error {
		if (err == nil) && (entryPath != ".") {
			entries[entryPath], err = readTreeEntry(root, entryPath, entry.Type())
		}
		return err
	})
	return entries, err
}

func convertManifest(manifest client.Manifest) tree {
	entries := tree{}
	for _, file := range manifest.Files {
		entries[file.Path] = treeEntry{size: file.Size, checksum: file.Checksum}
	}
	for _, directory := range manifest.Directories {
		entries[directory.Path] = treeEntry{fileType: fs.ModeDir}
	}
	for _, link := range manifest.Links {
		entries[link.Path] = treeEntry{fileType: fs.ModeSymlink, target: link.Target}
	}
	return entries
}
