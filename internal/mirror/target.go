package mirror

import (
	"context"
	"io"
	"iter"
	"maps"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Target is a store that receives a bucket. Its errors hold the sentinels of package objectio.
type Target interface {
	io.Closer
	// openBucket precedes the other calls. It creates a bucket like source, if there is none of that name.
	openBucket(ctx context.Context, source objectio.BucketInfo, prefix string) (targetBucket, error)
	listKeys(ctx context.Context, prefix string) iter.Seq2[string, error]
	// lookUpObjects returns the linearizable state of each of some distinct keys.
	lookUpObjects(ctx context.Context, keys []string) ([]targetObject, error)
	// lookUpContents is lookUpObjects for a caller that needs only the content of each object.
	// A stamp may have an earlier version than the stored one.
	lookUpContents(ctx context.Context, keys []string) ([]targetObject, error)
	// openObject fails with ErrPreconditionFailed if object has been replaced.
	openObject(ctx context.Context, object targetObject) (io.ReadCloser, error)
	// isReclaimed reads the first byte of an object with mayBeReclaimed, and reports whether its fragments are gone.
	isReclaimed(ctx context.Context, object targetObject) (bool, error)
	// openManifest reads the current object of key. It fails with ErrNotFound only if the key is known to be absent.
	openManifest(ctx context.Context, key string) (io.ReadCloser, objectio.ObjectInfo, error)
	// fetchView returns the current map of a cluster, and nil for an S3 store.
	fetchView(ctx context.Context) (*clustermap.View, error)
	// putObject commits only after source has returned io.EOF.
	// It fails with ErrPreconditionFailed unless the key still has the state w.previous.
	putObject(ctx context.Context, w *write, source io.Reader) error
	// putSmallObjects is putObject for writes that have their content. It sets the error of each item.
	putSmallObjects(ctx context.Context, writes []*write)
	// updateAttributes gives object the tags and the immutability of source. A cluster also renews object.
	updateAttributes(ctx context.Context, object targetObject, source objectio.ObjectInfo) error
	// runWithIntent is runs.Client.RunWithIntent. If the store has no renewals, commit gets a nil renewer.
	runWithIntent(
		ctx context.Context, manifest *write, files []runs.ManifestFile, commit func(objectio.Condition, renewer) error,
	) error
	// endManifestWait follows the commit of a run, for the files that were mutable before their renewal.
	endManifestWait(ctx context.Context, members []*protocol.RenewMember) error
	// abortReplacements fails the replacements of keys that are in transit, unless the store has renewals.
	abortReplacements(ctx context.Context, keys []string) error
	// deleteObjects is runs.Client.DeleteUnlisted.
	deleteObjects(ctx context.Context, objects []targetObject) (errorsByKey map[string]error, _ error)
}

// renewer makes a version of each key immutable, and fails the deletes that are in transit.
// It fails with ErrPreconditionFailed unless those versions are current.
type renewer func(ctx context.Context, members []*protocol.RenewMember) error

// targetBucket describes the result of Target.openBucket.
type targetBucket struct {
	// location distinguishes the bucket from those of other stores.
	location string
	// origin is 0 unless the store is a cluster, which also stores the checksum of each content.
	origin      uint64
	isWriteOnce bool
}

// targetObject is the state of a key at the target. Version is 0 for an absent key. An S3 store has no versions and no
// checksums, so there Version and PartCount are 1, and ETag identifies the object.
type targetObject struct {
	objectio.ObjectInfo
	renewalIndex uint64
	stamp        stamp
	// ifStillAbsent is that of objectio.KeyState.
	ifStillAbsent objectio.Condition
	// mayBeReclaimed is set for a version from before a recovery, which may have restored it without its fragments.
	mayBeReclaimed bool
	// observedAt precedes the lookups at both sites.
	observedAt time.Time
	// err is set if the store refuses this key alone.
	err error
}

func (o targetObject) isAbsent() bool { return o.Version == 0 }

// getRecordedChecksum returns the checksum of the content, if that needs no read.
func (o targetObject) getRecordedChecksum() (_ objectio.Checksum, isKnown bool) {
	if hasContentChecksum(o.ObjectInfo) {
		return o.Checksum, true
	}
	return o.stamp.checksum, o.stamp.checksum != objectio.Checksum{}
}

// matchFile is runs.MatchFile with the checksum of the stamp.
func (o targetObject) matchFile(file runs.ManifestFile) runs.FileMatch {
	info := o.ObjectInfo
	checksum, isKnown := o.getRecordedChecksum()
	if isKnown {
		info.Checksum, info.PartCount = checksum, 0
	}
	return runs.MatchFile(info, file)
}

// write is a decision to copy one version.
type write struct {
	*item
	source   objectio.ObjectInfo
	previous targetObject
	stamp    stamp
	// condition is that of an intent in a cluster, and uploadID the intent in an S3 store.
	condition objectio.Condition
	uploadID  *string
	// openManifest is set for runWithIntent. parts is set once the upload has the content.
	openManifest func(context.Context) (io.ReadCloser, error)
	parts        []types.CompletedPart
	// keepsContent means that previous has the bytes of source.
	keepsContent bool
	// isFenced makes an S3 store create even a small object with an upload, which a delete of the key aborts.
	isFenced bool
	// confirmSource fails unless source is still the current version.
	confirmSource func(ctx context.Context, source objectio.ObjectInfo) error
	// content is set for putSmallObjects, and by an S3 store for any object of one part. contentMD5 is its cache.
	content, contentMD5 []byte
}

// copyMetadata returns the metadata of the source, without its own stamp and the checksums of its parts.
func (w *write) copyMetadata() (userMetadata, systemMetadata map[string]string) {
	userMetadata = maps.Collect(maps.All(w.source.UserMetadata))
	systemMetadata = maps.Collect(maps.All(w.source.SystemMetadata))
	delete(userMetadata, stampName)
	delete(userMetadata, layoutName)
	delete(systemMetadata, stampName)
	if (w.source.PartCount > 0) && (systemMetadata["x-amz-checksum-type"] != "FULL_OBJECT") {
		maps.DeleteFunc(systemMetadata, func(name, _ string) bool { return strings.HasPrefix(name, "x-amz-checksum-") })
	}
	return userMetadata, systemMetadata
}
