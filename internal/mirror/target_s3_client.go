package mirror

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/awssign"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

const (
	// The number of requests without a part that are in flight follows the link. Each needs a connection.
	minS3RequestCount, maxS3RequestCount = 16, 1024
	// descriptorsPerS3Request leaves the rest of the process's limit to the parts and the source.
	descriptorsPerS3Request = 4
	maxDiscardedBytes       = 4 << 10
	// writeBufferBytes holds the headers and the content of a small put, which then are one TLS record and one write.
	writeBufferBytes = 16 << 10
	abortTimeout     = 2 * time.Second
	// responseTimeoutFactor multiplies Timeout, since a store may take minutes to complete a large upload.
	responseTimeoutFactor = 4
)

// S3Config says how to reach an S3 store.
type S3Config struct {
	// Endpoint is the URL of the store, without a bucket.
	Endpoint  string `toml:"endpoint"`
	Region    string `toml:"region"`
	AccessKey string `toml:"access_key"`
	SecretKey string `toml:"secret_key"`
	// CACertificate, in PEM, replaces the system's trust store.
	CACertificate string `toml:"ca_certificate"`
	// UsesVirtualHosts puts the bucket into the host name instead of the path.
	UsesVirtualHosts bool `toml:"virtual_hosts"`

	// Timeout and Dial are as in objectio.Config.
	Timeout time.Duration                                               `toml:"-"`
	Dial    func(ctx context.Context, address string) (net.Conn, error) `toml:"-"`
}

// NewS3Target returns a Target that uses only the credential and the endpoint of config.
func NewS3Target(config S3Config) (Target, error) {
	config.Region = cmp.Or(config.Region, awssign.DefaultRegion)
	config.Timeout = cmp.Or(config.Timeout, objectio.DefaultTimeout)
	transport, err := config.newTransport()
	if err != nil {
		return nil, err
	}
	maxRequestCount := int64(min(1+objectio.GetDescriptorLimit()/descriptorsPerS3Request, maxS3RequestCount))
	t := &s3Target{
		transport: transport, config: config, partBudget: semaphore.NewWeighted(partBudgetBytes),
		requestWindow: admission.NewTransferWindow(min(minS3RequestCount, maxRequestCount), maxRequestCount),
	}
	credentials := aws.Credentials{AccessKeyID: config.AccessKey, SecretAccessKey: config.SecretKey}
	t.client = s3.New(s3.Options{
		Region: config.Region, BaseEndpoint: &config.Endpoint, UsePathStyle: !config.UsesVirtualHosts,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return credentials, nil
		}),
		HTTPClient: smithyhttp.ClientDoFunc(t.sendRequest),
		Retryer:    retry.NewStandard(func(options *retry.StandardOptions) { options.RateLimiter = ratelimit.None }),
		// Every store checks Content-MD5, which the signature covers. Further hashes would only cost time.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		APIOptions: []func(*middleware.Stack) error{
			v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware, t.addThrottleRetries,
		},
		// A part does not wait a round trip for "100 Continue".
		ContinueHeaderThresholdBytes: -1,
	})
	return t, nil
}

func (c S3Config) newTransport() (*http.Transport, error) {
	endpoint, err := url.Parse(c.Endpoint)
	if (err != nil) || (endpoint.Host == "") || ((endpoint.Scheme != "https") && (endpoint.Scheme != "http")) {
		return nil, fmt.Errorf("s3.endpoint is %q, expected a URL such as \"https://s3.example.org\"", c.Endpoint)
	}
	if (c.AccessKey == "") || (c.SecretKey == "") {
		return nil, errors.New("s3.access_key or s3.secret_key is missing")
	}
	timeout, dial := c.Timeout, c.Dial
	if dial == nil {
		dial = func(ctx context.Context, address string) (net.Conn, error) {
			return (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
		}
	}
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return stallGuardConnection{connection, responseTimeoutFactor * timeout}, nil
		},
		TLSClientConfig:     &tls.Config{},
		TLSHandshakeTimeout: timeout, ResponseHeaderTimeout: responseTimeoutFactor * timeout,
		IdleConnTimeout: timeout, MaxIdleConnsPerHost: 2 * maxS3RequestCount, DisableCompression: true,
		WriteBufferSize: writeBufferBytes,
	}
	if c.CACertificate != "" {
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(c.CACertificate)) {
			return nil, errors.New("s3.ca_certificate holds no valid PEM certificate")
		}
	}
	return transport, nil
}

func getS3ErrorCode(err error) string {
	failure, isAPIError := errors.AsType[smithy.APIError](err)
	if !isAPIError {
		return ""
	}
	return failure.ErrorCode()
}

// convertS3Error adds the sentinel of package objectio. Unlike there, ErrUnavailable does not exclude a commit.
func convertS3Error(err error) error {
	if (err == nil) || errors.Is(err, context.Canceled) {
		return err
	}
	statusCode := getStatusCode(err)
	_, isUnsendable := errors.AsType[unsendableError](err)
	sentinel := objectio.ErrUnavailable
	switch code := getS3ErrorCode(err); {
	case isUnsendable:
		sentinel = objectio.ErrInvalidArgument
	case code == "NoSuchBucket":
		sentinel = objectio.ErrBucketNotFound
	case code == "NoSuchUpload":
		sentinel = objectio.ErrUploadNotFound
	case (code == "InvalidAccessKeyId") || (code == "SignatureDoesNotMatch"):
		sentinel = objectio.ErrUnauthenticated
	case (code == "RequestTimeout") || (statusCode == http.StatusTooManyRequests):
	case statusCode == http.StatusNotFound:
		sentinel = objectio.ErrNotFound
	case statusCode == http.StatusForbidden:
		sentinel = objectio.ErrPermissionDenied
	case (statusCode == http.StatusPreconditionFailed) || (statusCode == http.StatusConflict):
		sentinel = objectio.ErrPreconditionFailed
	case (statusCode == http.StatusNotImplemented) ||
		((statusCode >= http.StatusMultipleChoices) && (statusCode < http.StatusInternalServerError)):
		sentinel = objectio.ErrInvalidArgument
	}
	return fmt.Errorf("%w: %w", sentinel, err)
}
