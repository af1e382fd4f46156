package namespace

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// A lookup waits for the slowest metadata server. So a walk locates the files of its next round too: for each file
// ahead, lookupAheadFactor further ones.
const (
	lookupAheadFactor   = 2 * walkGrowthFactor
	maxLookupAheadCount = 4096
)

// walkLookup locates the files from startIndex up to endIndex, exclusive.
type walkLookup struct {
	*runs.SmallFileLookup
	startIndex, endIndex int
	startTime            time.Time
}

// fetchesContent reports whether the File of entry gets content in place of a Reader.
func (w *walk) fetchesContent(entry Entry) bool {
	return !w.isCached && (entry.Size < objectio.MaxMemberBytes)
}

// fetchAhead requires walkTable.mutex. It starts to read the small ones of files whole, and to open the others.
func (n *Namespace) fetchAhead(w *walk, t *tree, files []*File) {
	var smallFiles []*File
	for _, file := range files {
		switch {
		case w.fetchesContent(file.entry):
			smallFiles = append(smallFiles, file)
		case w.isCached:
			go func() { file.finishOpen(n.openReader(file.entry)) }()
		default:
			go n.openLargeFile(file)
		}
	}
	if len(smallFiles) == 0 {
		return
	}
	n.extendLookups(w, t, smallFiles[0].entry.fileIndex)
	for _, lookup := range w.lookups {
		filesByIndex := map[int]*File{}
		var indexes []int
		for ; (len(smallFiles) > 0) && (smallFiles[0].entry.fileIndex < lookup.endIndex); smallFiles = smallFiles[1:] {
			index := smallFiles[0].entry.fileIndex - lookup.startIndex
			filesByIndex[index], indexes = smallFiles[0], append(indexes, index)
		}
		go lookup.ReadFiles(n.ctx, indexes, func(index int, info objectio.ObjectInfo, content []byte) {
			filesByIndex[index].finishFetch(info, content)
		})
	}
}

// extendLookups makes the lookups of w cover the files ahead from firstIndex on, and those of the next round.
func (n *Namespace) extendLookups(w *walk, t *tree, firstIndex int) {
	w.lookups = slices.DeleteFunc(w.lookups, func(lookup walkLookup) bool { return lookup.endIndex <= firstIndex })
	maxAge := min(walkIdleTimeout, n.objects.GetSettings().ReadLease()/2)
	startIndex := firstIndex
	isCovered := (len(w.lookups) > 0) && (w.lookups[0].startIndex <= firstIndex)
	if isCovered && (time.Since(w.lookups[0].startTime) < maxAge) {
		startIndex = w.lookups[len(w.lookups)-1].endIndex
	} else {
		w.lookups = nil
	}
	files := t.manifest.Files
	requiredEndIndex := w.position + len(w.ahead.files) + 1
	aheadCount := min(lookupAheadFactor*len(w.ahead.files), maxLookupAheadCount)
	if startIndex >= min(requiredEndIndex+aheadCount/2, len(files)) {
		return
	}
	endIndex := min(requiredEndIndex+aheadCount, len(files))
	w.lookups = append(w.lookups, walkLookup{
		SmallFileLookup: t.run.StartSmallFileLookup(n.ctx, files[startIndex:endIndex]),
		startIndex:      startIndex, endIndex: endIndex, startTime: time.Now(),
	})
}

func (n *Namespace) openLargeFile(file *File) {
	reader, err := n.openReader(file.entry)
	if err == nil {
		objectio.StartReadAhead(reader, getAheadBytes(file))
	}
	file.finishOpen(reader, err)
}

// finishFetch is finishOpen for a small file. content is nil if the batch has not delivered it.
func (f *File) finishFetch(info objectio.ObjectInfo, content []byte) {
	if content == nil {
		// A failed batch must not become thousands of requests.
		f.finishOpen(nil, errNotFetched)
		return
	}
	f.info = info
	f.content.Store(&content)
	close(f.done)
}
