package gateway

import (
	"bufio"
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

// This file implements PostObject: a put by HTML form, whose fields hold the key, the signature and the headers.

const (
	formContentType = "multipart/form-data"
	// maxFormPrefixBytes bounds what is read before the signature is checked: the fields that precede the file.
	maxFormPrefixBytes = maxHeaderBytes
	// formBufferBytes saves system calls: mime/multipart reads 4 KiB at a time.
	formBufferBytes = 64 << 10
)

var credentialFields = []string{"x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-signature"}

// senderHeaders describe the sender of a form, so no field sets them.
var senderHeaders = []string{"User-Agent", "X-Forwarded-For"}

// uploadForm is a form that has been read up to the content of its file.
type uploadForm struct {
	// fields has lowercase names, and includes the request's bucket.
	fields map[string]string
	// requestHeader holds the unsigned headers that fields have replaced.
	requestHeader http.Header
	policy        *sigv4.Policy
	file          *multipart.Part
	// input is the source of file. It is bounded in size and duration until the form is accepted.
	input         struct{ io.Reader }
	fileSizeBytes int64
}

func (r *s3Request) isFormUpload() bool {
	return (r.request.Method == http.MethodPost) && (r.key == "") && (len(r.query) == 0) &&
		strings.HasPrefix(r.request.Header.Get("Content-Type"), formContentType)
}

// parseForm sets form, and returns its unverified signature.
func (c *call) parseForm() (*sigv4.Authorization, error) {
	c.response.setReadTimeout(headerTimeout)
	c.form = &uploadForm{fields: map[string]string{}}
	c.form.input.Reader = io.LimitReader(c.request.Body, maxFormPrefixBytes)
	err := c.form.readFields(c.request.Header.Get("Content-Type"))
	if err != nil {
		return nil, apierror.InvalidArgument.Errorf(
			"the form needs a field named file within its first %d bytes: %.200s", maxFormPrefixBytes, err.Error())
	}
	fields := c.form.fields
	fields["bucket"] = c.bucket
	fields["key"] = strings.Replace(fields["key"], "${filename}", c.form.file.FileName(), 1)
	if fields["key"] == "" {
		return nil, apierror.InvalidArgument.Errorf("the form needs a field named key before the file")
	}
	authorization, policy, err := sigv4.ParseForm(fields)
	c.form.policy = policy
	return authorization, err
}

func (f *uploadForm) readFields(contentType string) error {
	_, parameters, err := mime.ParseMediaType(contentType)
	if err != nil {
		return err
	}
	parts := multipart.NewReader(&f.input, parameters["boundary"])
	for {
		part, err := parts.NextPart()
		if err != nil {
			return err
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			f.file = part
			return nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return err
		}
		if !strings.HasPrefix(name, "x-ignore-") {
			f.fields[name] = string(value)
		}
	}
}

// acceptForm checks the fields against the verified policy. They then replace the request's unsigned headers.
func (c *call) acceptForm() error {
	fields := c.form.fields
	err := c.form.policy.CheckFields(fields)
	if err != nil {
		return err
	}
	c.key = fields["key"]
	header := http.Header{"X-Amz-Acl": {fields["acl"]}}
	for _, name := range senderHeaders {
		values, isSet := c.request.Header[name]
		if isSet {
			header[name] = values
		}
	}
	for name, value := range fields {
		if !isToken(name) {
			return apierror.InvalidArgument.Errorf("the field name %.64q is invalid", name)
		}
		if !slices.Contains(credentialFields, name) && !slices.Contains(senderHeaders, http.CanonicalHeaderKey(name)) {
			header.Set(name, value)
		}
	}
	c.form.requestHeader = c.request.Header
	c.request = c.request.WithContext(c.request.Context())
	c.request.Header = header
	c.form.input.Reader = bufio.NewReaderSize(&timedBody{response: c.response}, formBufferBytes)
	return nil
}

// refuseDigestHeaders refuses a digest of the encoded form, of which only the file is verified.
func (f *uploadForm) refuseDigestHeaders() error {
	for name, values := range f.requestHeader {
		isPayloadDigest := (name == payloadHashHeader) && (values[0] != sigv4.UnsignedPayload)
		isChecksum := strings.HasPrefix(name, "X-Amz-Checksum-") && (digest.FindAlgorithm(name) != nil)
		if isPayloadDigest || isChecksum || (name == "Content-Md5") {
			return apierror.NotImplemented.Errorf(
				"the header %s is not supported with a form; send the file's digest as a field", strings.ToLower(name))
		}
	}
	return nil
}

// Read returns the content of the file. It returns io.EOF only after the file's closing boundary.
func (f *uploadForm) Read(destination []byte) (int, error) {
	count, err := f.file.Read(destination)
	f.fileSizeBytes += int64(count)
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = apierror.IncompleteBody.Errorf("the form ends within its file")
	case errors.Is(err, io.EOF) && (f.fileSizeBytes < f.policy.MinBytes):
		err = apierror.EntityTooSmall.Errorf(
			"the file has %d bytes, but the policy requires %d", f.fileSizeBytes, f.policy.MinBytes)
	}
	return count, err
}

func (c *call) postObject() error {
	if c.form == nil {
		return apierror.NotImplemented.Errorf("a POST to a key needs the parameter uploads or uploadId")
	}
	options, optionsErr := c.parsePutOptions()
	declared, checksumErr := c.parseChecksum()
	tags, tagsErr := c.form.parseTags()
	err := cmp.Or(optionsErr, checksumErr, tagsErr)
	if err != nil {
		return err
	}
	if tags != nil {
		options.Tags = tags
	}
	limit := sizeLimit{min(c.form.policy.MaxBytes, objectio.MaxObjectBytes), apierror.EntityTooLarge}
	body, err := c.newContent(c.form, unknownSize, limit, declared)
	if err != nil {
		return err
	}
	defer body.close()
	err = body.requireDigests(c.request.Header, cmp.Or(c.request.Header.Get(payloadHashHeader), sigv4.UnsignedPayload))
	if err != nil {
		return err
	}
	info, _, err := c.storeObject(body, options, receipt{})
	if err != nil {
		return err
	}
	c.response.setHeader("ETag", quoteETag(info.ETag))
	c.response.setChecksumHeaders(findChecksum(info.SystemMetadata), fullObjectType)
	c.setCommitHeaders(&info)
	return c.writeFormResult(quoteETag(info.ETag))
}

func (f *uploadForm) parseTags() (map[string]string, error) {
	if f.fields["tagging"] == "" {
		return nil, nil
	}
	var document taggingDocument
	err := decodeXML([]byte(f.fields["tagging"]), &document)
	if err != nil {
		return nil, err
	}
	return validateTags(document.TagSet.Tags)
}

func (c *call) writeFormResult(etag string) error {
	location, err := url.Parse(c.form.fields["success_action_redirect"])
	if (err == nil) && location.IsAbs() {
		parameters := "&bucket=" + c.bucket + "&key=" + url.QueryEscape(c.key) + "&etag=" + url.QueryEscape(etag)
		location.RawQuery = strings.TrimPrefix(location.RawQuery+parameters, "&")
		c.response.setHeader("Location", location.String())
		c.response.writeStatus(http.StatusSeeOther)
		return nil
	}
	objectURL := strings.TrimSuffix(c.getObjectURL(), "/") + "/" + sigv4.EscapePath(c.key)
	c.response.setHeader("Location", objectURL)
	switch c.form.fields["success_action_status"] {
	case "200":
		c.response.writeStatus(http.StatusOK)
	case "201":
		return c.response.writeXMLStatus(http.StatusCreated, struct {
			XMLName  xml.Name `xml:"PostResponse"`
			Location string
			Bucket   string
			Key      exactText
			ETag     string
		}{Location: objectURL, Bucket: c.bucket, Key: exactText(c.key), ETag: etag})
	default:
		c.response.writeStatus(http.StatusNoContent)
	}
	return nil
}
