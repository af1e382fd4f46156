package metadata_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestRunCheckRenamesManifestWithoutContentType(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		directory := f.createDirectoryWithFiles(2)
		f.requirePublish(directory, bucketName, "42")
		outerDirectory := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(outerDirectory, "input"), 0o700))
		for _, name := range []string{"0.bam", "1.bam", client.ManifestName} {
			reader, err := f.store.Get(t.Context(), bucketName, "42/"+name, client.GetOptions{})
			require.NoError(t, err)
			content, err := io.ReadAll(reader)
			require.NoError(t, errors.Join(err, reader.Close()))
			require.NoError(t, os.WriteFile(filepath.Join(outerDirectory, "input", name), content, 0o600))
			for _, prefix := range []string{"complete/", "partial/", "latest/"} {
				source := bytes.NewReader(content)
				_, err = f.store.Put(t.Context(), bucketName, prefix+name, source, client.PutOptions{})
				require.NoError(t, err)
			}
		}
		f.requirePublish(outerDirectory, bucketName, "superset")
		require.NoError(t, os.Remove(filepath.Join(outerDirectory, "input", "0.bam")))
		f.requirePublish(outerDirectory, bucketName, "subset")
		for _, key := range []string{"partial/0.bam", "latest/0.bam", "latest/1.bam", "superset/input/0.bam"} {
			_, err := f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
		}

		f.restoreMetadata(f.copyMetadata())
		f.requireNoManifest("partial")
		f.requireNoManifest("superset")
		f.requireCompleteRun(bucketName, "complete")
		f.requireCompleteRun(bucketName, "subset")
		_, err := f.store.Stat(t.Context(), bucketName, "latest/manifest.json")
		require.NoError(t, err)

		require.NoError(t, os.Link(filepath.Join(directory, "0.bam"), filepath.Join(outerDirectory, "input", "0.bam")))
		f.requirePublish(outerDirectory, bucketName, "superset")
		f.requireCompleteRun(bucketName, "superset")
	})
}
