package clustermap

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ValidateGrant returns INVALID_ARGUMENT for a malformed grant.
func ValidateGrant(grant *protocol.Grant) error {
	prefixGrant := grant.PrefixGrant
	prefix := prefixGrant.GetPrefix()
	coversBucket := grant.CanRead || grant.CanWrite
	var problem string
	switch {
	case coversBucket && (prefixGrant != nil):
		problem = "has both prefix_grant and a permission on the whole bucket"
	case !coversBucket && !prefixGrant.GetCanRead() && !prefixGrant.GetCanWrite() && !prefixGrant.GetCanCreate():
		problem = "allows neither read nor write nor create"
	case (len(prefix) > protocol.MaxKeyBytes) || !utf8.ValidString(prefix):
		problem = fmt.Sprintf("has the prefix %.80q, expected at most %d bytes of UTF-8", prefix, protocol.MaxKeyBytes)
	case strings.Contains(strings.TrimSuffix(prefix, "*"), "*"):
		problem = fmt.Sprintf("has the prefix %.80q, but * is allowed only at the end", prefix)
	case grant.Bucket == AllBuckets:
		return nil
	default:
		return protocol.ValidateBucketName(grant.Bucket)
	}
	return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "the grant on bucket %.80q %s", grant.Bucket, problem)
}
