package gateway

import (
	"encoding/xml"
	"errors"
	"net/http"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

const (
	versionIDHeader       = "X-Amz-Version-Id"
	sourceVersionIDHeader = "X-Amz-Copy-Source-Version-Id"
	deleteMarkerHeader    = "X-Amz-Delete-Marker"
)

var versioningByStatus = map[string]objectio.Versioning{
	"Enabled":   objectio.VersioningEnabled,
	"Suspended": objectio.VersioningSuspended,
}

type versioningDocument struct {
	XMLName   xml.Name `xml:"VersioningConfiguration"`
	Status    string   `xml:",omitempty"`
	MFADelete string   `xml:"MfaDelete,omitempty"`
}

func (c *call) getVersioning() error {
	// This updates the cached map.
	_, err := c.getAuthorizedBucket()
	if err != nil {
		return err
	}
	view := c.Router.View()
	bucket, err := objectio.FindBucket(view, c.bucket)
	if err == nil {
		err = c.policies.confirmPolicy(c.Client, view, bucket)
	}
	if err != nil {
		return err
	}
	var response struct {
		versioningDocument
		namespace
	}
	for status, versioning := range versioningByStatus {
		if versioning == objectio.Versioning(bucket.RetentionPolicy.GetEffectiveVersioning()) {
			response.Status = status
		}
	}
	return c.response.writeXML(response)
}

func (c *call) putVersioning() error {
	var request versioningDocument
	err := c.readXML(&request, maxSmallXMLBytes)
	if err != nil {
		return err
	}
	if (request.MFADelete != "") && (request.MFADelete != "Disabled") {
		return apierror.NotImplemented.Errorf("MfaDelete is not supported")
	}
	versioning, isKnown := versioningByStatus[request.Status]
	if !isKnown {
		return apierror.MalformedXML.Errorf("Status is %.32q, expected Enabled or Suspended", request.Status)
	}
	info, err := c.getAuthorizedBucket()
	if err != nil {
		return err
	}
	if (info.Retention > 0) && (versioning == objectio.VersioningSuspended) {
		return apierror.InvalidBucketState.Errorf(
			"the bucket retains versions for %s, so its versioning cannot be suspended", info.Retention)
	}
	return c.updateBucket(objectio.BucketUpdate{Versioning: &versioning}, http.StatusOK)
}

// parseVersionID returns 0, which selects the current version, for an empty text.
func parseVersionID(text string) (objectio.VersionID, error) {
	if text == "" {
		return 0, nil
	}
	return objectio.ParseVersionID(text)
}

// hasFixedContent reports whether versionID always selects the same bytes. The null version can be overwritten.
func hasFixedContent(versionID objectio.VersionID) bool {
	return (versionID != 0) && (versionID != objectio.NullVersionID)
}

// isVersioned reports whether the bucket's versioning is enabled or suspended in the cached map.
func (c *call) isVersioned(bucket string) bool {
	return c.Router.View().BucketByName(bucket).GetRetentionPolicy().RetainsVersions()
}

// setReadVersionID names the version that a request has read. An unversioned bucket shows no version IDs.
func (c *call) setReadVersionID(headerName string, info *objectio.ObjectInfo) {
	if hasFixedContent(info.VersionID) || c.isVersioned(info.Bucket) {
		c.response.setHeader(headerName, info.VersionID.String())
	}
}

// setCommitHeaders describes the version that a request has written. Like Amazon S3, it omits the null version's ID.
func (c *call) setCommitHeaders(info *objectio.ObjectInfo) {
	c.response.setVersionHeaders(info.Version, info.WriteID)
	c.setExpirationHeader(info.ModifiedAt)
	if hasFixedContent(info.VersionID) {
		c.response.setHeader(versionIDHeader, info.VersionID.String())
	}
}

// statVersion describes the version that the request selects.
func (c *call) statVersion(guard objectio.LookupGuard, includesParts bool) (objectio.GuardedInfo, error) {
	options := objectio.StatOptions{VersionID: c.versionID, IncludeParts: includesParts}
	info, err := c.Client.StatGuarded(c.ctx, c.bucket, c.key, options, guard)
	if err != nil {
		return info, c.explainAbsence(err)
	}
	c.setReadVersionID(versionIDHeader, &info.ObjectInfo)
	return info, nil
}

// deleteMarkerError is a failure whose response names a delete marker.
type deleteMarkerError struct {
	error
	versionID objectio.VersionID
}

func (e deleteMarkerError) Unwrap() error { return e.error }

// explainAbsence distinguishes an absent key, an absent version and a delete marker. It returns other errors unchanged.
func (c *call) explainAbsence(err error) error {
	switch {
	case !errors.Is(err, objectio.ErrNotFound):
		return err
	case errors.Is(err, objectio.ErrDeleteMarker):
		return deleteMarkerError{apierror.MethodNotAllowed.Errorf("%v", err), c.versionID}
	case c.versionID != 0:
		return apierror.NoSuchVersion.Errorf("%v", err)
	case !c.isVersioned(c.bucket):
		return err
	}
	// The key's absence is already established, so a failure of this query only omits the headers.
	for latest, listErr := range c.Client.ListKeyVersions(c.ctx, c.bucket, c.key, 1) {
		if (listErr == nil) && latest.IsDeleteMarker {
			return deleteMarkerError{err, latest.VersionID}
		}
		break
	}
	return err
}
