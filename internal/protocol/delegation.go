package protocol

import "strings"

// DelegationOwnerName is the name of the key, below a delegated prefix, whose home is the prefix's owner.
const DelegationOwnerName = "manifest.json"

// GetRoutingKey returns the key whose hash selects the shard of key. delegatedPrefix may be empty.
func GetRoutingKey(key, delegatedPrefix string) string {
	if (delegatedPrefix == "") || !strings.HasPrefix(key, delegatedPrefix) {
		return key
	}
	return delegatedPrefix + DelegationOwnerName
}
