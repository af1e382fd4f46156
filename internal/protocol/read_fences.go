package protocol

// MaxReadFenceCount keeps a ReadFencesRequest with the shortest keys within rpc.ComputeElementLimit.
const MaxReadFenceCount = 128
