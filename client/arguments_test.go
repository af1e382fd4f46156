package client_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestStageCopiesItsMaps(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		values := map[string]string{"content-type": "first"}
		staged, err := f.store.Stage(f.ctx, bucket, "key", strings.NewReader("content"),
			client.PutOptions{UserMetadata: values, SystemMetadata: values, Tags: values})
		require.NoError(t, err)
		values["content-type"] = "second"
		_, err = staged.Commit(f.ctx, client.CommitOptions{})
		require.NoError(t, err)
		info, err := f.store.Stat(f.ctx, bucket, "key")
		require.NoError(t, err)
		for _, stored := range []map[string]string{info.UserMetadata, info.SystemMetadata, info.Tags} {
			require.Equal(t, "first", stored["content-type"])
		}
	})
}

func TestCompleteUploadRefusesAlteredParts(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		upload, err := f.store.CreateUpload(f.ctx, bucket, "key", client.UploadOptions{})
		require.NoError(t, err)
		staged, err := f.store.StagePart(
			f.ctx, bucket, "key", upload.UploadID, 1, strings.NewReader("content"), client.PartOptions{},
		)
		require.NoError(t, err)
		part, err := staged.Finish(f.ctx, client.CommitOptions{})
		require.NoError(t, err)
		completeUpload := func(parts ...client.PartInfo) error {
			_, err := f.store.CompleteUpload(f.ctx, bucket, "key", upload.UploadID, parts, client.CompleteOptions{})
			return err
		}
		altered := client.PartInfo{Number: 1, ID: part.ID, Size: part.Size}
		require.ErrorIs(t, completeUpload(altered), client.ErrInvalidPart)
		altered = part
		altered.CRC64++
		require.ErrorIs(t, completeUpload(altered), client.ErrInvalidPart)
		require.NoError(t, completeUpload(part))
		f.requireContent("key", []byte("content"))
	})
}

// fixedResultWriter returns the same result from every Write.
type fixedResultWriter struct {
	count int
	err   error
}

func (w fixedResultWriter) Write([]byte) (int, error) { return w.count, w.err }

func TestWriteToRefusesInvalidCount(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("key", []byte("content"))
		for expected, writer := range map[string]io.Writer{
			syscall.ENOSPC.Error(): fixedResultWriter{-1, syscall.ENOSPC},
			"count 8 for 7 bytes":  fixedResultWriter{count: 8},
		} {
			reader := f.openObject("key", client.GetOptions{})
			writtenCount, err := reader.WriteTo(writer)
			require.ErrorContains(t, err, expected)
			require.Zero(t, writtenCount)
			_ = reader.Close()
		}
	})
}

func TestRestagedPutRefusesChangedFile(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		path := filepath.Join(t.TempDir(), "source")
		require.NoError(t, os.WriteFile(path, make([]byte, smallSize), 0o600))
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		stageCount := 0
		_, err = f.store.Put(f.ctx, bucket, "key", file, client.PutOptions{
			BeforeCommit: func(*client.StagedObject) error {
				stageCount++
				if stageCount == 1 {
					time.Sleep(reclamationBound)
				}
				return os.Truncate(path, 0)
			},
		})
		require.ErrorIs(t, err, client.ErrFileChanged)
		f.requireAbsent("key")
	})
}

func TestCommitOnClosedClientKeepsUnknownOutcome(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("key", []byte("first"))
		staged := f.stageData("key", []byte("second"))
		f.blockReplies()
		_, err := staged.Commit(f.ctx, client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.NoError(t, f.store.Close())
		_, err = staged.Commit(f.ctx, client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrClosed)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	})
}
