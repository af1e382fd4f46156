package gateway

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxGetRestarts bounds the restarts of one GetObject. Each follows a whole read lease without progress.
const maxGetRestarts = 2

// selection is the status of a read and the bytes that it returns.
type selection struct {
	status         int
	offset, length int64
}

func (c *call) headObject() error {
	info, err := c.statVersion(c.identifyReader().newOpenGuard(), c.query.Has("partNumber"))
	if err == nil {
		err = c.selectNamedVersion(&info.ObjectInfo)
	}
	if err != nil {
		return err
	}
	selected, err := c.prepareRead(&info.ObjectInfo, parseRange(c.request.Header.Get("Range")), info.OtherContentUnixMs)
	if err == nil {
		c.response.writeStatus(selected.status)
	}
	return err
}

// getObject evaluates the whole request again if the read lease expires before the status is sent.
//
// A restart never opens a read session: the client may have abandoned this request, and be reading ranges of the old
// version through another gateway. So a range that opens one fails with 503, and the client's retry opens it.
// A whole GET restarts with the result of selectRestartStep.
func (c *call) getObject() error {
	requested := parseRange(c.request.Header.Get("Range"))
	reader := c.identifyReader()
	step := reader.selectGetStep(requested)
	isWholeGet := (requested == nil) && !c.query.Has("partNumber")
	initialHeader := maps.Clone(c.response.Header())
	initialReservationCount := len(c.ticket.reservations)
	var firstChecksum objectio.Checksum
	for restartCount := 0; ; restartCount++ {
		guard := reader.newLookupGuard(c.versionID, step, requested)
		err := c.sendVersion(requested, guard, func(checksum objectio.Checksum) error {
			if restartCount == 0 {
				firstChecksum = checksum
			} else if isWholeGet && (checksum != firstChecksum) && reader.hasGuardedWholeGets() {
				return objectio.ErrReadLeaseExpired
			}
			return nil
		})
		canRestart := errors.Is(err, objectio.ErrReadLeaseExpired) && (c.response.status == 0) && !c.isVersionPinned()
		if !canRestart || (restartCount == maxGetRestarts) {
			return err
		}
		if isWholeGet {
			step = reader.selectRestartStep()
		} else if step != protocol.ReadStep_READ_STEP_CONTINUE {
			return err
		}
		clear(c.response.Header())
		maps.Copy(c.response.Header(), initialHeader)
		c.ticket.keepReservations(initialReservationCount)
	}
}

// isVersionPinned reports whether a condition of the request refers to a version that the client expects to read.
func (r *s3Request) isVersionPinned() bool {
	header := r.request.Header
	return (header["If-Match"] != nil) || (header["If-Unmodified-Since"] != nil) || (header["If-Range"] != nil)
}

func (c *call) sendVersion(
	requested *objectio.Range, guard objectio.LookupGuard, checkContent func(objectio.Checksum) error,
) error {
	options := objectio.GetOptions{VersionID: c.versionID, Range: requested, IncludeParts: c.query.Has("partNumber")}
	reader, info, err := c.Client.GetGuarded(c.ctx, c.bucket, c.key, options, guard)
	if errors.Is(err, objectio.ErrInvalidRange) {
		// Conditions take precedence over the range, and they need the object's attributes.
		options.Range = nil
		reader, info, err = c.Client.GetGuarded(c.ctx, c.bucket, c.key, options, guard)
	}
	if err != nil {
		return c.explainAbsence(err)
	}
	defer reader.Close()
	err = checkContent(info.Checksum)
	if err != nil {
		return err
	}
	c.setReadVersionID(versionIDHeader, &info.ObjectInfo)
	selected, err := c.prepareRead(&info.ObjectInfo, requested, info.OtherContentUnixMs)
	if err != nil {
		return err
	}
	if selected.length == 0 {
		c.response.writeStatus(selected.status)
		return nil
	}
	err = c.ticket.admitTransfer(selected.length)
	if err != nil {
		return err
	}
	err = selectRange(reader, selected.offset, selected.length)
	if err != nil {
		return err
	}
	if (selected.length >= minSeekableBytes) && ((requested == nil) || objectio.IsOpenEnded(*requested)) {
		// Tools that seek abandon such a response.
		connlimit.LimitUnsentBytes(c.request.Context(), maxUnsentBytes)
		objectio.StartSpeculatively(reader)
	}
	return c.sendBody(reader, &info.ObjectInfo, selected)
}

// selectRange makes reader deliver a non-empty range of its version.
func selectRange(reader *objectio.Reader, offset, length int64) error {
	currentOffset, currentLength := reader.Range()
	if currentOffset == offset && currentLength == length {
		return nil
	}
	return reader.SetRange(objectio.Range{Offset: offset, Length: length})
}

// prepareRead evaluates a GET or a HEAD against one version, and sets the response's headers.
func (c *call) prepareRead(
	info *objectio.ObjectInfo, requested *objectio.Range, otherContentUnixMs int64,
) (selection, error) {
	isModified, err := evaluateReadConditions(c.request.Header, "", info)
	if err != nil {
		return selection{}, err
	}
	c.response.setHeader("ETag", encodeHeaderValue(quoteETag(info.ETag)))
	c.response.setHeader("Last-Modified", info.ModifiedAt.UTC().Format(http.TimeFormat))
	c.response.setVersionHeaders(info.Version, info.WriteID)
	if !isModified && !hasAmbiguousDate(c.request.Header, otherContentUnixMs) {
		return selection{status: http.StatusNotModified}, nil
	}
	// A date in If-Range never matches, since a key can change twice in one second.
	validators, isSet := c.request.Header["If-Range"]
	if isSet && unquoteETag(validators[0]) != info.ETag {
		requested = nil
	}
	// A suffix of an empty object is satisfiable (RFC 9110, section 14.1.2), and no Content-Range can express it.
	if (requested != nil) && (requested.Suffix > 0) && (info.Size == 0) {
		requested = nil
	}

	selected := selection{status: http.StatusOK, length: info.Size}
	switch {
	case c.query.Has("partNumber") && requested != nil:
		return selection{}, apierror.InvalidRequest.Errorf("the request has both a Range header and a partNumber")
	case c.query.Has("partNumber"):
		selected, err = c.selectPart(info)
		if err != nil {
			return selection{}, err
		}
	case requested != nil:
		// No checksum is sent: SDKs would compare the whole object's with the range.
		offset, length, isSatisfiable := resolveRange(requested, info.Size)
		if !isSatisfiable {
			c.response.setHeader("Content-Range", fmt.Sprintf("bytes */%d", info.Size))
			return selection{}, apierror.InvalidRange.Errorf(
				"the range is outside the object, which has %d bytes", info.Size,
			)
		}
		selected = selection{http.StatusPartialContent, offset, length}
	default:
		c.addChecksumHeaders(info, info.SystemMetadata)
	}
	if selected.status == http.StatusPartialContent {
		c.response.setHeader(
			"Content-Range",
			fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, info.Size),
		)
	}
	c.response.setHeader("Content-Length", strconv.FormatInt(selected.length, 10))
	c.response.setHeader("Accept-Ranges", "bytes")
	c.setAttributeHeaders(info)
	if c.versionID == 0 {
		c.setExpirationHeader(info.ModifiedAt)
	}
	return selected, nil
}

// getVisibleParts returns nil for an object of several parts whose ETag claims one, as after CompleteUpload of a client
// before v0.4.0. A tool that takes the part count from the ETag must find the whole content in part 1.
func getVisibleParts(info *objectio.ObjectInfo) []objectio.PartInfo {
	if (len(info.Parts) > 1) && strings.HasSuffix(info.ETag, "-1") {
		return nil
	}
	return info.Parts
}

// selectPart locates the part that partNumber names. Parts count from 1 without
// gaps, whatever their numbers were in the upload. Any other object is its own part 1.
func (c *call) selectPart(info *objectio.ObjectInfo) (selection, error) {
	partNumber, err := c.parsePartNumber()
	if err != nil {
		return selection{}, err
	}
	parts := getVisibleParts(info)
	if len(parts) == 0 {
		parts = []objectio.PartInfo{{Size: info.Size, SystemMetadata: info.SystemMetadata}}
	} else {
		c.response.setHeader("X-Amz-Mp-Parts-Count", strconv.Itoa(len(parts)))
	}
	if partNumber > len(parts) {
		return selection{}, apierror.InvalidPart.Errorf(
			"partNumber is %d, but the object has %d parts", partNumber, len(parts),
		)
	}
	selected := selection{status: http.StatusPartialContent, length: parts[partNumber-1].Size}
	for _, part := range parts[:partNumber-1] {
		selected.offset += part.Size
	}
	if selected.length == 0 {
		selected.status = http.StatusOK // Content-Range cannot express an empty range.
	}
	c.addChecksumHeaders(info, parts[partNumber-1].SystemMetadata)
	return selected, nil
}

// addChecksumHeaders sends the checksum in systemMetadata, which is the object's or a part's, if the client asked for
// it.
func (c *call) addChecksumHeaders(info *objectio.ObjectInfo, systemMetadata map[string]string) {
	if !strings.EqualFold(c.request.Header.Get("X-Amz-Checksum-Mode"), "ENABLED") {
		return
	}
	checksumType := getChecksumType(info.SystemMetadata)
	if findChecksum(info.SystemMetadata).algorithm == nil {
		// Only the parts have checksums, and SDKs report a FULL_OBJECT value as the object's.
		checksumType = compositeType
	}
	c.response.setChecksumHeaders(findChecksum(systemMetadata), checksumType)
}
