package mirror

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/curlew-genomics/cpstore/internal/base/awssign"
)

// The SDK builds its middleware and resolves the endpoint for each request, which costs more than the rest of a small
// put. So the first try of such a put is sent directly. The SDK sends any other, and decodes its error.

func (t *s3Target) resolveBucketURL(ctx context.Context) (url.URL, error) {
	endpoint, err := s3.NewDefaultEndpointResolverV2().ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket: &t.bucket, Region: &t.config.Region, Endpoint: &t.config.Endpoint,
		ForcePathStyle: new(!t.config.UsesVirtualHosts),
	})
	endpoint.URI.Path = strings.TrimSuffix(endpoint.URI.Path, "/")
	return endpoint.URI, err
}

// encodePutHeaders covers the fields that createObject sets. The names are in lowercase.
func encodePutHeaders(input *s3.PutObjectInput) map[string]string {
	headers := make(map[string]string, 8)
	for name, value := range map[string]*string{
		"content-type": input.ContentType, "content-encoding": input.ContentEncoding,
		"content-language": input.ContentLanguage, "content-disposition": input.ContentDisposition,
		"cache-control": input.CacheControl, "x-amz-tagging": input.Tagging,
		"content-md5": input.ContentMD5, "if-none-match": input.IfNoneMatch,
	} {
		if value != nil {
			headers[name] = *value
		}
	}
	for name, value := range input.Metadata {
		headers["x-amz-meta-"+strings.ToLower(name)] = value
	}
	return headers
}

func (t *s3Target) getSigningKey(date string) *awssign.SigningKey {
	key := t.signingKey.Load()
	if (key == nil) || !strings.HasPrefix(key.Scope, date) {
		key = awssign.DeriveKey(t.config.SecretKey, date, t.config.Region)
		t.signingKey.Store(key)
	}
	return key
}

// putDirectly sends input once, and reports whether the store has confirmed it.
func (t *s3Target) putDirectly(
	ctx context.Context, input *s3.PutObjectInput, w *write,
) (etag string, isStored bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "", bytes.NewReader(w.content))
	if err != nil {
		return "", false
	}
	*request.URL = t.bucketURL
	request.URL.Path += "/" + aws.ToString(input.Key)
	request.URL.RawPath = awssign.EscapePath(request.URL.Path)
	timestamp := time.Now().UTC().Format(awssign.TimestampLayout)
	headers := encodePutHeaders(input)
	if w.getExpires() != "" {
		headers["expires"] = w.getExpires()
	}
	headers["x-amz-date"], headers["x-amz-content-sha256"] = timestamp, awssign.UnsignedPayload
	names := append(make([]string, 0, len(headers)+1), "host")
	for name, value := range headers {
		request.Header.Set(name, value)
		names = append(names, name)
	}
	slices.Sort(names)
	signedHeaders := strings.Join(names, ";")
	key := t.getSigningKey(timestamp[:awssign.DateLength])
	digest := awssign.HashCanonicalRequest(request, request.URL.RawPath, nil, signedHeaders, awssign.UnsignedPayload)
	request.Header.Set("Authorization", awssign.Algorithm+" Credential="+t.config.AccessKey+"/"+key.Scope+
		",SignedHeaders="+signedHeaders+",Signature="+key.Sign(awssign.Algorithm, timestamp, "", digest))
	response, err := t.sendRequest(request)
	if err != nil {
		return "", false
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxDiscardedBytes) // That keeps the connection.
	return response.Header.Get("ETag"), response.StatusCode == http.StatusOK
}
