package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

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

// minIOProduct starts the User-Agent of every program on minio-go, or on MinIO's SDK for another language.
const minIOProduct = "MinIO "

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

// repeatsWholeGets reports a transfer manager that sends a HEAD or a listing before each whole GET. If the body
// is cut, it repeats the GET and keeps the bytes that it has written.
func repeatsWholeGets(userAgent string) bool {
	if strings.HasPrefix(userAgent, "Boto3/") {
		// G is the feature ID of download_file and download_fileobj.
		features := strings.TrimPrefix(findProduct(userAgent, "m/"), "m/")
		return slices.Contains(strings.Split(features, ","), "G")
	}
	return strings.HasPrefix(userAgent, "aws-cli/") && (findS3Subcommand(userAgent) != "")
}

// isMinIOClient recognizes mc, whose product is its executable's base name and its release tag.
func isMinIOClient(userAgent string) bool {
	hasReleaseTag := strings.Contains(userAgent, "/RELEASE.") || strings.Contains(userAgent, "/DEVELOPMENT.")
	return strings.HasPrefix(userAgent, minIOProduct) && (hasReleaseTag || (findProduct(userAgent, "mc/") != ""))
}

// hasEncodingsOfMinIOClient recognizes the GETs, listings and deletes of a build of mc with any product.
// minio-go itself sends no Accept-Encoding, and net/http's default is "gzip". Python's default is "identity".
func hasEncodingsOfMinIOClient(header http.Header) bool {
	encodings := header.Get("Accept-Encoding")
	isOfMinIOClient := (encodings == "identity") || (encodings == "zstd,gzip")
	return isOfMinIOClient && (findProduct(header.Get("User-Agent"), "minio-go/") != "")
}

// tool describes how a client reads an object. The zero value assumes nothing.
type tool struct {
	// name is set for a tool that opens each key before it reads. Such a tool is a reader of its own.
	name string
	// rangeStep, if set, is the step of every range request, because the tool learns an object's size first.
	// Its range from offset 0 must not reopen the key: it may follow the other ranges.
	rangeStep protocol.ReadStep
	// probesFirstByte means that the tool learns the size from the range of the first byte if its HEAD fails.
	probesFirstByte bool
	// chunkBytes, if set, is the length of the ranges that the tool sends only after it has learned the size.
	chunkBytes int64
	// usesListedSizes means that the tool may plan its ranges from a listing, and readsSmallRanges that it does so
	// for small objects too.
	usesListedSizes, readsSmallRanges bool
	// startsWithListing means that a listing may be the only request before a transfer, so it reopens keys.
	startsWithListing bool
	// cachesSizes means that the tool keeps the size from an earlier request, whatever a range's response says.
	cachesSizes bool
	// cutsWholeGets means that the tool keeps only as many bytes of a whole GET as its HEAD or listing had.
	cutsWholeGets bool
	// attributeTimeout is how long the tool's caller may use an old size after the tool has sent a new HEAD.
	attributeTimeout time.Duration
}

// s3fsChunkBytes is the default block size of s3fs for Python.
const s3fsChunkBytes = 50 << 20

// fuseAttributeTimeout is libfuse's default attr_timeout of 1 s, with a margin for the kernel's timer.
const fuseAttributeTimeout = 1100 * time.Millisecond

// newCopyTool describes a tool that starts each transfer with either a HEAD or a listing.
func newCopyTool(name string) tool {
	return tool{
		name: name, rangeStep: protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN,
		usesListedSizes: true, startsWithListing: true,
	}
}

func newMinIOClientTool(name string) tool {
	return tool{name: name, usesListedSizes: true, readsSmallRanges: true, startsWithListing: true, cutsWholeGets: true}
}

func identifyTool(header http.Header) tool {
	userAgent := header.Get("User-Agent")
	productName, _, _ := strings.Cut(userAgent, "/")
	switch productName {
	case "aws-cli":
		// This matches "aws s3", which sends a HEAD or a listing first, and not "aws s3api".
		command := findS3Subcommand(userAgent)
		if command != "" {
			return newCopyTool(command)
		}
	case "rclone":
		// rclone sends a HEAD before it copies in ranges. Its listing may belong to a job that reads other keys.
		return tool{name: productName, rangeStep: protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN, usesListedSizes: true}
	case "htslib":
		return tool{name: productName}
	case "aws-sdk-go":
		// This is the transfer manager that s5cmd uses. It waits for the range from offset 0.
		return tool{name: findProduct(userAgent, "S3Manager")}
	case "aws-sdk-cpp":
		// pyarrow reads a whole object as the range from 0 to the size that its HEAD returned.
		return tool{rangeStep: protocol.ReadStep_READ_STEP_CONTINUE, usesListedSizes: true, readsSmallRanges: true}
	case "s3fs":
		// s3fs-fuse sends a HEAD when a file is opened, but does not pass the new size to the kernel.
		return tool{rangeStep: protocol.ReadStep_READ_STEP_CONTINUE, attributeTimeout: fuseAttributeTimeout}
	case "polars":
		return tool{rangeStep: protocol.ReadStep_READ_STEP_CONTINUE, probesFirstByte: true}
	case "aiobotocore":
		// s3fs for Python has no product of its own, and caches the sizes of a listing.
		return tool{chunkBytes: s3fsChunkBytes, usesListedSizes: true, startsWithListing: true, cachesSizes: true}
	}
	if isMinIOClient(userAgent) {
		return newMinIOClientTool("mc")
	}
	if hasEncodingsOfMinIOClient(header) {
		// Its HEAD has no Accept-Encoding, and so opens the key for the reader without a name.
		return newMinIOClientTool("")
	}
	return tool{}
}
