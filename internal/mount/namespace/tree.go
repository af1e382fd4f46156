package namespace

import (
	"cmp"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// tree indexes a manifest by directory. It is immutable.
type tree struct {
	run      *runs.StoredRun
	manifest runs.Manifest
	// directories is keyed by the local path in the run, which is empty or ends with a slash.
	directories map[string]*treeDirectory
}

type treeDirectory struct {
	attributes runs.EntryAttributes
	// number is Entry.directoryNumber.
	number int
	// children is sorted by name, so a depth-first walk visits the files in the order of the manifest.
	children []treeChild
	// escapedNames holds the elements of the run's keys that differ from those of its paths.
	escapedNames map[string]bool
}

type treeChild struct {
	// name ends with a slash for a directory.
	name string
	// index is that in Manifest.Links if isLink is set, and otherwise that of a file in Manifest.Files.
	index  int32
	isLink bool
}

func newTree(run *runs.StoredRun, manifest runs.Manifest) *tree {
	t := &tree{run: run, manifest: manifest, directories: map[string]*treeDirectory{"": {}}}
	for index, directory := range manifest.Directories {
		added := t.addDirectory(directory.GetLocalPath() + "/")
		added.attributes, added.number = directory.EntryAttributes, index+1
	}
	for index, file := range manifest.Files {
		localPath := file.GetLocalPath()
		t.addChild(localPath, treeChild{index: int32(index)})
		if file.IsEscaped {
			t.addEscapedName(localPath, file.Path)
		}
	}
	for index, link := range manifest.Links {
		t.addChild(link.GetLocalPath(), treeChild{index: int32(index), isLink: true})
	}
	for _, directory := range t.directories {
		slices.SortFunc(directory.children, func(a, b treeChild) int { return cmp.Compare(a.name, b.name) })
	}
	return t
}

// addDirectory also adds the missing parents.
func (t *tree) addDirectory(localPath string) *treeDirectory {
	directory := t.directories[localPath]
	if directory == nil {
		directory = &treeDirectory{}
		t.directories[localPath] = directory
		t.addChild(localPath, treeChild{})
	}
	return directory
}

func (t *tree) addChild(localPath string, child treeChild) {
	parentPath, _ := path.Split(strings.TrimSuffix(localPath, "/"))
	parent := t.addDirectory(parentPath)
	child.name = localPath[len(parentPath):]
	parent.children = append(parent.children, child)
}

// addEscapedName records the first element in which keyPath differs from localPath.
func (t *tree) addEscapedName(localPath, keyPath string) {
	parentPath := ""
	for name := range strings.SplitSeq(keyPath, "/") {
		if !strings.HasPrefix(localPath, parentPath+name+"/") {
			parent := t.directories[parentPath]
			if parent.escapedNames == nil {
				parent.escapedNames = map[string]bool{}
			}
			parent.escapedNames[name] = true
			return
		}
		parentPath += name + "/"
	}
}

// getFileEntry returns the Entry of a file of the manifest.
func (t *tree) getFileEntry(index int) Entry {
	root := layer{tree: t, id: getRunID(t.run)}
	return root.newEntry(treeChild{name: t.manifest.Files[index].GetLocalPath(), index: int32(index)})
}

// countEntries includes treeOverheadEntryCount.
func (t *tree) countEntries() int {
	return treeOverheadEntryCount + len(t.manifest.Files) + len(t.manifest.Links) + len(t.directories)
}

// layer is the part that one run contributes to a directory.
type layer struct {
	tree *tree
	// id is that of the directory in the run, and localPath is its key in tree.directories.
	id        ID
	localPath string
	directory treeDirectory
}

// getLayer requires that prefix begins with that of the run. The layer is empty if the run has no such directory.
func (t *tree) getLayer(prefix string) layer {
	id := getRunID(t.run)
	l := layer{tree: t, id: id, localPath: prefix[len(id.Path):]}
	l.id.Path = prefix
	directory := t.directories[l.localPath]
	if directory != nil {
		l.directory = *directory
	}
	return l
}

func (l layer) findChild(name string) (treeChild, bool) {
	for _, candidate := range []string{name, name + "/"} {
		index, isFound := slices.BinarySearchFunc(l.directory.children, candidate,
			func(child treeChild, name string) int { return cmp.Compare(child.name, name) })
		if isFound {
			return l.directory.children[index], true
		}
	}
	return treeChild{}, false
}

// isManifestName reports whether name is that of the run's manifest.
func (l layer) isManifestName(name string) bool {
	return (l.localPath == "") && (name == runs.ManifestName)
}

// ownsName reports whether the run has an entry or an object of that name in the directory.
func (l layer) ownsName(name string) bool {
	_, isFound := l.findChild(name)
	return isFound || l.directory.escapedNames[name] || l.isManifestName(name)
}

func (l layer) newEntry(child treeChild) Entry {
	t := l.tree
	entry := Entry{ID: l.id, ModifiedAt: t.run.GetManifestInfo().ModifiedAt, run: t.run}
	entry.ID.Path += child.name
	switch {
	case child.isLink:
		entry.Mode = linkMode
		entry.LinkTarget = t.manifest.Links[child.index].GetLocalTarget()
		entry.Size = int64(len(entry.LinkTarget))
	case strings.HasSuffix(child.name, "/"):
		entry.Mode = defaultDirectoryMode
		directory := t.directories[l.localPath+child.name]
		entry.directoryNumber = directory.number
		entry.applyAttributes(directory.attributes)
		// As after a download, the owner can always list a directory.
		entry.Mode |= 0o500
	default:
		file := &t.manifest.Files[child.index]
		entry.Mode = defaultFileMode
		entry.Size = file.Size
		entry.fileIndex = int(child.index)
		entry.applyAttributes(file.EntryAttributes)
	}
	return entry
}

// applyAttributes keeps the values of e that were not recorded.
func (e *Entry) applyAttributes(attributes runs.EntryAttributes) {
	permissions, err := strconv.ParseUint(attributes.Mode, 8, 32)
	if err == nil {
		e.Mode = e.Mode.Type() | fs.FileMode(permissions).Perm()
	}
	if !attributes.ModifiedAt.IsZero() {
		e.ModifiedAt = attributes.ModifiedAt
	}
}
