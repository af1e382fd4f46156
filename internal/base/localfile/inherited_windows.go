package localfile

// CheckInherited succeeds, since no path names a descriptor on Windows.
func CheckInherited(string) error { return nil }

// MayBeClosedStream returns false, since the Go runtime replaces no closed stream on Windows.
func MayBeClosedStream(string) bool { return false }
