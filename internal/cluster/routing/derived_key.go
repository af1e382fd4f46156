package routing

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// CheckDerivedKey refuses a derived key that exceeds its parent's grants or has expired. Its secret must have been
// verified against GetSecrets. hasClusterTime is false while this node's clock may be arbitrarily wrong.
func (r *Router) CheckDerivedKey(keyID string, hasClusterTime bool) error {
	if !hasClusterTime {
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"cannot check the expiry of a derived key: this node does not have the cluster's time yet")
	}
	_, err := r.View().ResolveDerivedKey(keyID)
	return cmp.Or(err, r.CheckKeyExpiry(keyID))
}

// CheckKeyExpiry returns UNAUTHENTICATED if keyID is a derived key that has expired.
func (r *Router) CheckKeyExpiry(keyID string) error {
	return protocol.CheckKeyExpiry(keyID, r.options.WallClock)
}
