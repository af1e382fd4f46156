package gateway

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

// maxCompletionTries bounds the commits of one call while a part keeps being sent again.
const maxCompletionTries = 16

// completion is a parsed CompleteMultipartUpload request.
type completion struct {
	XMLName xml.Name        `xml:"CompleteMultipartUpload"`
	Parts   []requestedPart `xml:"Part"`

	condition objectio.Condition
	// The client's claims about the whole object, each of which may be empty.
	declared               checksum
	checksumType, sizeText string
}

type requestedPart struct {
	PartNumber int
	ETag       string
	Checksums  []anyElement `xml:",any"`
}

func (c *call) completeUpload() error {
	request, err := c.parseCompletion()
	if err != nil {
		return err
	}
	identity, err := c.parseIdentity()
	if err != nil {
		return err
	}
	fingerprint := request.computeFingerprint()
	var otherIdentity objectio.Identity
	if identity.WriteID.IsZero() {
		identity, otherIdentity = c.deriveCompletionIdentities(fingerprint)
	}
	write := repeatableWrite{
		identity:       identity,
		condition:      request.condition,
		requestDigest:  c.computeRequestDigest(c.getUploadID(), fingerprint),
		isPossibleETag: func(etag string) bool { return etag == request.computeETag() },
		// A derived identity must stay usable: the client may send a missing part and repeat the request.
		// The commit checks the upload and its parts again, so it refuses what a later try has refused.
		mustFence: !identity.WriteID.IsZero(),
	}
	info, err := c.commitUploadWithRetries(request, write)
	if err != nil {
		info, err = c.resolveCompletion(request, write, otherIdentity, err)
	}
	if errors.Is(err, objectio.ErrInvalidPart) {
		return apierror.SlowDown.Errorf("a part was replaced during each of %d tries to commit", maxCompletionTries)
	}
	if err != nil {
		return convertAbsentKey(err, request.condition)
	}
	c.setCommitHeaders(&info)
	return c.response.writeXML(struct {
		XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
		namespace
		Location string
		Bucket   string
		Key      exactText
		ETag     string
		checksumElements
	}{Location: c.getObjectURL(), Bucket: c.bucket, Key: exactText(c.key), ETag: quoteETag(request.computeETag()),
		checksumElements: newChecksumElements(info.SystemMetadata)})
}

func (c *call) commitUploadWithRetries(request *completion, write repeatableWrite) (objectio.ObjectInfo, error) {
	info, err := c.commitUpload(request, write)
	// The commit refuses a part that was replaced after it was listed. The replacement may have the same ETag.
	for tryCount := 1; errors.Is(err, objectio.ErrInvalidPart) && tryCount < maxCompletionTries; tryCount++ {
		info, err = c.commitUpload(request, write)
	}
	return info, err
}

func (r *s3Request) getObjectURL() string {
	scheme := "http://"
	if isTLS(r.request) {
		scheme = "https://"
	}
	return scheme + r.request.Host + sigv4.EscapePath(r.request.URL.Path)
}

func (c *call) parseCompletion() (*completion, error) {
	request := &completion{
		checksumType: c.request.Header.Get("X-Amz-Checksum-Type"),
		sizeText:     c.request.Header.Get("X-Amz-Mp-Object-Size"),
	}
	var err error
	request.condition, err = c.parseWriteCondition()
	if err != nil {
		return nil, err
	}
	request.declared, err = c.parseChecksum()
	if err != nil {
		return nil, err
	}
	// In this operation the checksum headers describe the object, not the body.
	encoded, err := c.readDocument(checksum{}, maxListXMLBytes)
	if err != nil {
		return nil, err
	}
	err = decodeXML(encoded, request)
	if err != nil {
		return nil, err
	}
	if len(request.Parts) == 0 || len(request.Parts) > objectio.MaxPartCount {
		return nil, apierror.MalformedXML.Errorf(
			"the request names %d parts, expected 1 to %d", len(request.Parts), objectio.MaxPartCount,
		)
	}
	for index := range request.Parts {
		part := &request.Parts[index]
		if index > 0 && part.PartNumber <= request.Parts[index-1].PartNumber {
			return nil, apierror.InvalidPartOrder.Errorf(
				"part %d follows part %d; the numbers must ascend", part.PartNumber, request.Parts[index-1].PartNumber,
			)
		}
		part.ETag = unquoteETag(part.ETag)
	}
	return request, nil
}

// computeFingerprint digests every field of the request. The write ID is derived from it, so the
// encoding must be the same in every release and must not depend on the declaration of any type.
func (r *completion) computeFingerprint() string {
	fingerprint := sha256.New()
	condition := formatCondition(r.condition)
	fmt.Fprintf(fingerprint, "%s %q %q %q\n", condition, r.declared.value, r.checksumType, r.sizeText)
	for _, part := range r.Parts {
		elements := make([]string, len(part.Checksums))
		for index, element := range part.Checksums {
			elements[index] = fmt.Sprintf("{{%q %q} %q}", element.XMLName.Space, element.XMLName.Local, element.Value)
		}
		fmt.Fprintf(fingerprint, "%d %q [%s]\n", part.PartNumber, part.ETag, strings.Join(elements, " "))
	}
	return hex.EncodeToString(fingerprint.Sum(nil))
}

// computeETag returns the MD5 of the parts' binary MD5s, followed by "-" and the part count.
func (r *completion) computeETag() string {
	sums := md5.New()
	for _, part := range r.Parts {
		sum, err := hex.DecodeString(part.ETag)
		if err != nil {
			sum = []byte(part.ETag) // The part was written through the native API.
		}
		sums.Write(sum)
	}
	return fmt.Sprintf("%x-%d", sums.Sum(nil), len(r.Parts))
}

// commitUpload checks the request against the stored parts, and commits exactly those.
func (c *call) commitUpload(request *completion, write repeatableWrite) (objectio.ObjectInfo, error) {
	upload, storedParts, err := c.Client.ListAllParts(c.ctx, c.bucket, c.key, c.getUploadID())
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	parts, err := request.selectParts(storedParts)
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	condition, err := c.checkCopiedParts(parts, request.condition)
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	systemMetadata := map[string]string{}
	maps.Copy(systemMetadata, upload.SystemMetadata)
	delete(systemMetadata, wholeCopyKey)
	err = request.addChecksum(systemMetadata, parts)
	if err != nil {
		return objectio.ObjectInfo{}, err
	}
	etag := request.computeETag()
	options := objectio.CompleteOptions{
		Identity: write.identity, Condition: condition, ETag: etag,
		UserMetadata: upload.UserMetadata, SystemMetadata: systemMetadata, Tags: upload.Tags,
		Receipt: encodeReceipt(receipt{RequestDigest: write.requestDigest}, etag, systemMetadata),
	}
	objectio.SetReaderID(&options, c.identifyReader().computeWriterID())
	info, err := c.Client.CompleteUpload(c.ctx, c.bucket, c.key, c.getUploadID(), parts, options)
	// A retry reports its own checksum, also if the stored one is unreadable.
	info.SystemMetadata = systemMetadata
	return info, err
}

// selectParts returns the requested parts from storedParts, which ascend by number.
func (r *completion) selectParts(storedParts []objectio.PartInfo) ([]objectio.PartInfo, error) {
	parts := make([]objectio.PartInfo, 0, len(r.Parts))
	var size int64
	for _, requested := range r.Parts {
		index, isFound := slices.BinarySearchFunc(storedParts, requested.PartNumber,
			func(part objectio.PartInfo, number int) int {
				return cmp.Compare(part.Number, number)
			})
		if !isFound || storedParts[index].ETag != requested.ETag {
			return nil, apierror.InvalidPart.Errorf(
				"the upload has no part %d with ETag %.64q", requested.PartNumber, requested.ETag,
			)
		}
		part := storedParts[index]
		for _, element := range requested.Checksums {
			algorithm := digest.FindAlgorithm(strings.TrimPrefix(element.XMLName.Local, "Checksum"))
			if element.Value != "" && strings.HasPrefix(element.XMLName.Local, "Checksum") &&
				(algorithm == nil || part.SystemMetadata[algorithm.Header] != element.Value) {
				return nil, apierror.InvalidPart.Errorf(
					"part %d was not uploaded with this %.32s", part.Number, element.XMLName.Local,
				)
			}
		}
		parts = append(parts, part)
		size += part.Size
	}
	for _, part := range parts[:len(parts)-1] {
		if part.Size < minPartBytes {
			return nil, apierror.EntityTooSmall.Errorf(
				"part %d has %d bytes; every part but the last needs %d", part.Number, part.Size, minPartBytes,
			)
		}
	}
	if r.sizeText != "" && r.sizeText != strconv.FormatInt(size, 10) {
		return nil, apierror.InvalidRequest.Errorf(
			"x-amz-mp-object-size is %.32q, but the parts have %d bytes", r.sizeText, size,
		)
	}
	return parts, sizeLimit{objectio.MaxObjectBytes, apierror.EntityTooLarge}.check(size)
}

// addChecksum combines the parts' checksums, compares the result with the
// declared one, and stores it in systemMetadata, which is a copy of the upload's.
func (r *completion) addChecksum(systemMetadata map[string]string, parts []objectio.PartInfo) error {
	algorithm := digest.FindAlgorithm(systemMetadata[checksumAlgorithmKey])
	checksumType := systemMetadata[checksumTypeKey]
	requestedType := strings.ToUpper(r.checksumType)
	delete(systemMetadata, checksumAlgorithmKey)
	if algorithm == nil && r.declared.algorithm == nil {
		return nil
	}
	if algorithm == nil {
		// The upload named no algorithm, but its parts may each have declared this one.
		var err error
		algorithm = r.declared.algorithm
		checksumType, err = selectChecksumType(checksum{algorithm: algorithm}, requestedType)
		if err != nil {
			return err
		}
	}
	if cmp.Or(r.declared.algorithm, algorithm) != algorithm || cmp.Or(requestedType, checksumType) != checksumType {
		return apierror.BadDigest.Errorf("the upload was created with a %s %s checksum", checksumType, algorithm.Name)
	}
	partChecksums := make([]digest.Part, len(parts))
	for index, part := range parts {
		partChecksums[index] = digest.Part{Checksum: part.SystemMetadata[algorithm.Header], Size: part.Size}
	}
	combine := algorithm.ComputeComposite
	if checksumType == fullObjectType && algorithm.IsCRC() {
		combine = algorithm.ComputeFullObject
	}
	value, err := combine(partChecksums)
	if err != nil {
		return apierror.InvalidRequest.Errorf("every part needs a %s checksum: %v", algorithm.Name, err)
	}
	// Clients send a composite checksum with or without its part count.
	withoutCount, _, _ := strings.Cut(value, "-")
	if r.declared.value != "" && r.declared.value != value && r.declared.value != withoutCount {
		return apierror.BadDigest.Errorf("the parts do not match %s", algorithm.Header)
	}
	systemMetadata[algorithm.Header], systemMetadata[checksumTypeKey] = value, checksumType
	return nil
}
