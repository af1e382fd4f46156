package protocol

// Before Revision4, the fields of GuardedLookup and GuardedListing are those of the request itself, under the same
// numbers. So their encoding is the request's unknown fields. The release after v0.5.0 removes this file.

// SetGuard adds guard, which may be nil, in the form that the metadata servers of a cluster at revision accept.
func (r *LookupRequest) SetGuard(guard *GuardedLookup, revision uint32) {
	if revision >= Revision4 {
		r.Guard = guard
	} else {
		r.unknownFields, _ = guard.MarshalVT() // Encoding cannot fail.
	}
}

// SetGuard is LookupRequest.SetGuard for a listing.
func (r *ListObjectsRequest) SetGuard(guard *GuardedListing, revision uint32) {
	if revision >= Revision4 {
		r.Guard = guard
	} else {
		r.unknownFields, _ = guard.MarshalVT() // Encoding cannot fail.
	}
}

// DecodeRevision3Guard sets Guard from the earlier form, if the request has that.
func (r *LookupRequest) DecodeRevision3Guard() error {
	if (r.Guard != nil) || (len(r.unknownFields) == 0) {
		return nil
	}
	r.Guard = &GuardedLookup{}
	return convertGuardError(r.Guard.UnmarshalVT(r.unknownFields))
}

// DecodeRevision3Guard sets Guard from the earlier form, if the request has that.
func (r *ListObjectsRequest) DecodeRevision3Guard() error {
	if (r.Guard != nil) || (len(r.unknownFields) == 0) {
		return nil
	}
	r.Guard = &GuardedListing{}
	return convertGuardError(r.Guard.UnmarshalVT(r.unknownFields))
}

func convertGuardError(err error) error {
	if err == nil {
		return nil
	}
	return Errorf(Code_INVALID_ARGUMENT, "the request's fields of the range guard are malformed: %v", err)
}
