package storage

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage/segment"
)

const (
	// The pass adds this many fragments to each round.
	recentPassPageSize = 4096
	// The pass does not advance while this many of its fragments have no answer.
	maxUnansweredCount = 64 << 10
)

// recentPass fetches, once per opening, the verdict of each fragment that is too young for the digestPass. A disk that
// was rolled back has fragments whose deletes nobody will repeat. Its cursor is in the store's Progress.
type recentPass struct {
	store *segment.Store
	// remainingPassCount includes the present pass.
	remainingPassCount int
	// The pass covers the issue times in [firstUnixMs, lastUnixMs]. Its first round sets both.
	firstUnixMs, lastUnixMs int64
	// unansweredIDs are behind the cursor, and have received no verdict yet.
	unansweredIDs []protocol.FragmentID
}

func newRecentPass(store *segment.Store) recentPass {
	return recentPass{store: store, remainingPassCount: countCoveringPasses(store.GetProgress().PassCursor)}
}

// countCoveringPasses returns the number of passes that cover a disk, if the first resumes at cursor.
func countCoveringPasses(cursor []byte) int {
	if len(cursor) > 0 {
		return 2
	}
	return 1
}

func (p *recentPass) checkNextPage(ctx context.Context, r *round) error {
	if (len(p.unansweredIDs) < maxUnansweredCount) && (p.remainingPassCount > 0) {
		err := p.advanceCursor(r)
		if err != nil {
			return err
		}
	}
	unansweredIDs, err := r.recheckFragments(ctx, p.unansweredIDs)
	if err == nil {
		p.unansweredIDs = unansweredIDs
	}
	return err
}

// advanceCursor adds the next page to unansweredIDs.
func (p *recentPass) advanceCursor(r *round) error {
	if p.lastUnixMs == 0 {
		p.firstUnixMs = r.computeIssueTime(r.settings.ComputeRecentAge())
		p.lastUnixMs = r.computeIssueTime(0)
	}
	firstID := protocol.ComputeFirstFragmentID(p.firstUnixMs)
	cursor := max(string(p.store.GetProgress().PassCursor), string(firstID[:]))
	ids, next, err := p.store.ScanFragments([]byte(cursor), recentPassPageSize)
	if err != nil {
		return err
	}
	if decodeIssueTime(next) > p.lastUnixMs {
		next = nil
	}
	p.unansweredIDs = append(p.unansweredIDs, ids...)
	p.store.UpdateProgress(func(progress *segment.Progress) { progress.PassCursor = next })
	if len(next) == 0 {
		p.remainingPassCount--
	}
	return nil
}
