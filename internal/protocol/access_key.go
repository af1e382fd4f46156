package protocol

import "cmp"

// ResolveCreationEpoch returns the map epoch that created the key, which a recovery does not change. k may be nil.
func (k *AccessKey) ResolveCreationEpoch() uint64 { return cmp.Or(k.GetCreationEpoch(), k.GetEpoch()) }
