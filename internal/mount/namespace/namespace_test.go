package namespace

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const bucket = "runs"

// contents maps the path of each file to its content, and that of each directory, with a final slash, to "".
type contents map[string]string

// fixture is a simulated cluster with a Namespace of a whole bucket.
type fixture struct {
	*testing.T
	*Namespace
	cluster *simcluster.Cluster
	store   *client.Client
}

func runInCluster(t *testing.T, test func(f *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.Settings.ReadLease = config.Duration{Duration: 20 * time.Second}
		})
		f := &fixture{T: t, cluster: cluster, store: cluster.NewClient("writer")}
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		f.mountPrefix("")
		test(f)
	})
}

func (f *fixture) mountPrefix(prefix string) {
	var err error
	f.Namespace, err = New(f.Context(), f.cluster.NewObjectClient("reader"), bucket, prefix)
	require.NoError(f, err)
}

func (f *fixture) putObject(key, content string, options client.PutOptions) {
	_, err := f.store.Put(f.Context(), bucket, key, strings.NewReader(content), options)
	require.NoError(f, err)
}

func (f *fixture) deleteObject(key string) {
	_, err := f.store.Delete(f.Context(), bucket, key, client.DeleteOptions{})
	require.NoError(f, err)
}

func (f *fixture) publishRun(prefix string, run contents) {
	directory := f.TempDir()
	for path, content := range run {
		parent, name := filepath.Split(path)
		require.NoError(f, os.MkdirAll(filepath.Join(directory, parent), 0o755))
		if name != "" {
			require.NoError(f, os.WriteFile(filepath.Join(directory, path), []byte(content), 0o644))
		}
	}
	_, err := f.store.Publish(f.Context(), directory, bucket, prefix, client.PublishOptions{})
	require.NoError(f, err)
}

func (f *fixture) removePrefix(prefix string) {
	_, err := f.store.DeletePrefix(f.Context(), bucket, prefix, client.DeletePrefixOptions{})
	require.NoError(f, err)
}

func (f *fixture) resolvePath(path string) (Entry, error) {
	return f.resolveRelativePath(f.GetRoot(), path)
}

func (f *fixture) resolveRelativePath(directory Entry, path string) (entry Entry, err error) {
	entry = directory
	for name := range strings.SplitSeq(path, "/") {
		entry, err = f.LookUp(entry, name)
		if err != nil {
			break
		}
	}
	return entry, err
}

func (f *fixture) requireEntry(path string) Entry {
	entry, err := f.resolvePath(path)
	require.NoError(f, err, path)
	return entry
}

func (f *fixture) requireAbsent(path string) {
	_, err := f.resolvePath(path)
	require.ErrorIs(f, err, fs.ErrNotExist, path)
}

func (f *fixture) readFile(entry Entry) (string, error) {
	file, err := f.Open(entry)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content := make([]byte, entry.Size)
	err = file.ReadAt(content, 0)
	return string(content), err
}

// List returns the entries of Namespace.List, with the views that LookUp gives them.
func (f *fixture) List(directory Entry) (entries []Entry, _ error) {
	listing, err := f.Namespace.List(directory)
	for _, entry := range listing.RunEntries.IterateFrom(0) {
		entries = append(entries, entry)
	}
	entries = append(entries, listing.OtherEntries...)
	for index := 0; (err == nil) && (index < len(entries)); index++ {
		err = f.assignView(directory, &entries[index])
	}
	return entries, err
}

// readTree also requires that each listed entry equals the result of its lookup.
func (f *fixture) readTree(directory Entry) contents {
	entries, err := f.List(directory)
	require.NoError(f, err)
	result := contents{}
	for _, entry := range entries {
		name := entry.GetName()
		found, err := f.LookUp(directory, name)
		require.NoError(f, err, name)
		require.Equal(f, found.ID, entry.ID)
		require.Equal(f, found.IsPermanent, entry.IsPermanent)
		require.NotContains(f, result, name)
		require.NotContains(f, result, name+"/")
		if !entry.Mode.IsDir() {
			result[name], err = f.readFile(entry)
			require.NoError(f, err, name)
			continue
		}
		result[name+"/"] = ""
		for path, content := range f.readTree(entry) {
			result[name+"/"+path] = content
		}
	}
	return result
}

func (f *fixture) requireTree(expected contents) {
	f.Helper()
	require.Equal(f, expected, f.readTree(f.GetRoot()))
}

func (f *fixture) requireNoOpenFile() {
	f.files.mutex.Lock()
	defer f.files.mutex.Unlock()
	require.Empty(f, f.files.files)
}

func TestUnfinishedPublishIsInvisible(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		run := contents{"empty/": "", "data/": "", "nested/": ""}
		run["nested/manifest.json"] = `{"format_version":1,"files":[]}`
		for index := range 2 * firstProbePageSize {
			run[fmt.Sprint("data/", index)] = "file"
		}
		f.publishRun("lab/42", run)
		f.deleteObject("lab/42/manifest.json")
		f.requireTree(contents{})
		f.requireAbsent("lab")

		f.putObject("lab/42/notes", "plain", client.PutOptions{})
		f.requireTree(contents{"lab/": "", "lab/42/": "", "lab/42/notes": "plain"})
		f.requireAbsent("lab/42/data")
		f.mountPrefix("lab/42/data")
		f.requireAbsent("0")

		// No time passes between the commit and the lookup.
		f.publishRun("lab/42", run)
		f.requireEntry("0")
		f.mountPrefix("lab/42/")
		run["notes"] = "plain"
		f.requireTree(run)
	})
}

func TestRunAppearsAtItsCommitAndLeavesNoDirectory(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.requireAbsent("42")
		f.publishRun("42", contents{"a/b": "1"})
		f.requireEntry("42/a/b")
		f.requireTree(contents{"42/": "", "42/a/": "", "42/a/b": "1"})
		require.True(t, f.requireEntry("42/manifest.json").Mode.IsRegular())
		f.deleteObject("42/manifest.json")
		f.requireTree(contents{})
	})
}

func TestReplacedRunKeepsItsEntries(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42", contents{"same": "0", "changed": "old", "removed": "old"})
		oldRun := f.requireEntry("42")
		f.requireEntry("42/changed")
		f.removePrefix("42")
		newRun := contents{"same": "0", "changed": "new", "added": "new"}
		f.publishRun("42", newRun)
		time.Sleep(MaxObservationAge)
		require.Equal(t, newRun, f.readTree(f.requireEntry("42")))

		_, err := f.LookUp(oldRun, "added")
		require.ErrorIs(t, err, fs.ErrNotExist)
		for name, expectedErr := range map[string]error{"same": nil, "changed": ErrStale, "removed": ErrStale} {
			entry, err := f.LookUp(oldRun, name)
			require.NoError(t, err)
			_, err = f.readFile(entry)
			require.ErrorIs(t, err, expectedErr, name)
		}
	})
}

func TestRootShowsNoReplacementOfItsRun(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		// This run encloses the other, and lists its directory.
		f.publishRun("lab", contents{"notes": "1", "42/": ""})
		for prefix, parentPath := range map[string]string{"lab/42": "data/", "lab/42/data": ""} {
			f.mountPrefix(prefix)
			f.requireTree(contents{})
			f.publishRun("lab/42", contents{"data/first": "old", "data/second": "old"})
			f.requireEntry(parentPath + "first")
			f.removePrefix("lab/42")
			f.publishRun("lab/42", contents{"data/first": "new", "data/second": "new"})
			time.Sleep(MaxObservationAge)
			_, err := f.resolvePath(parentPath + "second")
			require.ErrorIs(t, err, ErrStale, prefix)
			f.removePrefix("lab/42")
			_, err = f.List(f.GetRoot())
			require.ErrorIs(t, err, ErrStale, prefix)
		}
	})
}

func TestDirectoryShowsNoReplacementOfAnotherRun(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42", contents{"input": "1", "listed/shared/": ""})
		for _, prefix := range []string{"42/listed", "plain"} {
			// Each job reads one path of a run, and then all paths of its replacement.
			paths := []string{"top", "shared/file", "own/file"}
			for _, firstPath := range paths {
				f.putObject(prefix+"/shared/notes", "", client.PutOptions{})
				time.Sleep(maxSegmentAge)
				directory := f.requireEntry(prefix)
				f.publishRun(prefix, contents{"top": "old", "shared/file": "old", "own/file": "old"})
				time.Sleep(maxSegmentAge)
				_, err := f.resolveRelativePath(directory, firstPath)
				require.NoError(t, err)
				f.removePrefix(prefix)
				f.publishRun(prefix, contents{"top": "new", "shared/file": "new", "own/file": "new"})
				time.Sleep(maxSegmentAge)
				for _, path := range paths {
					content, err := f.readFile(f.requireEntry(prefix + "/" + path))
					require.NoError(t, err)
					require.Equal(t, "new", content)
					_, err = f.resolveRelativePath(directory, path)
					require.ErrorIs(t, err, ErrStale, "%s: %s after %s", prefix, path, firstPath)
				}
				_, err = f.List(directory)
				require.ErrorIs(t, err, ErrStale)
				require.NotEqual(t, directory.ID, f.requireEntry(prefix).ID)
				f.readTree(f.GetRoot())
				f.removePrefix(prefix)
			}
		}
	})
}

func TestReplacedRunShowsNoLaterKeys(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42", contents{"input": "old"})
		f.putObject("42/logs/notes", "", client.PutOptions{})
		oldRun := f.requireEntry("42")
		oldLogs := f.requireEntry("42/logs")
		f.removePrefix("42")
		f.publishRun("42", contents{"input": "new", "logs/listed": "new"})
		f.publishRun("42/qc", contents{"report": "new"})
		f.putObject("42/logs/notes", "", client.PutOptions{})
		time.Sleep(maxSegmentAge)
		for _, path := range []string{"qc/report", "logs/listed"} {
			_, err := f.resolveRelativePath(oldRun, path)
			require.ErrorIs(t, err, ErrStale, path)
			f.requireEntry("42/" + path)
		}
		_, err := f.List(oldRun)
		require.ErrorIs(t, err, ErrStale)
		_, err = f.LookUp(oldLogs, "listed")
		require.ErrorIs(t, err, ErrStale)
	})
}

func TestRootShowsItsRunAgainAfterAnUndelete(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		require.NoError(t, f.store.UpdateBucket(f.Context(), bucket, client.BucketUpdate{Retention: new(time.Hour)}))
		run := contents{"file": "1"}
		f.publishRun("42", run)
		f.mountPrefix("42")
		f.requireTree(run)
		f.removePrefix("42")
		_, err := f.store.UndeletePrefix(f.Context(), bucket, "42", client.UndeletePrefixOptions{})
		require.NoError(t, err)
		f.requireTree(run)
	})
}

func TestFileWithOtherContentThanTheManifestFails(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42", contents{"single": "listed", "multipart": "listed", "restored": "listed"})
		for _, name := range []string{"single", "multipart", "restored"} {
			f.deleteObject("42/" + name)
		}
		f.putObject("42/single", "forged", client.PutOptions{})
		f.putMultipartObject("42/multipart", "forged")
		f.putMultipartObject("42/restored", "listed")
		for _, name := range []string{"single", "multipart"} {
			_, err := f.readFile(f.requireEntry("42/" + name))
			require.ErrorIs(t, err, objectio.ErrVersionChanged, name)
		}
		content, err := f.readFile(f.requireEntry("42/restored"))
		require.NoError(t, err)
		require.Equal(t, "listed", content)
	})
}

func (f *fixture) putMultipartObject(key, content string) {
	upload, err := f.store.CreateUpload(f.Context(), bucket, key, client.UploadOptions{})
	require.NoError(f, err)
	source := strings.NewReader(content)
	staged, err := f.store.StagePart(f.Context(), bucket, key, upload.UploadID, 1, source, client.PartOptions{})
	require.NoError(f, err)
	part, err := staged.Finish(f.Context(), client.CommitOptions{})
	require.NoError(f, err)
	parts := []client.PartInfo{part}
	_, err = f.store.CompleteUpload(f.Context(), bucket, key, upload.UploadID, parts, client.CompleteOptions{})
	require.NoError(f, err)
}

func TestNestedRunsAndPlainObjectsAppearInARun(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42", contents{"input": "1", "results/": ""})
		f.requireEntry("42/input")
		f.publishRun("42/results", contents{"empty/": "", "calls": "2"})
		f.publishRun("42/qc/1", contents{"report": "3"})
		f.publishRun("42/unfinished", contents{"report": "4"})
		f.deleteObject("42/unfinished/manifest.json")
		f.putObject("42/results/log", "5", client.PutOptions{})
		f.putObject("42/input/shadowed", "6", client.PutOptions{})
		f.requireTree(contents{
			"42/": "", "42/input": "1", "42/results/": "", "42/results/empty/": "", "42/results/calls": "2",
			"42/results/log": "5", "42/qc/": "", "42/qc/1/": "", "42/qc/1/report": "3",
		})
	})
}

func TestOtherKeysAppearInEverySegmentOfARun(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		run := contents{"a/": "", "a/0/": "", "a/1/": "", "a/2/": "", "b/": ""}
		for index := range 2*segmentFileCount + 1 {
			run[fmt.Sprintf("a/%d/%04d", index/(segmentFileCount-1), index)] = ""
		}
		f.publishRun("42", run)
		countEntries := func(path string) int {
			entries, err := f.List(f.requireEntry(path))
			require.NoError(t, err)
			return len(entries)
		}
		keysByDirectory := map[string]string{
			"42/a/0": "0000+", "42/a/1": fmt.Sprintf("%04d+", segmentFileCount-1),
			"42/a/2": fmt.Sprintf("%04d+", 2*segmentFileCount), "42/b": "c/d",
		}
		for directory, name := range keysByDirectory {
			initialCount := countEntries(directory)
			f.putObject(directory+"/"+name, "", client.PutOptions{})
			time.Sleep(maxSegmentAge)
			require.Equal(t, initialCount+1, countEntries(directory), directory)
			f.requireEntry(directory + "/" + name)
			f.deleteObject(directory + "/" + name)
		}

		// The nested manifest is in another segment than the directory to which it adds an entry without a key.
		initialCount := countEntries("42/a/0")
		f.publishRun("42/a", contents{"0/empty/": "", "z": ""})
		time.Sleep(maxSegmentAge)
		require.Equal(t, initialCount+1, countEntries("42/a/0"))
	})
}

func TestCopiedRunIsPlainUntilItIsComplete(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		run := contents{"empty/": "", "5\xb5l/": "", "5\xb5l/a": "1", "manifest.json": "own", "z": "2"}
		f.publishRun("original", run)
		var manifest bytes.Buffer
		_, err := f.store.GetTo(f.Context(), bucket, "original/manifest.json", &manifest, client.GetOptions{})
		require.NoError(t, err)
		f.putObject("copy/manifest.json", manifest.String(),
			client.PutOptions{SystemMetadata: map[string]string{"Content-Type": "application/json"}})
		f.putObject("copy/5%B5l/a", "1", client.PutOptions{})
		f.putObject("copy/manifest%2Ejson", "own", client.PutOptions{})
		require.Equal(t, run, f.readTree(f.requireEntry("original")))
		require.Equal(t,
			contents{"5%B5l/": "", "5%B5l/a": "1", "manifest%2Ejson": "own", "manifest.json": manifest.String()},
			f.readTree(f.requireEntry("copy")))

		f.putMultipartObject("copy/z", "2")
		time.Sleep(time.Second)
		require.Equal(t, run, f.readTree(f.requireEntry("copy")))
	})
}

func TestKeysThatAreNoPathsAreOmitted(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		keys := []string{"/a", "./a", "../a", "d//a", "d/..", "d/nul\x00", "d/ok", "marker/", "both", "both/a"}
		for _, key := range keys {
			f.putObject(key, key, client.PutOptions{})
		}
		f.requireTree(contents{"d/": "", "d/ok": "d/ok", "marker/": "", "both/": "", "both/a": "both/a"})
		f.requireAbsent("\xff")
		f.requireAbsent(strings.Repeat("a", objectio.MaxKeyBytes))
	})
}

func TestHintsDoNotOutlastTheirKeys(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.putObject("a/b/1", "", client.PutOptions{})
		f.putObject("a/b/2", "", client.PutOptions{})
		f.putObject("c", "", client.PutOptions{})
		f.publishRun("d/42", contents{"1": ""})
		f.readTree(f.GetRoot())
		f.deleteObject("a/b/1")
		f.deleteObject("c")
		f.putObject("c/1", "", client.PutOptions{})
		f.deleteObject("d/42/manifest.json")
		require.True(t, f.requireEntry("c").Mode.IsDir())
		f.requireTree(contents{"a/": "", "a/b/": "", "a/b/2": "", "c/": "", "c/1": ""})

		// A publish replaces the key that made the directories visible.
		f.deleteObject("a/b/2")
		f.putObject("a/b/2", "", client.PutOptions{IsImmutable: true})
		f.requireTree(contents{"c/": "", "c/1": ""})

		f.putObject("e", "", client.PutOptions{})
		f.requireEntry("e")
		f.putObject("e/1", "", client.PutOptions{})
		time.Sleep(2 * hintPeriod)
		f.requireEntry("e/1")
	})
}

func TestGrantOnAPrefixSuffices(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("lab/a/42", contents{"1": "granted"})
		f.publishRun("lab/b/42", contents{"1": "denied"})
		f.putObject("other", "denied", client.PutOptions{})
		grants := []admin.Grant{{Bucket: bucket, Prefix: "lab/a/", CanRead: true}}
		key, err := admin.CreateKey(f.Context(), f.cluster.NewRouter("admin"), "reader", false, grants)
		require.NoError(t, err)
		clientConfig := f.cluster.NewClientConfig("reader")
		clientConfig.AccessKey = key.ID
		clientConfig.SecretKey = key.Secret
		objects, err := objectio.New(clientConfig)
		require.NoError(t, err)
		defer objects.Close()
		_, err = New(f.Context(), objects, bucket, "lab/b")
		require.ErrorIs(t, err, objectio.ErrPermissionDenied)
		f.Namespace, err = New(f.Context(), objects, bucket, "")
		require.NoError(t, err)
		f.requireTree(contents{"lab/": "", "lab/a/": "", "lab/a/42/": "", "lab/a/42/1": "granted"})
		f.requireAbsent("lab/b")
		f.requireAbsent("other")
	})
}

func TestOpenFileKeepsItsVersion(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		expected := testutil.GenerateBytes(300 << 10)
		f.putObject("plain", string(expected), client.PutOptions{})
		entry := f.requireEntry("plain")
		f.putObject("plain", "new", client.PutOptions{})
		file, err := f.Open(entry)
		require.NoError(t, err)
		require.NotEqual(t, entry.ID, f.requireEntry("plain").ID)

		time.Sleep(3 * f.objects.GetSettings().ReadLease())
		actual := make([]byte, len(expected))
		require.NoError(t, file.ReadAt(actual, 0))
		require.True(t, bytes.Equal(expected, actual))

		file.Close()
		time.Sleep(2 * idleFileTimeout)
		_, err = f.Open(entry)
		require.ErrorIs(t, err, ErrStale)
		f.requireNoOpenFile()
	})
}

func TestWalkFetchesEachFileOnceAndAhead(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		const fileCount, fileBytes = 40, 100 << 10
		run := contents{}
		for index := range fileCount {
			run[fmt.Sprintf("%02d", index)] = string(testutil.GenerateBytes(fileBytes))
		}
		f.publishRun("42", run)
		// countFetchedFiles reads byteCount bytes of the given files in a new Namespace.
		countFetchedFiles := func(byteCount int, indexes ...int) int {
			f.mountPrefix("42")
			f.requireEntry("00")
			initialBytes := f.objects.GetReadBytes()
			for _, index := range indexes {
				name := fmt.Sprintf("%02d", index)
				file, err := f.Open(f.requireEntry(name))
				require.NoError(t, err)
				actual := make([]byte, byteCount)
				require.NoError(t, file.ReadAt(actual, 0))
				require.True(t, run[name][:byteCount] == string(actual), name)
				file.Close()
			}
			time.Sleep(walkIdleTimeout + 2*idleFileTimeout)
			f.requireNoOpenFile()
			return int(f.objects.GetReadBytes()-initialBytes) / fileBytes
		}
		var allIndexes []int
		for index := range fileCount {
			allIndexes = append(allIndexes, index)
		}
		require.Equal(t, fileCount, countFetchedFiles(fileBytes, allIndexes...))
		require.Greater(t, countFetchedFiles(fileBytes, allIndexes[:10]...), 15)
		require.Equal(t, 10, countFetchedFiles(100, allIndexes[:10]...))
		require.Equal(t, 4, countFetchedFiles(fileBytes, 0, 10, 20, 30))

		// The read-ahead reaches a file with other content.
		f.deleteObject("42/10")
		f.putObject("42/10", run["11"], client.PutOptions{})
		f.mountPrefix("42")
		for _, index := range allIndexes[:12] {
			_, err := f.readFile(f.requireEntry(fmt.Sprintf("%02d", index)))
			require.Equal(t, index == 10, errors.Is(err, objectio.ErrVersionChanged), "file %d: %v", index, err)
		}
	})
}

func TestOutageIsAnErrorAndNoAbsence(t *testing.T) {
	runInCluster(t, func(f *fixture) {
		f.publishRun("42", contents{"a": "1"})
		for _, node := range f.cluster.ListNodes("") {
			f.cluster.Network.Block("reader", node.Config.Name)
		}
		_, err := f.resolvePath("42")
		require.ErrorIs(t, err, objectio.ErrUnavailable)
		_, err = f.List(f.GetRoot())
		require.ErrorIs(t, err, objectio.ErrUnavailable)
		f.cluster.Network.Heal()
		f.requireTree(contents{"42/": "", "42/a": "1"})
	})
}
