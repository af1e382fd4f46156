package protocol

// ExcludesEntry reports whether s proves that the log entry with term and index can never be committed.
func (s *TermStart) ExcludesEntry(term, index uint64) bool {
	isTermSkipped := (s.PreviousTerm != 0) && (term > s.PreviousTerm)
	return (term < s.Term) && ((index >= s.Index) || isTermSkipped)
}
