package awssign

import (
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// DefaultRegion is the region that clients assume without any configuration.
const DefaultRegion = "us-east-1"

// MaxPresignedSeconds is the longest lifetime of a presigned URL.
const MaxPresignedSeconds = 7 * 24 * 60 * 60

// Credential is an access key for the S3 service of one region.
type Credential struct{ AccessKey, SecretKey, Region string }

// Presign returns a URL with which anybody may send method to target, which has no query, from now until
// lifetime has passed. target.Path holds the unescaped path.
func (c Credential) Presign(method string, target url.URL, now time.Time, lifetime time.Duration) string {
	timestamp := now.UTC().Format(TimestampLayout)
	key := DeriveKey(c.SecretKey, timestamp[:DateLength], c.Region)
	query := url.Values{
		"X-Amz-Algorithm":     {Algorithm},
		"X-Amz-Credential":    {c.AccessKey + "/" + key.Scope},
		DateHeader:            {timestamp},
		"X-Amz-Expires":       {strconv.Itoa(int(lifetime.Seconds()))},
		"X-Amz-SignedHeaders": {"host"},
	}
	target.RawPath = EscapePath(target.Path)
	request := &http.Request{Method: method, URL: &target}
	digest := HashCanonicalRequest(request, target.RawPath, query, "host", UnsignedPayload)
	query.Set(SignatureQuery, key.Sign(Algorithm, timestamp, "", digest))
	target.RawQuery = query.Encode()
	return target.String()
}
