package client_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

// describeTree returns the type, mode, time and content of every entry below directory, by path.
func describeTree(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == directory {
			return err
		}
		description := fmt.Sprint(info.Mode(), info.ModTime().UnixNano())
		switch info.Mode().Type() {
		case fs.ModeSymlink:
			description, err = os.Readlink(path)
		case 0:
			var content []byte
			content, err = os.ReadFile(path)
			description += " " + string(content)
		}
		descriptions[strings.TrimPrefix(path, directory+"/")] = description
		return err
	}))
	return descriptions
}

func writeInstrumentRun(t *testing.T) string {
	directory := writeRun(t, fstest.MapFS{
		"Data/L001/C1.1/L001_1.cbcl": {Data: []byte("base calls")},
		"pod5_fail":                  {Mode: fs.ModeDir},
		"Logs/empty/nested":          {Mode: fs.ModeDir},
		"demultiplex.sh":             {Data: []byte("#!/bin/sh")},
		"to-file":                    {Mode: fs.ModeSymlink, Data: []byte("demultiplex.sh")},
		"to-directory":               {Mode: fs.ModeSymlink, Data: []byte("Data/L001")},
		"Logs/cycle":                 {Mode: fs.ModeSymlink, Data: []byte("..")},
		"dangling":                   {Mode: fs.ModeSymlink, Data: []byte("/absent/100%\xff")},
	})
	require.NoError(t, os.Mkdir(directory+"/Pr\xfcfung", 0o700))
	for _, name := range []string{
		"manifest.json", "manifest%2Ejson", "manifest%252Ejson", "5\xb5l", "5%B5l", "5%25B5l", "50%", "a%20b",
		"Pr\xfcfung/ü", "line\nbreak", `back\slash:`, "\ufffd",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(name), 0o600))
	}
	modes := map[string]fs.FileMode{
		"demultiplex.sh": 0o775, "50%": 0o444, "Logs": 0o770, "Data": 0o555, "Data/L001": 0o500,
	}
	// A download narrows the modes by the umask, as it narrowed that of this directory.
	created, err := os.Stat(directory + "/pod5_fail")
	require.NoError(t, err)
	for path, mode := range modes {
		require.NoError(t, os.Chmod(filepath.Join(directory, path), mode&created.Mode().Perm()))
		require.NoError(t, os.Chtimes(filepath.Join(directory, path), time.Time{}, time.Unix(1e9, int64(mode))))
	}
	require.NoError(t, os.Chtimes(directory+"/a%20b", time.Time{}, time.Unix(0, 0)))
	allowRemoval(t, directory)
	return directory
}

// allowRemoval lets an unprivileged test remove a copy of writeInstrumentRun.
func allowRemoval(t *testing.T, directory string) {
	t.Cleanup(func() {
		_ = os.Chmod(directory+"/Data", 0o700)
		_ = os.Chmod(directory+"/Data/L001", 0o700)
	})
}

func listProblemPaths(t *testing.T, err error) (paths []string) {
	var runError *client.RunError
	require.ErrorAs(t, err, &runError)
	for _, problem := range runError.Problems {
		paths = append(paths, problem.Path)
	}
	return paths
}

func TestDownloadReproducesEveryEntry(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		source := writeInstrumentRun(t)
		published, err := f.publishRun(source, "run")
		require.NoError(t, err)
		require.Equal(t, 2, published.Manifest.FormatVersion)
		f.requireContent("run/a%20b", []byte("a%20b"))
		f.requireContent("run/manifest%2Ejson", []byte("manifest.json"))
		for _, destination := range []string{t.TempDir(), t.TempDir() + "/absent"} {
			allowRemoval(t, destination)
			require.NoError(t, f.downloadRun("run", destination))
			require.Equal(t, describeTree(t, source), describeTree(t, destination))
			_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{Directory: destination})
			require.NoError(t, err)
			_, err = f.publishRun(destination, "run")
			require.NoError(t, err)
		}
	})
}

func TestPublishKeepsLinksToDirectoriesOfTheRun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		options := client.PublishOptions{FollowsLinks: true}
		published, err := f.store.Publish(f.ctx, writeInstrumentRun(t), bucket, "run", options)
		require.NoError(t, err)
		require.Len(t, published.Manifest.Links, 3)
		f.requireContent("run/to-file", []byte("#!/bin/sh"))
	})
}

func TestFollowedLinksToDirectoriesKeepTheirFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		newLink := func(target string) *fstest.MapFile {
			return &fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte(target)}
		}
		parent := writeRun(t, fstest.MapFS{
			"work/report/table": {Data: []byte("table")}, "work/report/plots": newLink("../plots"),
			"work/plots/plot": {Data: []byte("plot")}, "results/report": newLink("../work/report"),
			"results/scratch/final/calls": {Data: []byte("calls")}, "results/final": newLink("scratch/final"),
		})
		directory, exclude := parent+"/results", []string{"/scratch"}
		options := client.PublishOptions{FollowsLinks: true, Exclude: exclude}
		published, err := f.store.Publish(f.ctx, directory, bucket, "run", options)
		require.NoError(t, err)
		require.Empty(t, published.Manifest.Links)
		f.requireContent("run/report/table", []byte("table"))
		f.requireContent("run/report/plots/plot", []byte("plot"))
		f.requireContent("run/final/calls", []byte("calls"))

		verifyOptions := client.VerifyOptions{
			Directory: directory, FollowsLinks: true, Exclude: exclude, Include: []string{"report/plots/*"},
		}
		_, err = f.store.Verify(f.ctx, bucket, "run", verifyOptions)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(parent+"/work/plots/later", nil, 0o600))
		_, err = f.store.Verify(f.ctx, bucket, "run", verifyOptions)
		require.Equal(t, []string{"report/plots/later"}, listProblemPaths(t, err))

		require.NoError(t, os.Symlink("../report", parent+"/work/plots/cycle"))
		require.NoError(t, os.Symlink("..", directory+"/parent"))
		_, err = client.PlanPublish(f.ctx, directory, bucket, "other", options)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.Equal(t, []string{"parent", "report/plots/cycle"}, listProblemPaths(t, err))
	})
}

func TestPublishReportsAllProblemsBeforeAnyUpload(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		longPath := strings.Repeat(strings.Repeat("d", 200)+"/", 5) + strings.Repeat("f", 30)
		directory := writeRun(t, fstest.MapFS{"a": {}, longPath: {}, "CPSTORE-DOWNLOAD-INCOMPLETE": {}})
		require.NoError(t, syscall.Mkfifo(directory+"/fifo", 0o600))
		_, planErr := client.PlanPublish(f.ctx, directory, bucket, "run", client.PublishOptions{})
		_, publishErr := f.publishRun(directory, "run")
		for _, err := range []error{planErr, publishErr} {
			require.ErrorIs(t, err, client.ErrInvalidArgument)
			require.Equal(t, []string{"CPSTORE-DOWNLOAD-INCOMPLETE", longPath, "fifo"}, listProblemPaths(t, err))
		}
		f.requireAbsent("run/a")

		// An excluded entry may also change during the call.
		options := client.PublishOptions{Exclude: []string{"f*", "/CPSTORE-*"}, Progress: func(client.Progress) {
			assert.NoError(t, os.WriteFile(directory+"/file.log", nil, 0o600))
		}}
		published, err := f.store.Publish(f.ctx, directory, bucket, "run", options)
		require.NoError(t, err)
		require.Len(t, published.Manifest.Files, 1)
		require.Equal(t, 1, published.Manifest.FormatVersion)
	})
}

func TestVerifyReportsEveryDifference(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeInstrumentRun(t)
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		require.NoError(t, f.deleteKey("run/50%"))
		require.NoError(t, f.deleteKey("run/a%20b"))
		f.putMultipart("run/a%20b", []byte("other"))
		require.NoError(t, overwriteKeepingModificationTime(directory+"/demultiplex.sh"))
		require.NoError(t, os.Rename(directory+"/pod5_fail", directory+"/pod5_pass"))
		require.NoError(t, os.Rename(directory+"/to-file", directory+"/dangling"))
		require.NoError(t, os.Remove(directory+"/manifest.json"))
		for _, isQuick := range []bool{false, true} {
			_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{IsQuick: isQuick})
			require.ErrorIs(t, err, client.ErrVerificationFailed)
			expected := []string{"50%", "a%20b"}
			require.Equal(t, expected, listProblemPaths(t, err))

			_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{IsQuick: isQuick, Directory: directory})
			expected = append(expected,
				"dangling", "demultiplex.sh", "manifest.json", "pod5_fail", "pod5_pass", "to-file")
			require.Equal(t, expected, listProblemPaths(t, err))
		}
	})
}

// formatFileEntry returns the manifest entry of an object, with further fields.
func formatFileEntry(path string, info client.ObjectInfo, fields string) string {
	return fmt.Sprintf(`{"path":%q,"version":1,"size":%d,"checksum":"%s"%s}`, path, info.Size, info.Checksum, fields)
}

func TestVerifyReadsTheObjects(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		entry := formatFileEntry("file", f.putData("digest/file", []byte("abc")), `,"md5":"00"`)
		f.putData("digest/manifest.json", []byte(`{"format_version":1,"files":[`+entry+`]}`))
		_, err := f.store.Verify(f.ctx, bucket, "digest", client.VerifyOptions{})
		require.ErrorContains(t, err, "has MD5 900150983cd24fb0d6963f7d28e17f72")

		f.publishSmallRun("run")
		for _, node := range f.listStorageNodes() {
			f.Network.Block(node.Config.Name, "client")
		}
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{IsQuick: true})
		require.NoError(t, err)
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.ErrorContains(t, err, "lane/reads")
	})
}

func TestReleasedManifestIsAccepted(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := fstest.MapFS{"lane/5%B5l": {Data: []byte("reads")}}
		entry := formatFileEntry("lane/5%B5l", f.putData("run/lane/5%B5l", []byte("reads")), "")
		f.putData("run/manifest.json", []byte(`{"format_version":1,"files":[`+entry+"]}\n"))
		f.requireDownload("run", run)
		run["empty"] = &fstest.MapFile{Mode: fs.ModeDir}
		directory := writeRun(t, run)
		_, err := f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{Directory: directory})
		require.NoError(t, err)
		require.NoError(t, f.deleteKey("run/lane/5%B5l"))
		_, err = f.publishRun(directory, "run")
		require.NoError(t, err)
		f.requireContent("run/lane/5%B5l", []byte("reads"))
	})
}

func TestInvalidManifestWritesNothing(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		parent := t.TempDir()
		info := f.putData("run/link/file", nil)
		f.putData("run/link", nil)
		f.putData("run/%2E%2E%2Ffile", nil)
		links := fmt.Sprintf(`"links":[{"path":"link","target":%q}`, parent)
		for _, fields := range []string{
			links + `],"files":[` + formatFileEntry("link/file", info, ""),
			links + `],"files":[` + formatFileEntry("link", info, ""),
			links + `],"directories":[{"path":"link","mode":"777"}],"files":[`,
			links + `],"directories":[{"path":"link/directory"}],"files":[`,
			links + `,{"path":"link/link","target":"x"}],"files":[`,
			links + `],"directories":[{"path":"%6Cink","is_escaped":true}],"files":[`,
			`"files":[` + formatFileEntry("%2E%2E%2Ffile", info, `,"is_escaped":true`),
			`"files":[` + formatFileEntry("link", info, `,"mode":"4755"`),
			`"files":[],"directories":[{"path":"../directory"}`,
			`"files":[],"directories":[{"path":"a/b/c/d"}`,
			`"files":[],"directories":[{"path":"a%00","is_escaped":true}`,
			`"files":[],"directories":[{"path":"a%","is_escaped":true}`,
			`"files":[],"links":[{"path":"../link","target":"x"}`,
			`"files":[],"links":[{"path":"link","target":""}`,
		} {
			f.putData("run/manifest.json", []byte(`{"format_version":2,`+fields+"]}"))
			assert.ErrorIs(t, f.downloadRun("run", parent+"/run"), client.ErrInvalidManifest, fields)
			require.Empty(t, listNames(t, parent), fields)
		}
	})
}

func TestNameThatResemblesEscapedPathKeepsItsKey(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		// "%FB" is also the encoding of a byte that is not UTF-8.
		run := fstest.MapFS{"10%FBS/R1.fastq": {Data: []byte("reads")}}
		published, err := f.publishRun(writeRun(t, run), "run")
		require.NoError(t, err)
		require.Equal(t, 1, published.Manifest.FormatVersion)
		f.requireContent("run/10%FBS/R1.fastq", []byte("reads"))
		f.requireDownload("run", run)
	})
}

func TestModificationTimeAfter2262IsKept(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		source := writeRun(t, fstest.MapFS{"lane/reads": {}})
		paths := []string{"/lane/reads", "/lane"}
		timespec := syscall.Timespec{Sec: time.Date(2400, 1, 1, 0, 0, 0, 0, time.UTC).Unix(), Nsec: 5}
		for _, path := range paths {
			require.NoError(t, syscall.UtimesNano(source+path, []syscall.Timespec{timespec, timespec}))
		}
		_, err := f.publishRun(source, "run")
		require.NoError(t, err)
		destination := t.TempDir()
		require.NoError(t, f.downloadRun("run", destination))
		for _, path := range paths {
			expected, err := os.Stat(source + path)
			require.NoError(t, err)
			actual, err := os.Stat(destination + path)
			require.NoError(t, err)
			require.Equal(t, expected.ModTime(), actual.ModTime(), path)
		}
	})
}
