package gateway

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/protocol"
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

// findS3Subcommand returns the product that names a subcommand of "aws s3", or "".
func findS3Subcommand(userAgent string) string {
	return cmp.Or(findProduct(userAgent, "command/s3."), findProduct(userAgent, "md/command#s3."))
}

// hasUnguardedTransfers reports a boto3 whose download_file sends a HEAD, then ranges in any order without If-Match.
func hasUnguardedTransfers(userAgent string) bool {
	const lastUnguardedMinorVersion = 38
	version, isBoto3 := strings.CutPrefix(userAgent, "Boto3/1.")
	minorText, _, _ := strings.Cut(version, ".")
	minorVersion, err := strconv.Atoi(minorText)
	return isBoto3 && (err == nil) && (minorVersion <= lastUnguardedMinorVersion)
}

// tool describes how a client reads an object. The zero value assumes nothing.
type tool struct {
	// name is set for a tool that opens each key before it reads. Such a tool is a reader of its own.
	name string
	// rangeStep, if set, is the step of every range request, because the tool learns an object's size first.
	// Its range from offset 0 must not reopen the key: it may follow the other ranges.
	rangeStep protocol.ReadStep
}

func identifyTool(userAgent string) tool {
	productName, _, _ := strings.Cut(userAgent, "/")
	switch productName {
	case "aws-cli":
		// This matches "aws s3", which sends a HEAD or a listing first, and not "aws s3api".
		command := findS3Subcommand(userAgent)
		if command != "" {
			return tool{name: command, rangeStep: protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN}
		}
	case "rclone":
		return tool{name: productName, rangeStep: protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN}
	case "htslib":
		return tool{name: productName}
	case "aws-sdk-go":
		// This is the transfer manager that s5cmd uses. It waits for the range from offset 0.
		return tool{name: findProduct(userAgent, "S3Manager")}
	case "aws-sdk-cpp":
		// pyarrow reads a whole object as the range from 0 to the size that its HEAD returned.
		return tool{rangeStep: protocol.ReadStep_READ_STEP_CONTINUE}
	}
	return tool{}
}
