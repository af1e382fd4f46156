package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// ifVersionHeader is a condition on the native version, which, unlike an ETag, never repeats.
const ifVersionHeader = "X-Cpstore-If-Version"

func quoteETag(etag string) string { return `"` + etag + `"` }

// unquoteETag accepts a quoted or a bare ETag.
func unquoteETag(etag string) string { return strings.Trim(etag, "\" \t") }

// parseWriteCondition returns the condition that the commit must evaluate.
func (r *s3Request) parseWriteCondition() (objectio.Condition, error) {
	var condition objectio.Condition
	var err error
	values, isSet := r.request.Header["If-Match"]
	if isSet {
		condition.IfETag, condition.IfExists, err = parseWriteETag(values[0])
		if err != nil {
			return condition, err
		}
	}
	values, isSet = r.request.Header["If-None-Match"]
	if isSet {
		condition.IfNotETag, condition.IfAbsent, err = parseWriteETag(values[0])
		if err != nil {
			return condition, err
		}
	}
	values, isSet = r.request.Header[ifVersionHeader]
	if isSet {
		condition.IfVersion, err = strconv.ParseUint(values[0], 10, 64)
		if err != nil || condition.IfVersion == 0 {
			return condition, apierror.InvalidArgument.Errorf(
				"x-cpstore-if-version is %.32q, expected a positive integer", values[0],
			)
		}
	}
	return condition, nil
}

// formatCondition is an input of write IDs and receipts, so its result must be the same in every release.
func formatCondition(condition objectio.Condition) string {
	return fmt.Sprintf("client.Condition{IfAbsent:%t, IfVersion:%#x, IfExists:%t, IfETag:%q, IfNotETag:%q}",
		condition.IfAbsent, condition.IfVersion, condition.IfExists, condition.IfETag, condition.IfNotETag)
}

// parseWriteETag parses one ETag or "*".
func parseWriteETag(text string) (etag string, isWildcard bool, err error) {
	etag = unquoteETag(text)
	switch {
	case etag == "*":
		return "", true, nil
	case etag == "":
		return "", false, apierror.InvalidArgument.Errorf("the ETag of a write condition is empty")
	case strings.ContainsAny(etag, `,"`):
		return "", false, apierror.NotImplemented.Errorf("a write condition takes one strong ETag or *")
	}
	return etag, false, nil
}

// evaluateReadConditions applies the conditional headers whose names start with
// prefix to an object, in the order of RFC 9110, section 13.2.2.
func evaluateReadConditions(header http.Header, prefix string, info *objectio.ObjectInfo) (isModified bool, err error) {
	modifiedAt := info.ModifiedAt.Truncate(time.Second)
	etags, isSet := header[prefix+"If-Match"]
	if isSet {
		if !containsETag(etags[0], info.ETag) {
			// s3fs recognizes a changed file by the word "pre-conditions".
			return false, apierror.PreconditionFailed.Errorf(
				"the object's ETag does not satisfy the pre-conditions in %sIf-Match", prefix,
			)
		}
	} else {
		date, isSet := parseDate(header[prefix+"If-Unmodified-Since"])
		if isSet && modifiedAt.After(date) {
			return false, apierror.PreconditionFailed.Errorf(
				"the object was modified after %sIf-Unmodified-Since", prefix,
			)
		}
	}
	etags, isSet = header[prefix+"If-None-Match"]
	if isSet {
		return !containsETag(strings.ReplaceAll(etags[0], `W/"`, `"`), info.ETag), nil
	}
	date, isSet := parseDate(header[prefix+"If-Modified-Since"])
	return !isSet || modifiedAt.After(date), nil
}

// hasAmbiguousDate reports whether If-Modified-Since applies, and may be the Last-Modified of another content.
func hasAmbiguousDate(header http.Header, otherContentUnixMs int64) bool {
	date, isSet := parseDate(header["If-Modified-Since"])
	return isSet && (header["If-None-Match"] == nil) && (date.UnixMilli() <= otherContentUnixMs)
}

func containsETag(list, etag string) bool {
	for element := range strings.SplitSeq(list, ",") {
		element = unquoteETag(element)
		if element == etag || element == "*" {
			return true
		}
	}
	return false
}

// validateCopyDates refuses a condition on a copy's source that parseDate would take for absent.
func validateCopyDates(header http.Header) error {
	for _, name := range []string{copySourceHeader + "-If-Modified-Since", copySourceHeader + "-If-Unmodified-Since"} {
		values, isSet := header[name]
		_, isValid := parseDate(values)
		if isSet && !isValid {
			return apierror.InvalidArgument.Errorf(
				"%s is %.64q, expected an HTTP date such as %q", strings.ToLower(name), values[0], http.TimeFormat)
		}
	}
	return nil
}

// parseDate treats an invalid date as absent, as RFC 9110 requires.
func parseDate(values []string) (date time.Time, isSet bool) {
	if len(values) == 0 {
		return date, false
	}
	date, err := http.ParseTime(values[0])
	return date, err == nil
}

// hasETagCondition reports whether the client guards against an overwrite itself.
func (r *s3Request) hasETagCondition(headerName string) bool {
	etags := r.request.Header.Get(headerName)
	return etags != "" && !containsETag(etags, "*")
}
