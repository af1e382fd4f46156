package segment

import (
	"errors"
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

var rebuildFragmentCount = flag.Int("segment.fragments", 1_000_000, "number of fragments in BenchmarkRebuild")

// allocatedFS reports sparse files as allocated.
type allocatedFS struct{ filesystem.FS }

type allocatedFile struct{ filesystem.DataFile }

func (f allocatedFS) OpenReadOnlyDataFile(name string) (filesystem.DataFile, error) {
	file, err := f.FS.OpenReadOnlyDataFile(name)
	return allocatedFile{file}, err
}

func (f allocatedFile) ListExtents() ([]filesystem.Extent, error) {
	size, err := f.GetSize()
	return []filesystem.Extent{{End: size}}, err
}

// writeSparseSegments creates the summaries of 400 KB fragments, and segments that hold none of their data.
func writeSparseSegments(b *testing.B, store *Store) {
	const size = 400_000
	table := newFragment(0, size).ChecksumTable
	number := 0
	for segmentID := uint32(1); number < *rebuildFragmentCount; segmentID++ {
		var encoded []byte
		var page uint32
		for ; (number < *rebuildFragmentCount) && (getOffset(page) < defaultSegmentBytes); number++ {
			r := record{newID(number), entry{location: location{segmentID, page, page + 1, size}, table: table}}
			byteOrder.PutUint64(r.id[8:], rand.Uint64())
			encoded = appendSummaryRecord(encoded, r)
			page = r.getEndPage()
		}
		file, err := store.options.FS.CreateDataFile(store.getFilePath(segmentsDirectory, segmentID))
		require.NoError(b, err)
		require.NoError(b, errors.Join(file.Truncate(getOffset(page)), file.Close()))
		require.NoError(b, store.writeSummary(segmentID, encoded))
	}
}

// BenchmarkRebuild measures the CPU time and the index writes of a rebuild. Use it with -benchtime=1x.
func BenchmarkRebuild(b *testing.B) {
	original := openBenchmarkStores(b, 1)[0]
	require.NoError(b, original.Close())
	writeSparseSegments(b, original)
	options := original.options
	options.FS = allocatedFS{options.FS}
	for b.Loop() {
		require.NoError(b, original.discardIndex())
		store, err := Open(options)
		require.NoError(b, err)
		require.EqualValues(b, *rebuildFragmentCount, store.GetStats().FragmentCount)
		total := store.index.getDatabase().db.Metrics().Total()
		b.ReportMetric(float64(total.TablesSize)/1e6, "index-MB")
		b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/1e6, "written-MB")
		b.ReportMetric(float64(total.TablesFlushed+total.TablesCompacted), "written-tables")
		require.NoError(b, store.Close())
	}
}
