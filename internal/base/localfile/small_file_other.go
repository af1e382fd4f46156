//go:build !linux

package localfile

func (*StateReader) readLocalState(string, State) (_ State, isRead bool) { return State{}, false }

// ReadIfUnwritten reads nothing: only on Linux does a stat show that a file was not written.
func (State) ReadIfUnwritten(string, []byte) (isRead bool) { return false }
