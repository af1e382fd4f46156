package protocol

// FindBucketNameHash returns the bucket and the field bucket_name_hash of a request, or nil if it has no such field.
//
// After a rollback of the whole control group, two maps can give one ID to different names. So a client sends
// Bucket.ComputeNameHash from its own map, and a server refuses the request if its map disagrees. v0.5.0 sends 0.
func FindBucketNameHash(message any) (BucketID, *uint64) {
	switch request := message.(type) {
	case *ProposeRequest:
		return request.Command.GetBucketId(), &request.BucketNameHash
	case *LookupRequest:
		return request.BucketId, &request.BucketNameHash
	case *LookupBatchRequest:
		return request.BucketId, &request.BucketNameHash
	case *ListObjectsRequest:
		return request.BucketId, &request.BucketNameHash
	case *ListUploadsRequest:
		return request.BucketId, &request.BucketNameHash
	case *ListPartsRequest:
		return request.BucketId, &request.BucketNameHash
	case *GetOutcomeRequest:
		return request.BucketId, &request.BucketNameHash
	case *ReadFencesRequest:
		return request.BucketId, &request.BucketNameHash
	case *WatchObjectsRequest:
		return request.BucketId, &request.BucketNameHash
	}
	return 0, nil
}
