package gateway

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/url"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

const copySourceHeader = "X-Amz-Copy-Source"

var copyLimit = sizeLimit{maxCopyBytes, apierror.InvalidRequest}

type copyResult struct {
	XMLName xml.Name
	namespace
	ETag         string `xml:",omitempty"`
	LastModified string
	checksumElements
}

// copySource is a parsed x-amz-copy-source header, and what the request implies about it.
type copySource struct {
	bucket, key string
	versionID   objectio.VersionID
	// isCopiedWhole is set for a part whose upload has wholeCopyKey.
	isCopiedWhole bool
	// currentVersion is the result of findCurrentOwnVersion.
	currentVersion uint64
}

// parseCopySource fails unless the caller may read the source.
func (c *call) parseCopySource() (copySource, error) {
	escapedPath, versionText, hasVersion := strings.Cut(c.request.Header.Get(copySourceHeader), "?versionId=")
	if hasVersion && (versionText == "") {
		return copySource{}, apierror.InvalidArgument.Errorf("the versionId in x-amz-copy-source is empty")
	}
	versionID, versionErr := parseVersionID(versionText)
	err := cmp.Or(versionErr, validateCopyDates(c.request.Header))
	if err != nil {
		return copySource{}, err
	}
	path, err := url.QueryUnescape(escapedPath) // s5cmd encodes a space as "+" here.
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if (err != nil) || (key == "") {
		return copySource{}, apierror.InvalidArgument.Errorf("x-amz-copy-source must be a URL-encoded BUCKET/KEY")
	}
	err = validateResource(bucket, key)
	if err != nil {
		return copySource{}, err
	}
	source := copySource{bucket: bucket, key: key, versionID: versionID}
	err = c.grants.authorize(bucket, clustermap.Read, clustermap.RequireKey(key))
	c.hasReportedRefusal = c.reportRefusal(bucket, key, err)
	return source, err
}

// openCopySource opens the source, if it satisfies the x-amz-copy-source-if-* headers.
func (c *call) openCopySource(source copySource, requested *objectio.Range) (*objectio.Reader, error) {
	sender := c.identifyReader()
	guard := sender.newLookupGuard(source.versionID, sender.selectCopyStep(requested), requested)
	options := objectio.GetOptions{VersionID: source.versionID, Range: requested}
	reader, info, err := c.Client.GetGuarded(c.ctx, source.bucket, source.key, options, guard)
	switch {
	case errors.Is(err, objectio.ErrDeleteMarker):
		return nil, apierror.InvalidRequest.Errorf("%v", err)
	case errors.Is(err, objectio.ErrNotFound) && (source.versionID != 0):
		return nil, apierror.NoSuchVersion.Errorf("%v", err)
	case err != nil:
		return nil, err
	}
	c.setReadVersionID(sourceVersionIDHeader, &info.ObjectInfo)
	isModified, err := evaluateReadConditions(c.request.Header, copySourceHeader+"-", &info.ObjectInfo)
	if err == nil && !isModified {
		err = apierror.PreconditionFailed.Errorf(
			"the source does not satisfy x-amz-copy-source-if-none-match or -if-modified-since",
		)
	}
	if err != nil {
		return nil, errors.Join(err, reader.Close())
	}
	return reader, nil
}

func (c *call) copyObject() error {
	options, err := c.parsePutOptions()
	if err != nil {
		return err
	}
	source, err := c.parseCopySource()
	if err != nil {
		return err
	}
	parameters := []string{formatCondition(options.Condition), source.bucket, source.key}
	if hasFixedContent(source.versionID) {
		parameters = append(parameters, source.versionID.String())
	}
	write := repeatableWrite{
		identity:      options.Identity,
		condition:     options.Condition,
		requestDigest: c.computeRequestDigest(parameters...),
		mustFence:     true,
		// The ETag of a copy is an MD5, without the suffix of multipart and native objects.
		isPossibleETag: func(etag string) bool { return !strings.Contains(etag, "-") },
	}
	info, err := c.storeCopy(source, options, write.requestDigest)
	if err != nil {
		c.response.removeUnconfirmedSourceVersionID(source)
		info, err = c.findFirstResult(write, c.convertExpiredIdentity(err))
	}
	if err != nil {
		return err
	}
	result := copyResult{XMLName: xml.Name{Local: "CopyObjectResult"},
		LastModified:     formatModifiedTime(info.ModifiedAt),
		checksumElements: newChecksumElements(info.SystemMetadata)}
	if info.ETag != "" {
		result.ETag = quoteETag(info.ETag)
	}
	c.setCommitHeaders(&info)
	return c.response.writeXML(result)
}

func (c *call) storeCopy(
	selected copySource, options objectio.PutOptions, requestDigest string,
) (objectio.ObjectInfo, error) {
	replacesMetadata, metadataErr := c.parseDirective("X-Amz-Metadata-Directive")
	replacesTags, tagsErr := c.parseDirective("X-Amz-Tagging-Directive")
	declared, checksumErr := c.parseChecksum()
	err := cmp.Or(metadataErr, tagsErr, checksumErr)
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	selected.currentVersion, err = c.findCurrentOwnVersion(selected)
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	options.IfVersion = cmp.Or(options.IfVersion, selected.currentVersion)
	reader, err := c.openCopySource(selected, nil)
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	defer reader.Close()
	source := reader.Info()
	isSelfCopy := (source.Bucket == c.bucket) && (source.Key == c.key)
	if isSelfCopy && !c.namesVersion(selected) {
		if !replacesMetadata && declared.algorithm == nil {
			return objectio.ObjectInfo{}, apierror.InvalidRequest.Errorf(
				"a copy of an object to itself must replace its metadata or its checksum",
			)
		}
		// A change of metadata must not restore old content over a concurrent write.
		options.IfVersion = cmp.Or(options.IfVersion, source.Version)
	}
	if isSelfCopy && c.namesVersion(selected) && !hasFixedContent(selected.versionID) {
		options.Condition, err = c.pinNullSource(options.Condition, source.Version)
		if err != nil {
			return objectio.ObjectInfo{}, err
		}
	}
	if !replacesMetadata {
		options.UserMetadata = source.UserMetadata
		options.SystemMetadata = map[string]string{}
		for _, name := range representationHeaders {
			value, isSet := source.SystemMetadata[name]
			if isSet {
				options.SystemMetadata[name] = value
			}
		}
	}
	if !replacesTags {
		options.Tags = source.Tags
	}
	if isSelfCopy && !replacesTags {
		// The tags may change while the content is copied.
		options.TagsSourceVersion = source.Version
	}
	declared.algorithm = cmp.Or(declared.algorithm, findChecksum(source.SystemMetadata).algorithm)
	body, err := c.newContent(reader, source.Size, copyLimit, declared)
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	defer body.close()
	info, recordedReceipt, err := c.storeCopiedObject(body, selected, options, requestDigest)
	// An earlier try may have committed the same bytes from another version, with another checksum algorithm.
	recorded, isValid := decodeReceipt(recordedReceipt)
	if (err == nil) && isValid {
		info.SystemMetadata = recorded.Checksum
		c.response.setSourceVersionID(recorded)
	}
	return info, err
}

// storeCopiedObject is storeObject with the source's version ID in the receipt.
func (c *call) storeCopiedObject(
	body *content, selected copySource, options objectio.PutOptions, requestDigest string,
) (info objectio.ObjectInfo, recordedReceipt string, err error) {
	proposed := receipt{RequestDigest: requestDigest, SourceVersionID: c.response.Header().Get(sourceVersionIDHeader)}
	if options.Identity != (objectio.Identity{}) {
		// The keep-alive may send the headers before the commit.
		c.response.removeUnconfirmedSourceVersionID(selected)
	}
	stopKeepAlive := c.startKeepAlive(body.size)
	defer stopKeepAlive()
	return c.storeObject(body, options, proposed)
}

// removeUnconfirmedSourceVersionID removes the header if an earlier try may have copied another version.
func (w *responseWriter) removeUnconfirmedSourceVersionID(selected copySource) {
	if !hasFixedContent(selected.versionID) {
		w.Header().Del(sourceVersionIDHeader)
	}
}

func (r *s3Request) parseDirective(headerName string) (isReplace bool, err error) {
	directive := r.request.Header.Get(headerName)
	if directive != "" && directive != "COPY" && directive != "REPLACE" {
		return false, apierror.InvalidArgument.Errorf(
			"%s is %.32q, expected COPY or REPLACE", strings.ToLower(headerName), directive,
		)
	}
	return directive == "REPLACE", nil
}

func (c *call) copyPart() error {
	var requested *objectio.Range
	values, isSet := c.request.Header["X-Amz-Copy-Source-Range"]
	if isSet {
		requested = parseRange(values[0])
		if requested == nil || requested.Length == 0 {
			return apierror.InvalidArgument.Errorf(
				"x-amz-copy-source-range is %.64q, expected bytes=FIRST-LAST", values[0],
			)
		}
	}
	prepared, err := c.preparePart()
	if err != nil {
		return err
	}
	selected, err := c.parseCopySource()
	if err != nil {
		return err
	}
	selected.isCopiedWhole = prepared.isWholeCopy
	selected.currentVersion, err = c.findCurrentOwnVersion(selected)
	if err != nil {
		return err
	}
	reader, err := c.openCopySource(selected, requested)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, length := reader.Range()
	if requested != nil && length != requested.Length {
		return apierror.InvalidRange.Errorf(
			"x-amz-copy-source-range exceeds the source, which has %d bytes", reader.Info().Size,
		)
	}
	body, err := c.newContent(reader, length, copyLimit, prepared.declared)
	if err != nil {
		return err
	}
	defer body.close()
	source := c.encodePartSource(reader.Info(), selected, requested)
	part, err := c.storeCopiedPart(prepared.number, body, source)
	if err != nil {
		return err
	}
	return c.response.writeXML(copyResult{XMLName: xml.Name{Local: "CopyPartResult"}, ETag: quoteETag(part.ETag),
		LastModified:     formatModifiedTime(part.ModifiedAt),
		checksumElements: checksumElements{Checksum: findChecksum(part.SystemMetadata).toElement()}})
}

func (c *call) storeCopiedPart(partNumber int, body *content, source string) (objectio.PartInfo, error) {
	stopKeepAlive := c.startKeepAlive(body.size)
	defer stopKeepAlive()
	return c.storePart(partNumber, body, map[string]string{partSourceKey: source})
}
