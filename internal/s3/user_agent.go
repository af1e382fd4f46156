package s3

import (
	"slices"
	"strings"
)

// uniqueInvocationIDProducts are the User-Agent products whose source shows that two calls never share an
// amz-sdk-invocation-id, even after a fork. A shared ID would make the second write a retry, and so drop it.
//
// The C++ and Rust SDKs are absent because a forked process inherits the state of their generators.
// journal/s3-retries.md names the source files.
var uniqueInvocationIDProducts = []string{
	// uuid.uuid4 reads os.urandom for each ID.
	"Boto3/", "Botocore/", "aiobotocore/", "aws-cli/",
	// crypto/rand.
	"aws-sdk-go-v2/",
	// The JVM and Node.js fork only to execute another program.
	"aws-sdk-java/2.", "aws-sdk-js/3.",
}

// hasUniqueInvocationIDs reports whether userAgent names one of uniqueInvocationIDProducts.
// Applications may put their own products first.
func hasUniqueInvocationIDs(userAgent string) bool {
	return slices.ContainsFunc(uniqueInvocationIDProducts, func(prefix string) bool {
		return findProduct(userAgent, prefix) != ""
	})
}

// findProduct returns the first space-separated token of userAgent that starts with prefix, or "".
func findProduct(userAgent, prefix string) string {
	for token := range strings.SplitSeq(userAgent, " ") {
		if strings.HasPrefix(token, prefix) {
			return token
		}
	}
	return ""
}
