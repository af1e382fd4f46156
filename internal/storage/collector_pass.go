package storage

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/segment"
)

const (
	// A full pass adds this many fragments to each round. It is faster until it has covered the disk once since
	// the store opened, because a disk that was rolled back has fragments whose deletes nobody will repeat.
	firstPassPageSize = 4096
	laterPassPageSize = 512
	// The pause between full passes, in stage timeouts: a day by default.
	passPauseStageTimeouts = 288
	// The pass does not advance while this many of its fragments have no answer.
	maxUnansweredCount = 64 << 10
)

// fullPass asks again about every fragment of a disk, which finds every leak. Its cursor is in the store's Progress.
type fullPass struct {
	store *segment.Store
	// fastPassCount counts the passes, the present one included, that use firstPassPageSize and follow no pause.
	fastPassCount int
	nextPassAt    time.Time
	// unansweredIDs are behind the cursor, and have received no verdict yet.
	unansweredIDs []protocol.FragmentID
}

func newFullPass(store *segment.Store) fullPass {
	pass := fullPass{store: store, fastPassCount: 1}
	if len(store.GetProgress().PassCursor) > 0 {
		// The resumed pass does not cover the fragments before its cursor.
		pass.fastPassCount++
	}
	return pass
}

func (p *fullPass) checkNextPage(ctx context.Context, r *round) error {
	if len(p.unansweredIDs) < maxUnansweredCount && !time.Now().Before(p.nextPassAt) {
		err := p.advanceCursor(r.settings)
		if err != nil {
			return err
		}
	}
	verdicts, err := r.applyVerdicts(ctx, p.unansweredIDs)
	if err != nil {
		return err
	}
	var undecidedIDs []protocol.FragmentID
	for id, verdict := range verdicts {
		if verdict != protocol.Verdict_VERDICT_KEEP && verdict != protocol.Verdict_VERDICT_DEAD {
			undecidedIDs = append(undecidedIDs, id)
		}
	}
	p.unansweredIDs = verdicts.selectUnanswered(p.unansweredIDs)
	if len(undecidedIDs) == 0 {
		return nil
	}
	return p.store.Unconfirm(undecidedIDs)
}

// advanceCursor adds the next page to unansweredIDs.
func (p *fullPass) advanceCursor(settings *protocol.Settings) error {
	pageSize := laterPassPageSize
	if p.fastPassCount > 0 {
		pageSize = firstPassPageSize
	}
	ids, next, err := p.store.ScanFragments(p.store.GetProgress().PassCursor, pageSize)
	if err != nil {
		return err
	}
	p.unansweredIDs = append(p.unansweredIDs, ids...)
	p.store.UpdateProgress(func(progress *segment.Progress) { progress.PassCursor = next })
	if len(next) > 0 {
		return nil
	}
	p.fastPassCount = max(p.fastPassCount-1, 0)
	if p.fastPassCount == 0 {
		p.nextPassAt = time.Now().Add(passPauseStageTimeouts * settings.StageTimeout())
	}
	return nil
}
