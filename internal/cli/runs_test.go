package cli

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func writeRunDirectory(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"SampleSheet.csv":             {Data: []byte("abc")},
		"Fastq/S1,R1.fastq.gz":        {Data: []byte("reads")},
		"Thumbnail_Images/L001/1.jpg": {Data: []byte("image")},
		"reference":                   {Data: []byte("/data/GRCh38"), Mode: fs.ModeSymlink},
	}))
	return directory
}

func TestPublishDryRunNeedsNoConfiguration(t *testing.T) {
	var output strings.Builder
	app := &application{
		stdout: &output, stderr: &output, signals: absentSignals{},
		loadConfig: func(string) (client.Config, error) { return client.Config{}, fs.ErrNotExist },
	}
	exitCode := app.runCommandLine(t.Context(), []string{"publish", writeRunDirectory(t), "runs/42", "--dry-run"})
	require.Equal(t, exitSuccess, exitCode, &output)
	assert.Contains(t, output.String(), "would publish runs/42/manifest.json  3 files")
}

func TestPublishDryRunListsEntriesAndStoresNothing(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRunDirectory(t)
		require.NoError(t, os.WriteFile(directory+"/M\xfcller", nil, 0o600))
		output := f.runCommand(exitSuccess, "publish", directory, "runs/42", "--dry-run", "--exclude", "Thumbnail_*")
		assert.Equal(t, `directory  Fastq
file       Fastq/S1,R1.fastq.gz  5 B
file       "M\xfcller"  0 B
file       SampleSheet.csv  3 B
link       reference -> /data/GRCh38
would publish runs/42/manifest.json  3 files  8 B
`, output.stdout)
		assert.Contains(t, output.stderr, "outside the run")
		assert.Empty(t, f.runCommand(exitSuccess, "ls", "runs").stdout)
		assert.Contains(t, f.runCommand(exitFailure, "publish", directory, "runs/42", "--exclude", "[").stderr, "glob")
	})
}

func TestVerifyAndDownloadSelectEntries(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		source := writeRunDirectory(t)
		f.runCommand(exitNotFound, "verify", "runs/42")
		f.runCommand(exitSuccess, "publish", source, "runs/42", "--exclude", "*.jpg", "--md5", "--sha256")
		manifest := f.runCommand(exitSuccess, "get", "runs/42/manifest.json", "-").stdout
		// These are the test vectors for "abc" in RFC 1321 and FIPS 180.
		assert.Contains(t, manifest, `"md5":"900150983cd24fb0d6963f7d28e17f72"`)
		assert.Contains(t, manifest, `"sha256":"ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"`)

		f.runCommand(exitSuccess, "verify", "runs/42")
		f.runCommand(exitSuccess, "verify", "runs/42", source, "--exclude", "*.jpg", "--quick")
		f.runCommand(exitUsage, "verify", "runs/42", "")
		assert.JSONEq(t,
			`{"path":"Thumbnail_Images/L001/1.jpg",
			"problem":"it is a file in the local directory, but absent in the run"}`,
			f.runCommand(exitFailure, "verify", "runs/42", source, "--json").stdout)

		destination := filepath.Join(t.TempDir(), "subset")
		f.runCommand(exitNotFound, "download", "runs/42", destination, "--include", "*.bam")
		f.runCommand(exitSuccess, "download", "runs/42", destination, "--include", "S1,R1.*")
		assert.FileExists(t, destination+"/Fastq/S1,R1.fastq.gz")
		assert.NoDirExists(t, destination+"/Thumbnail_Images")
		f.runCommand(exitSuccess, "verify", "runs/42", destination, "--include", "*.gz")
		assert.Contains(t, f.runCommand(exitFailure, "verify", "runs/42", destination).stderr, "SampleSheet.csv")
	})
}

func TestDownloadTimeoutBoundsTheWait(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		parent := t.TempDir()
		startTime := time.Now()
		output := f.runCommand(exitFailure, "download", "runs/42", parent+"/run", "--wait", "--timeout", "3s")
		assert.Contains(t, output.stderr, "no manifest was seen within 3s")
		assert.InDelta(t, 3*time.Second, time.Since(startTime), float64(time.Second))
		assert.NoDirExists(t, parent+"/run")
	})
}

func TestInterruptedRunCommandsAdviseResuming(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.Network.SetDefaultDelay(10 * time.Millisecond)
		for _, arguments := range [][]string{
			{"publish", writeRunDirectory(t), "runs/42"},
			{"download", "runs/42", t.TempDir(), "--wait"},
			{"rm", "runs/42", "--recursive"},
		} {
			var output strings.Builder
			app := &application{
				stdout: &output, stderr: &output, signals: absentSignals{},
				loadConfig: func(string) (client.Config, error) { return f.NewClientConfig("client"), nil },
			}
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(30*time.Millisecond, cancel)
			assert.Equal(t, exitInterrupted, app.runCommandLine(ctx, append(arguments, "--config", "simulated.toml")))
			assert.Equal(t, "cpstore: interrupted; run the same command again to resume\n", output.String())
		}
	})
}

func TestRemoveRecursiveDeletesOnlyWholePathElements(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.runCommand(exitSuccess, "publish", writeRunDirectory(t), "runs/4")
		f.runCommand(exitSuccess, "publish", writeRunDirectory(t), "runs/42")
		assert.Contains(t, f.runCommand(exitUsage, "rm", "runs/", "--recursive").stderr, "a whole bucket")
		f.runCommand(exitFailure, "rm", "runs//", "--recursive")
		f.runCommand(exitUsage, "rm", "runs/42", "--recursive", "--if-version", "1")
		assert.Contains(t, f.runCommand(exitFailure, "rm", "runs/42/SampleSheet.csv", "-r").stderr, "not a prefix")
		for _, expected := range []float64{4, 0} {
			var result map[string]any
			f.decodeResult(&result, "rm", "runs/4", "--recursive")
			assert.Equal(t, expected, result["object_count"]) //nolint:testifylint // JSON has only floats.
		}
		assert.Empty(t, f.runCommand(exitSuccess, "ls", "runs/4/").stdout)
		f.runCommand(exitSuccess, "verify", "runs/42")
	})
}

func TestExcludeOmitsOnlyMatchingEntries(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRunDirectory(t)
		for _, name := range []string{"Thumbnail_List.txt", "M\xfcller", "M\xf6ller"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		}
		depthFlag := "--exclude=Thumbnail_*/**"
		nameFlag := "--exclude=M\xfcller"
		f.runCommand(exitSuccess, "publish", directory, "runs/42", depthFlag, nameFlag)
		f.runCommand(exitSuccess, "verify", "runs/42", directory, depthFlag, nameFlag)
		for _, name := range []string{"Thumbnail_Images", "M\xfcller"} {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
		}
		f.runCommand(exitSuccess, "verify", "runs/42", directory)
	})
}

func TestPublishWarnsOfLinkWithExcludedTarget(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(directory, "work"), 0o700))
		for _, name := range []string{"notes", "work/reads"} {
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o600))
		}
		targets := map[string]string{"result": "work/reads", "dangling": "absent", "top": ".", "indirect": "top/notes"}
		for name, target := range targets {
			require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
		}
		for _, flag := range []string{"--dry-run=true", "--dry-run=false"} {
			output := f.runCommand(exitSuccess, "publish", directory, "runs/whole", flag)
			assert.NotContains(t, output.stderr, "outside the run")
			output = f.runCommand(exitSuccess, "publish", directory, "runs/partial", flag, "--exclude", "work")
			assert.Contains(t, output.stderr, `1 of the symbolic links point outside the run, such as "result"`)
		}
	})
}

// The run holds work/report at a greater depth, where the target of its link is a/results/data.
func TestPublishWarnsOfLinkThatLosesItsTargetInFollowedDirectory(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		parent := t.TempDir()
		for _, name := range []string{"results/a/b", "results/data", "work/report"} {
			require.NoError(t, os.MkdirAll(filepath.Join(parent, name), 0o700))
		}
		require.NoError(t, os.WriteFile(filepath.Join(parent, "results/data/reads"), nil, 0o600))
		require.NoError(t, os.Symlink("../../../work/report", filepath.Join(parent, "results/a/b/report")))
		require.NoError(t, os.Symlink("../../data", filepath.Join(parent, "results/a/b/intact")))
		require.NoError(t, os.Symlink("../../results/data", filepath.Join(parent, "work/report/input")))
		output := f.runCommand(exitSuccess, "publish", filepath.Join(parent, "results"), "runs/42", "--follow-links")
		assert.Contains(t, output.stderr, `1 of the symbolic links point outside the run, such as "a/b/report/input"`)
	})
}

func TestPublishReportsItsWaitForAClaim(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		options := client.PublishOptions{Progress: func(client.Progress) { cancel() }}
		_, err := f.NewClient("instrument").Publish(ctx, writeRunDirectory(t), "runs", "42", options)
		require.ErrorIs(t, err, context.Canceled)

		output := f.runCommand(exitSuccess, "publish", writeRunDirectory(t), "runs/42")
		require.Equal(t, 1, strings.Count(output.stderr, "waiting until a publish of other files"), output.stderr)
		require.NotContains(t, f.runCommand(exitSuccess, "publish", writeRunDirectory(t), "runs/43").stderr, "waiting")
	})
}
