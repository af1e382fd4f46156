package gateway

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

const (
	bypassRetentionHeader = "X-Amz-Bypass-Governance-Retention"
	ifSizeHeader          = "X-Amz-If-Match-Size"
	ifModifiedTimeHeader  = "X-Amz-If-Match-Last-Modified-Time"
)

// attributeCondition holds the conditions of a delete that a shard cannot evaluate. An empty field is unset.
type attributeCondition struct{ Size, LastModifiedTime nonEmptyText }

func parseAttributeCondition(header http.Header) (attributeCondition, error) {
	for _, name := range []string{ifSizeHeader, ifModifiedTimeHeader} {
		if slices.Contains(header[name], "") {
			return attributeCondition{}, apierror.InvalidArgument.Errorf("%s is empty", strings.ToLower(name))
		}
	}
	return attributeCondition{
		Size: nonEmptyText(header.Get(ifSizeHeader)), LastModifiedTime: nonEmptyText(header.Get(ifModifiedTimeHeader)),
	}, nil
}

func (a attributeCondition) checkVersion(info objectio.ObjectInfo) error {
	size, sizeErr := strconv.ParseInt(string(a.Size), 10, 64)
	modifiedAt, timeErr := http.ParseTime(string(a.LastModifiedTime))
	hasSize := a.Size != ""
	hasTime := a.LastModifiedTime != ""
	switch {
	case hasSize && (sizeErr != nil):
		return apierror.InvalidArgument.Errorf("the size condition is %.32q, expected an integer", a.Size)
	case hasTime && (timeErr != nil):
		return apierror.InvalidArgument.Errorf("the time condition is %.64q, expected an HTTP date", a.LastModifiedTime)
	case (hasSize && (size != info.Size)) || (hasTime && (modifiedAt.Unix() != info.ModifiedAt.Unix())):
		return apierror.PreconditionFailed.Errorf("the version has another size or modification time")
	}
	return nil
}

// deleteVersion deletes permanently. No other content can get a numbered version's ID,
// so deleting an absent one succeeds under any S3 condition.
func (c *call) deleteVersion(request deletion) (objectio.Outcome, error) {
	outcome, err := c.deleteMatchingVersion(request)
	switch {
	case !errors.Is(err, objectio.ErrNotFound):
		return outcome, err
	case hasFixedContent(request.versionID) && (request.IfVersion == 0) && !errors.Is(err, objectio.ErrDeleteMarker):
		return objectio.Outcome{}, nil
	}
	return outcome, apierror.PreconditionFailed.Errorf("the delete has a condition, and its version ID names no object")
}

func (c *call) deleteMatchingVersion(request deletion) (objectio.Outcome, error) {
	options := objectio.DeleteVersionOptions{
		Identity: request.Identity, Condition: request.Condition,
		// The shard's leader ignores this unless the caller is an administrator.
		BypassesRetention: strings.EqualFold(c.request.Header.Get(bypassRetentionHeader), "true"),
	}
	if request.attributes != (attributeCondition{}) {
		statOptions := objectio.StatOptions{VersionID: request.versionID}
		info, err := c.Client.StatWithOptions(c.ctx, c.bucket, request.key, statOptions)
		if err == nil {
			err = request.attributes.checkVersion(info)
		}
		if err != nil {
			return objectio.Outcome{}, err
		}
		if options.IfVersion == 0 {
			// An undelete changes both the modification time and Version.
			options.IfVersion = info.Version
		}
	}
	return c.Client.DeleteVersion(c.ctx, c.bucket, request.key, request.versionID, options)
}
