package objectio

// IsRestoredVersion reports whether an undelete, or the permanent deletion of its successor, has made info current.
// Its metadata then belongs to an earlier write.
func IsRestoredVersion(info ObjectInfo) bool {
	hasOwnID := (info.VersionID == 0) || (info.VersionID == NullVersionID) || (uint64(info.VersionID) == info.Version)
	return !hasOwnID || (info.originVersion != 0) || !info.committedAt.IsZero()
}
