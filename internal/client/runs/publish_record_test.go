package runs

import (
	"bytes"
	"compress/flate"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestCommitRecordWithMoreFilesThanItsSizePermitsIsInvalid(t *testing.T) {
	const manifest = `{"format_version":1,"files":[{"path":"a","version":1},{"path":"b","version":1}]}`
	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.BestSpeed)
	require.NoError(t, err)
	_, err = io.WriteString(compressor, manifest)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	record := &protocol.CommitRecordContent{Manifest: compressed.Bytes(), ManifestBytes: uint64(len(manifest))}
	_, err = (&publication{}).loadRecordedPublication(t.Context(), record)
	require.ErrorIs(t, err, objectio.ErrInvalidManifest)
	require.ErrorContains(t, err, "2 files")
}
