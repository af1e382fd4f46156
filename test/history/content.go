package history

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/client"
)

// This file has the rules for immutable content. Each commits parameter is ordered by version.

// GetContentID returns a value that two puts of a key share exactly if they have the same bytes.
func (o Operation) GetContentID() client.WriteID { return cmp.Or(o.ContentID, o.WriteID) }

func isPut(write Operation) bool { return write.Kind == Put }

// checkImmutability checks the content of each put, and sets IsImmutable in the puts that inherit it.
func checkImmutability(commits []Operation) *Violation {
	firstPutIndex := slices.IndexFunc(commits, isPut)
	for index := firstPutIndex + 1; index < len(commits); index++ {
		commit := &commits[index]
		if commit.Kind != Put {
			continue
		}
		firstPut := commits[firstPutIndex]
		if commit.IsWriteOnce && (commit.GetContentID() != firstPut.GetContentID()) {
			return NewViolation(OneWinner, "write ID %s committed version %d of a write-once key that had version %d",
				commit.WriteID, commit.Version, firstPut.Version)
		}
		previous := commits[index-1]
		if !previous.IsImmutable {
			continue
		}
		if commit.GetContentID() != previous.GetContentID() {
			return NewViolation(Immutability, "version %d replaced the immutable version %d with other bytes",
				commit.Version, previous.Version)
		}
		commit.IsImmutable = true
	}
	return nil
}

// conflictsWithContent reports whether a failed put met a key that accepts only other bytes.
// It requires checkImmutability(commits).
func conflictsWithContent(failed Operation, commits []Operation) bool {
	if !failed.IsWriteOnce {
		return slices.ContainsFunc(commits, func(commit Operation) bool {
			isPrevious := commit.Version == failed.PreviousVersion
			return isPrevious && commit.IsImmutable && (commit.GetContentID() != failed.GetContentID())
		})
	}
	firstPutIndex := slices.IndexFunc(commits, isPut)
	if (firstPutIndex < 0) || (commits[firstPutIndex].GetContentID() == failed.GetContentID()) {
		return false
	}
	// If the key was absent, its content must have been deleted before the reply.
	isEarlierDelete := func(commit Operation) bool { return (commit.Kind == Delete) && (commit.Call < failed.Return) }
	return (failed.PreviousVersion != 0) || slices.ContainsFunc(commits[firstPutIndex:], isEarlierDelete)
}
