package metadata_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestRunCheckKeepsManifestThatIsAFileOfAnEnclosingRun(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		readContent := func(key string) []byte {
			reader, err := f.store.Get(t.Context(), bucketName, key, client.GetOptions{})
			require.NoError(t, err)
			content, err := io.ReadAll(reader)
			require.NoError(t, errors.Join(err, reader.Close()))
			return content
		}
		f.requirePublish(f.createDirectoryWithFiles(2), bucketName, "input")
		copyEnclosingRun := func(prefix string, paths ...string) {
			directory := t.TempDir()
			require.NoError(t, os.Mkdir(filepath.Join(directory, "input"), 0o700))
			for _, path := range paths {
				require.NoError(t, os.WriteFile(filepath.Join(directory, path), readContent(path), 0o600))
			}
			f.requirePublish(directory, bucketName, "source-"+prefix)
			options := client.PutOptions{SystemMetadata: map[string]string{"Content-Type": "application/json"}}
			for _, path := range append(paths, client.ManifestName) {
				key := prefix + "/" + path
				content := bytes.NewReader(readContent("source-" + key))
				_, err := f.store.Put(t.Context(), bucketName, key, content, options)
				require.NoError(t, err)
			}
		}
		copyEnclosingRun("intact", "input/manifest.json", "input/0.bam")
		copyEnclosingRun("damaged", "input/manifest.json", "input/0.bam", "input/1.bam")
		_, err := f.store.Delete(t.Context(), bucketName, "damaged/input/1.bam", client.DeleteOptions{})
		require.NoError(t, err)

		f.restoreMetadata(f.copyMetadata())

		f.requireCompleteRun(bucketName, "intact")
		f.requireNoManifest("damaged/input")
		f.requireNoManifest("damaged")
	})
}

func TestRunCheckRenamesBothManifestsOfARetainedNestedFile(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.updateRetention(time.Hour)
		inputDirectory := f.createDirectoryWithFiles(2)
		f.requirePublish(inputDirectory, bucketName, "input")
		reader, err := f.store.Get(t.Context(), bucketName, "input/manifest.json", client.GetOptions{})
		require.NoError(t, err)
		manifest, err := io.ReadAll(reader)
		require.NoError(t, errors.Join(err, reader.Close()))
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(filepath.Join(directory, "input"), os.DirFS(inputDirectory)))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "input", client.ManifestName), manifest, 0o600))
		f.requirePublish(directory, bucketName, "retained")
		f.requirePublish(directory, bucketName, "overwritten")
		_, err = f.store.Delete(t.Context(), bucketName, "retained/input/0.bam", client.DeleteOptions{})
		require.NoError(t, err)
		_, err = f.store.Delete(t.Context(), bucketName, "overwritten/input/0.bam", client.DeleteOptions{})
		require.NoError(t, err)
		f.putObject("overwritten/input/0.bam", 7)

		f.restoreMetadata(f.copyMetadata())

		for _, prefix := range []string{"retained/input", "retained", "overwritten/input", "overwritten"} {
			f.requireNoManifest(prefix)
		}
		_, err = f.store.UndeletePrefix(t.Context(), bucketName, "retained", client.UndeletePrefixOptions{})
		require.NoError(t, err)
		f.requireCompleteRun(bucketName, "retained")
	})
}
