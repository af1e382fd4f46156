package objectio

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// historyCursor is the position of a listing within one key's history.
//
// A listing descends by Sequence, and before Revision4, Undelete moves a version to the head of the history, which the
// listing has passed. So each further page of the key also examines the entries that have been added at the head.
// The release that no longer runs beside v0.4.0 needs only endSequence.
type historyCursor struct {
	// endSequence is the lowest sequence that the listing has reached. It is 0 in the zero cursor.
	endSequence uint64
	// headSequence is the highest sequence that the listing has examined.
	headSequence  uint64
	hasListedNull bool
}

const nullCursorSuffix = "-null"

// encodeText returns "" for the zero cursor.
func (c historyCursor) encodeText() string {
	if c.endSequence == 0 {
		return ""
	}
	text := fmt.Sprintf("%d-%d", c.endSequence, c.headSequence)
	if c.hasListedNull {
		text += nullCursorSuffix
	}
	return text
}

// parseCursor returns the position at which the options start within the key StartAfter.
func (o ListVersionsOptions) parseCursor() (cursor historyCursor, err error) {
	if o.Cursor == "" {
		// No entry is known to be new.
		return historyCursor{endSequence: o.StartAfterSequence, headSequence: math.MaxInt64}, nil
	}
	sequences, hasListedNull := strings.CutSuffix(o.Cursor, nullCursorSuffix)
	endText, headText, _ := strings.Cut(sequences, "-")
	endSequence, endErr := strconv.ParseUint(endText, 10, 63)
	headSequence, headErr := strconv.ParseUint(headText, 10, 63)
	if (cmp.Or(endErr, headErr) != nil) || (endSequence == 0) || (endSequence > headSequence) {
		return cursor, fmt.Errorf("%w: %.64q is not the cursor of a page of versions", ErrInvalidArgument, o.Cursor)
	}
	return historyCursor{endSequence: endSequence, headSequence: headSequence, hasListedNull: hasListedNull}, nil
}

// mayHaveSkipped reports whether an entry above headSequence may have been moved there before the listing reached it.
// A version ID is the first sequence of its version, and an undelete only raises the sequence.
func (c historyCursor) mayHaveSkipped(entry VersionEntry) bool {
	if entry.VersionID == NullVersionID {
		return !c.hasListedNull
	}
	return uint64(entry.VersionID) < c.endSequence
}

// advanceOverPage returns the cursor after entries, which follow c in the history of key.
func (c historyCursor) advanceOverPage(key string, entries []VersionEntry) historyCursor {
	for _, entry := range entries {
		if (entry.Key != key) || (c.endSequence == 0) {
			key = entry.Key
			c = historyCursor{endSequence: entry.Sequence, headSequence: entry.Sequence}
		}
		c.endSequence = min(c.endSequence, entry.Sequence)
		c.hasListedNull = c.hasListedNull || (entry.VersionID == NullVersionID)
	}
	return c
}

// completeVersionPage sets the cursor of page, which was fetched from cursor in the history of t. It first adds the
// versions that an undelete has moved past cursor, and keeps the page within limit entries.
func (c *Client) completeVersionPage(
	ctx context.Context, t Target, cursor historyCursor, page VersionPage, limit int,
) (VersionPage, error) {
	moved, headSequence, err := c.fetchMovedVersions(ctx, t, cursor)
	if err != nil {
		return VersionPage{}, err
	}
	// A version that was undeleted after the page was fetched is in both.
	page.Entries = slices.DeleteFunc(page.Entries, func(entry VersionEntry) bool {
		_, isMoved := moved[entry.VersionID]
		return isMoved && (entry.Key == t.Key)
	})
	entries := slices.SortedFunc(maps.Values(moved), func(a, b VersionEntry) int {
		return cmp.Compare(b.Sequence, a.Sequence)
	})
	page.IsTruncated = page.IsTruncated || (len(entries)+len(page.Entries) > limit)
	cursor.headSequence = headSequence
	if len(entries) > limit {
		entries = entries[len(entries)-limit:]
		cursor.headSequence = entries[0].Sequence
	}
	page.Entries = append(entries, page.Entries[:min(len(page.Entries), limit-len(entries))]...)
	page.Cursor = cursor.advanceOverPage(t.Key, page.Entries).encodeText()
	return page, nil
}

// fetchMovedVersions returns the entries of t that cursor may have skipped, and the highest sequence that it examined.
func (c *Client) fetchMovedVersions(
	ctx context.Context, t Target, cursor historyCursor,
) (moved map[VersionID]VersionEntry, headSequence uint64, err error) {
	if (cursor.endSequence == 0) || (cursor.headSequence == math.MaxInt64) {
		return nil, cursor.headSequence, nil
	}
	moved = map[VersionID]VersionEntry{}
	headSequence = cursor.headSequence
	for endSequence := uint64(0); ; {
		page, err := c.fetchKeyVersions(ctx, t, MaxPageSize, endSequence)
		if err != nil {
			return nil, 0, err
		}
		isFirstPage := endSequence == 0
		for _, entry := range page.Entries {
			endSequence = entry.Sequence
			headSequence = max(headSequence, entry.Sequence)
			if (entry.Sequence > cursor.headSequence) && cursor.mayHaveSkipped(entry) {
				moved[entry.VersionID] = entry
			}
		}
		switch {
		case page.IsTruncated && (endSequence > cursor.headSequence):
		case isFirstPage:
			return moved, headSequence, nil
		default:
			// A version may have been moved between these pages too.
			cursor.headSequence = headSequence
			endSequence = 0
		}
	}
}
