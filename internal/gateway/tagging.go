package gateway

import (
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

type tag struct {
	Key   exactText
	Value exactText
}

type taggingDocument struct {
	XMLName xml.Name `xml:"Tagging"`
	TagSet  struct {
		Tags []tag `xml:"Tag"`
	}
}

func (c *call) getObjectTagging() error {
	info, err := c.statVersion(objectio.LookupGuard{}, false)
	if err != nil {
		return err
	}
	var response struct {
		taggingDocument
		namespace
	}
	for _, key := range slices.Sorted(maps.Keys(info.Tags)) {
		response.TagSet.Tags = append(response.TagSet.Tags, tag{exactText(key), exactText(info.Tags[key])})
	}
	return c.response.writeXML(response)
}

func (c *call) putObjectTagging() error {
	var request taggingDocument
	err := c.readXML(&request, maxSmallXMLBytes)
	if err != nil {
		return err
	}
	tags, err := validateTags(request.TagSet.Tags)
	if err != nil {
		return err
	}
	return c.setTags(tags, http.StatusOK)
}

func (c *call) deleteObjectTagging() error { return c.setTags(nil, http.StatusNoContent) }

func (c *call) setTags(tags map[string]string, status int) error {
	identity, err := c.parseIdentity()
	if err != nil {
		return err
	}
	options := objectio.TagsOptions{Identity: identity, VersionID: c.versionID}
	versionID, err := c.Client.SetTagsWithOptions(c.ctx, c.bucket, c.key, tags, options)
	if err != nil {
		var outcome objectio.Outcome
		outcome, err = c.resolveUnknownWrite(c.key, identity, err)
		versionID = outcome.VersionID
	}
	if errors.Is(err, objectio.ErrPreconditionFailed) {
		// The only condition of a resolved change is that its version exists.
		err = objectio.ErrNotFound
	}
	if err != nil {
		return c.explainAbsence(err)
	}
	c.setReadVersionID(versionIDHeader, &objectio.ObjectInfo{Bucket: c.bucket, VersionID: versionID})
	c.response.writeStatus(status)
	return nil
}

func parseTaggingHeader(text string) (map[string]string, error) {
	if text == "" {
		return nil, nil
	}
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, apierror.InvalidArgument.Errorf("x-amz-tagging must be URL-encoded KEY=VALUE pairs")
	}
	var tags []tag
	for key, values := range query {
		for _, value := range values {
			tags = append(tags, tag{exactText(key), exactText(value)})
		}
	}
	return validateTags(tags)
}

func validateTags(tags []tag) (map[string]string, error) {
	if len(tags) > maxTagCount {
		return nil, apierror.InvalidTag.Errorf("the request has %d tags, the limit is %d", len(tags), maxTagCount)
	}
	isValid := func(text string, maxLength int) bool {
		return utf8.ValidString(text) && utf8.RuneCountInString(text) <= maxLength &&
			!strings.ContainsFunc(text, unicode.IsControl)
	}
	valid := make(map[string]string, len(tags))
	for _, each := range tags {
		key := string(each.Key)
		value := string(each.Value)
		_, isRepeated := valid[key]
		if isRepeated || key == "" || !isValid(key, maxTagKeyLength) || !isValid(value, maxTagValueLength) {
			return nil, apierror.InvalidTag.Errorf("the tag %.32q needs a unique key of 1 to %d characters and "+
				"a value of at most %d, without control characters",
				key, maxTagKeyLength, maxTagValueLength)
		}
		valid[key] = value
	}
	return valid, nil
}
