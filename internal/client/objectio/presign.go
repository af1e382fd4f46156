package objectio

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/awssign"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The lifetime of a presigned URL.
const (
	DefaultPresignLifetime = time.Hour
	MaxPresignLifetime     = awssign.MaxPresignedSeconds * time.Second
)

var presignMethods = []string{http.MethodGet, http.MethodHead, http.MethodPut}

// PresignOptions are the options of Presign.
type PresignOptions struct {
	// Method is GET, HEAD or PUT. Empty selects GET.
	Method string
	// Lifetime is from one second to MaxPresignLifetime. Zero selects DefaultPresignLifetime.
	Lifetime time.Duration
	// Endpoint, such as "https://s3.example.org", replaces the public_url of the first live gateway by name.
	Endpoint string
}

// Presign returns a URL with which anybody may send one kind of request for the key to an S3 gateway, until it expires
// or the client's access key is revoked. The URL names the key, not a version, and the key need not exist yet.
// The gateway checks the access key's grants at each use.
func (c *Client) Presign(ctx context.Context, bucket, key string, options PresignOptions) (string, error) {
	var signedURL string
	err := c.RunWithKey(ctx, "presign", bucket, key, func(t Target) (err error) {
		signedURL, err = c.signURL(t, options)
		return err
	})
	return signedURL, err
}

func (c *Client) signURL(t Target, options PresignOptions) (string, error) {
	method := cmp.Or(options.Method, http.MethodGet)
	if !slices.Contains(presignMethods, method) {
		return "", fmt.Errorf("%w: the method is %q, expected GET, HEAD or PUT", ErrInvalidArgument, method)
	}
	lifetime := cmp.Or(options.Lifetime, DefaultPresignLifetime)
	if (lifetime < time.Second) || (lifetime > MaxPresignLifetime) {
		return "", fmt.Errorf("%w: the lifetime is %s, expected 1s to 168h", ErrInvalidArgument, lifetime)
	}
	endpoint := cmp.Or(options.Endpoint, findGatewayURL(c.router.View()))
	if endpoint == "" {
		return "", fmt.Errorf("%w: no live gateway has registered its URL; start or restart one, or name an endpoint",
			ErrUnavailable)
	}
	location, err := config.ParseEndpoint(endpoint)
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	location.Path = "/" + t.bucket + "/" + t.Key
	return c.signer.Presign(method, location, c.wallClock(), lifetime), nil
}

func findGatewayURL(view *clustermap.View) string {
	var first *protocol.Node
	for _, node := range view.Nodes() {
		isUsable := (node.PublicUrl != "") && !node.IsDown && (node.State == protocol.State_STATE_ACTIVE)
		if isUsable && ((first == nil) || (node.Name < first.Name)) {
			first = node
		}
	}
	return first.GetPublicUrl()
}
