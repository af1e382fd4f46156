package namespace

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// modelObject is what the operations of a test have stored at a key. It is never read back from the cluster's metadata.
type modelObject struct {
	content string
	// entries is nil unless content is a manifest.
	entries                           contents
	isImmutable, isTyped, isCommitted bool
}

// runModel applies each operation to a cluster, below its own root, and to objects.
type runModel struct {
	*fixture
	random  *rand.Rand
	root    string
	objects map[string]*modelObject
	// original is the manifest of a run outside the root.
	original modelObject
	// hasDeletes is set once an undelete could restore more than the latest removal has deleted.
	hasDeletes bool
	history    []string
}

func isDirectoryPath(entryPath string) bool { return strings.HasSuffix(entryPath, "/") }

func (m *runModel) listKeys(prefix string) []string {
	isOutside := func(key string) bool { return !strings.HasPrefix(key, prefix) }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), isOutside)
}

// listManifestKeys returns the keys named like a manifest, the outermost first.
func (m *runModel) listManifestKeys(prefix string) []string {
	keys := slices.DeleteFunc(m.listKeys(prefix), func(key string) bool { return path.Base(key) != "manifest.json" })
	slices.SortStableFunc(keys, func(a, b string) int { return len(a) - len(b) })
	return keys
}

func (m *runModel) hasAllFiles(key string) bool {
	for entryPath, content := range m.objects[key].entries {
		stored := m.objects[path.Dir(key)+"/"+entryPath]
		if !isDirectoryPath(entryPath) && ((stored == nil) || (stored.content != content)) {
			return false
		}
	}
	return true
}

func (m *runModel) getClass(key string) runs.ManifestClass {
	object := m.objects[key]
	switch {
	case object.isCommitted:
		return runs.ManifestCommittedRun
	case !object.isTyped || (object.entries == nil):
		return runs.ManifestOrdinaryFile
	case m.hasAllFiles(key):
		return runs.ManifestCompleteCopy
	}
	return runs.ManifestIncompleteCopy
}

// isListedAbove reports whether a manifest above prefix lists a file below it.
func (m *runModel) isListedAbove(prefix string) bool {
	for _, key := range m.listManifestKeys(m.root) {
		for entryPath := range m.objects[key].entries {
			if (len(path.Dir(key)) < len(prefix)) && strings.HasPrefix(path.Dir(key)+"/"+entryPath, prefix+"/") {
				return true
			}
		}
	}
	return false
}

func (m *runModel) isUnused(prefix string) bool {
	return (len(m.listKeys(prefix+"/")) == 0) && !m.isListedAbove(prefix)
}

// drawManifestFile returns a manifest of another prefix, or another program's file.
func (m *runModel) drawManifestFile() modelObject {
	files := []modelObject{m.original, {content: `{"name":"report"}`}, {content: `{"format_version":9}`}}
	return files[m.random.IntN(len(files))]
}

func (m *runModel) putModelObject(key string, object modelObject) {
	m.objects[key] = &object
	switch {
	case object.isTyped:
		m.putObject(key, object.content, jsonOptions)
	case (object.entries == nil) && (m.random.IntN(2) == 0):
		m.putMultipartObject(key, object.content)
	default:
		m.putObject(key, object.content, client.PutOptions{})
	}
}

func (m *runModel) recordCommit(prefix string, entries contents) {
	key := prefix + "/manifest.json"
	m.objects[key] = &modelObject{
		content: m.getObject(key), entries: entries, isImmutable: true, isTyped: true, isCommitted: true,
	}
}

func (m *runModel) publishDirectory(prefix string) bool {
	if !m.isUnused(prefix) {
		return false
	}
	held := m.drawManifestFile()
	entries := contents{"own": prefix, "own-directory/": "", "held/manifest.json": held.content}
	if m.random.IntN(2) == 0 {
		for entryPath, content := range held.entries {
			entries["held/"+entryPath] = content
		}
	}
	m.publishRun(prefix, entries)
	for entryPath, content := range entries {
		if !isDirectoryPath(entryPath) {
			m.objects[prefix+"/"+entryPath] = &modelObject{content: content, isImmutable: true}
		}
	}
	m.objects[prefix+"/held/manifest.json"].entries = held.entries
	m.recordCommit(prefix, entries)
	return true
}

// copyRun may omit or alter a file, and drop the content type.
func (m *runModel) copyRun(prefix string) bool {
	if !m.isUnused(prefix) {
		return false
	}
	for _, entryPath := range []string{"first", "second"} {
		content := m.original.entries[entryPath]
		switch m.random.IntN(8) {
		case 0:
			continue
		case 1:
			content = strings.ToUpper(content)
		}
		m.putModelObject(prefix+"/"+entryPath, modelObject{content: content})
	}
	manifest := m.original
	manifest.isTyped = m.random.IntN(4) > 0
	m.putModelObject(prefix+"/manifest.json", manifest)
	return true
}

func (m *runModel) putManifestFile(prefix string) bool {
	if !m.isUnused(prefix + "/saved") {
		return false
	}
	object := m.drawManifestFile()
	object.isTyped = true
	m.putModelObject(prefix+"/saved/manifest.json", object)
	return true
}

func (m *runModel) publishObjects(prefix string) bool {
	manifest := m.objects[prefix+"/manifest.json"]
	entries := contents{}
	for _, key := range m.listKeys(prefix + "/") {
		entries[key[len(prefix)+1:]] = m.objects[key].content
	}
	delete(entries, "manifest.json")
	if manifest != nil {
		files := maps.Clone(manifest.entries)
		maps.DeleteFunc(files, func(entryPath, _ string) bool { return isDirectoryPath(entryPath) })
		if !maps.Equal(files, entries) {
			return false
		}
		entries = manifest.entries
	}
	if len(entries) == 0 {
		return false
	}
	m.publishInPlace(prefix)
	for _, key := range m.listKeys(prefix + "/") {
		m.objects[key].isImmutable = true
	}
	m.recordCommit(prefix, entries)
	return true
}

func (m *runModel) dropMetadata(prefix string) bool {
	for _, key := range m.listKeys(prefix + "/") {
		object := *m.objects[key]
		keepsType := object.isTyped && object.isImmutable
		object.isTyped = false
		object.isCommitted = object.isCommitted && object.isImmutable
		m.putModelObject(key, object)
		m.objects[key].isTyped = keepsType
	}
	return len(m.listKeys(prefix+"/")) > 0
}

func (m *runModel) deleteFile(prefix string) bool {
	for _, key := range []string{prefix + "/own", prefix + "/first"} {
		if m.objects[key] != nil {
			m.deleteObject(key)
			delete(m.objects, key)
			m.hasDeletes = true
			return true
		}
	}
	return false
}

// removeAndRestore requires that every manifest has its files, unless a run holds it as a file.
func (m *runModel) removeAndRestore(prefix string) bool {
	keys := m.listManifestKeys(prefix + "/")
	lacksFiles := func(key string) bool { return !m.hasAllFiles(key) && !m.isListedAbove(path.Dir(key)) }
	if m.hasDeletes || (len(keys) == 0) || m.isListedAbove(prefix) || slices.ContainsFunc(keys, lacksFiles) {
		return false
	}
	m.removePrefix(prefix)
	complete := maps.Clone(m.objects)
	maps.DeleteFunc(m.objects, func(key string, _ *modelObject) bool { return strings.HasPrefix(key, prefix+"/") })
	m.requireAgreement()
	m.objects = complete
	_, err := m.store.UndeletePrefix(m.Context(), bucket, prefix, client.UndeletePrefixOptions{})
	require.NoError(m, err, m.history)
	for _, key := range keys {
		m.objects[key].isCommitted = m.getClass(key).IsRun()
	}
	return true
}

// computeTree returns what a mount of the root must show.
func (m *runModel) computeTree() contents {
	tree := contents{}
	addEntry := func(key, content string) {
		entryPath := key[len(m.root)+1:]
		tree[entryPath] = content
		for parent := path.Dir(strings.TrimSuffix(entryPath, "/")); parent != "."; parent = path.Dir(parent) {
			tree[parent+"/"] = ""
		}
	}
	for key, object := range m.objects {
		if !object.isImmutable && !m.getClass(key).IsRun() {
			addEntry(key, object.content)
		}
	}
	for _, key := range slices.Backward(m.listManifestKeys(m.root + "/")) {
		for entryPath, content := range m.objects[key].entries {
			if m.getClass(key).IsRun() {
				addEntry(path.Dir(key)+"/"+entryPath, content)
			}
		}
	}
	return tree
}

func (m *runModel) requireAgreement() {
	var expectedKeys, reportedKeys []string
	for _, key := range m.listManifestKeys(m.root + "/") {
		class, err := m.runs.NewManifestCheck().ClassifyManifest(m.Context(), m.statObject(key))
		require.NoError(m, err)
		require.Equal(m, m.getClass(key), class, "%s after %q", key, m.history)
		if class.IsRun() {
			expectedKeys = append(expectedKeys, key)
		}
	}
	watcher, err := m.store.Watch(m.Context(), bucket, client.WatchOptions{RunsOnly: true, Prefix: m.root + "/"})
	require.NoError(m, err)
	defer watcher.Close()
	ctx, cancel := context.WithTimeout(m.Context(), 500*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil {
		objects, _ := watcher.ReadObjects(ctx)
		for _, object := range objects {
			reportedKeys = append(reportedKeys, object.Key)
		}
	}
	require.ElementsMatch(m, expectedKeys, reportedKeys, "after %q", m.history)

	m.Namespace, err = New(m.Context(), m.fixture.objects, bucket, m.root)
	require.NoError(m, err)
	require.Equal(m, m.computeTree(), m.readTree(m.GetRoot()), "after %q", m.history)
}

func (m *runModel) applyRandomOperation() {
	operations := map[string]func(prefix string) bool{
		"publish": m.publishDirectory, "copy": m.copyRun, "save a manifest": m.putManifestFile,
		"publish in place": m.publishObjects, "drop metadata": m.dropMetadata, "delete a file": m.deleteFile,
		"remove and undelete": m.removeAndRestore,
	}
	names := slices.Sorted(maps.Keys(operations))
	prefixes := []string{"/a", "/a/b", "/a/b/c", "/a/d"}
	for range 100 {
		name := names[m.random.IntN(len(names))]
		prefix := m.root + prefixes[m.random.IntN(len(prefixes))]
		m.history = append(m.history, name+" "+prefix)
		if operations[name](prefix) {
			return
		}
		m.history = m.history[:len(m.history)-1]
	}
}

func TestClassWatchMountAndUndeleteAgreeWithAModel(t *testing.T) {
	const operationCount = 7
	seedCount := uint64(40)
	if testing.Short() {
		seedCount = 5
	}
	runInCluster(t, func(f *fixture) {
		f.enableRetention()
		original := modelObject{entries: contents{"first": "one", "second": "two", "empty/": ""}}
		f.publishRun("original", original.entries)
		original.content = f.getObject("original/manifest.json")
		for seed := range seedCount {
			m := &runModel{
				fixture: f, random: rand.New(rand.NewPCG(seed, 0)), root: fmt.Sprint("seed-", seed),
				objects: map[string]*modelObject{}, original: original,
			}
			for range operationCount {
				m.applyRandomOperation()
				m.requireAgreement()
			}
		}
	})
}
