package routing

import "github.com/curlew-genomics/cpstore/internal/protocol"

// SetBucketNameHash fills in the field of protocol.FindBucketNameHash, if request has it and it is unset.
func (r *Router) SetBucketNameHash(request any) {
	bucketID, nameHash := protocol.FindBucketNameHash(request)
	view := r.View()
	if (nameHash != nil) && (*nameHash == 0) && (view != nil) {
		*nameHash = view.Bucket(bucketID).ComputeNameHash()
	}
}

// CheckBucketNameHash fails if the sender of request means another bucket than the router's map has under its ID.
// The router must have a map.
func (r *Router) CheckBucketNameHash(request any) error {
	bucketID, nameHash := protocol.FindBucketNameHash(request)
	if (nameHash == nil) || (*nameHash == 0) {
		return nil
	}
	expectedHash := r.View().Bucket(bucketID).ComputeNameHash()
	if (expectedHash == 0) || (expectedHash == *nameHash) {
		return nil
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE,
		"bucket ID %d has another name in this server's map, since the control group has lost a bucket's creation; "+
			"see 'Commits were lost' in docs/operations/divergence.md", bucketID)
}
