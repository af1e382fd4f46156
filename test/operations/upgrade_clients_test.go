//go:build upgrade

package operations

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/rpc"
	"os/exec"
	"slices"
	"strconv"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/upgrade"
)

// callFunc calls the method of upgrade.Service with the given name.
type callFunc func(method string, request upgrade.Request) (upgrade.Response, error)

// startClientProcess starts a client that keeps its map and its connections until the test ends.
func (d *deployment) startClientProcess(executable string) callFunc {
	command := exec.Command(executable, d.getClientPath())
	command.Stderr = d.t.Output()
	stdin, err := command.StdinPipe()
	require.NoError(d.t, err)
	stdout, err := command.StdoutPipe()
	require.NoError(d.t, err)
	require.NoError(d.t, command.Start())
	connection := rpc.NewClient(struct {
		io.Reader
		io.WriteCloser
	}{stdout, stdin})
	d.t.Cleanup(func() {
		connection.Close()
		assert.NoError(d.t, command.Wait())
	})
	return func(method string, request upgrade.Request) (response upgrade.Response, err error) {
		err = connection.Call("Service."+method, request, &response)
		return response, err
	}
}

// balancedS3Client is the AWS SDK without retries, behind a load balancer that picks a gateway for each request.
type balancedS3Client struct {
	sdk *s3.Client
	// mutex is read-locked by each call in progress.
	mutex     sync.RWMutex
	addresses []string
}

func (d *deployment) newBalancedS3Client() *balancedS3Client {
	clientConfig, err := client.LoadConfig(d.getClientPath())
	require.NoError(d.t, err)
	credentials := aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		return aws.Credentials{AccessKeyID: clientConfig.AccessKey, SecretAccessKey: clientConfig.SecretKey}, nil
	})
	balanced := &balancedS3Client{sdk: s3.New(s3.Options{
		Region: "us-east-1", UsePathStyle: true, Credentials: credentials,
		HTTPClient: d.newHTTPClient(), Retryer: aws.NopRetryer{},
	})}
	for _, name := range d.listNames(config.RoleGateway) {
		balanced.addGateway(d.getServer(name).Address)
	}
	return balanced
}

func (c *balancedS3Client) addGateway(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses = append(c.addresses, address)
}

// removeGateway waits for the calls in progress.
func (c *balancedS3Client) removeGateway(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses = slices.DeleteFunc(c.addresses, func(listed string) bool { return listed == address })
}

func (c *balancedS3Client) pickGateway(options *s3.Options) {
	options.BaseEndpoint = new("https://" + c.addresses[rand.N(len(c.addresses))])
}

// call is a callFunc. S3 has no Resolve.
func (c *balancedS3Client) call(method string, request upgrade.Request) (response upgrade.Response, err error) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	ctx := context.Background()
	var header http.Header
	options := []func(*s3.Options){c.pickGateway, setWriteHeaders(request), captureResponseHeader(&header)}
	switch method {
	case "Put":
		input := &s3.PutObjectInput{Bucket: &request.Bucket, Key: &request.Key, Body: bytes.NewReader(request.Content)}
		_, err = c.sdk.PutObject(ctx, input, options...)
	case "PutParts":
		err = c.putParts(ctx, request, options)
	case "Delete":
		_, err = c.sdk.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &request.Bucket, Key: &request.Key}, options...)
	case "Get":
		response.Content, err = c.readContent(ctx, request, options)
	case "List":
		response.Keys, err = c.listKeys(ctx, request)
		return response, err
	default:
		return response, fmt.Errorf("method %q has no S3 equivalent", method)
	}
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	if isAPIError && slices.Contains([]string{"NoSuchKey", "PreconditionFailed"}, apiError.ErrorCode()) {
		return upgrade.Response{}, nil
	}
	if err != nil {
		return response, err
	}
	response.Version, err = strconv.ParseUint(header.Get("X-Cpstore-Version"), 10, 64)
	return response, err
}

func setWriteHeaders(request upgrade.Request) func(*s3.Options) {
	var setters []func(*middleware.Stack) error
	if !request.WriteID.IsZero() {
		setters = append(setters, smithyhttp.SetHeaderValue("X-Cpstore-Write-Id", request.WriteID.String()))
	}
	if request.IfAbsent {
		setters = append(setters, smithyhttp.SetHeaderValue("If-None-Match", "*"))
	}
	if request.IfVersion != 0 {
		setters = append(setters, smithyhttp.SetHeaderValue("X-Cpstore-If-Version", fmt.Sprint(request.IfVersion)))
	}
	return s3.WithAPIOptions(setters...)
}

func captureResponseHeader(header *http.Header) func(*s3.Options) {
	capture := middleware.InitializeMiddlewareFunc("CaptureResponseHeader", func(
		ctx context.Context, input middleware.InitializeInput, next middleware.InitializeHandler,
	) (middleware.InitializeOutput, middleware.Metadata, error) {
		output, metadata, err := next.HandleInitialize(ctx, input)
		if err == nil {
			*header = awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response).Header
		}
		return output, metadata, err
	})
	return s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return stack.Initialize.Add(capture, middleware.Before)
	})
}

// putParts uploads one part, since all parts but the last need 5 MiB.
func (c *balancedS3Client) putParts(ctx context.Context, request upgrade.Request, options []func(*s3.Options)) error {
	input := &s3.CreateMultipartUploadInput{Bucket: &request.Bucket, Key: &request.Key}
	upload, err := c.sdk.CreateMultipartUpload(ctx, input, c.pickGateway)
	if err != nil {
		return err
	}
	partNumber := new(int32(1))
	part, err := c.sdk.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: &request.Bucket, Key: &request.Key, UploadId: upload.UploadId,
		PartNumber: partNumber, Body: bytes.NewReader(request.Content),
	}, c.pickGateway)
	if err != nil {
		return err
	}
	parts := []types.CompletedPart{{PartNumber: partNumber, ETag: part.ETag}}
	_, err = c.sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &request.Bucket, Key: &request.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}, options...)
	return err
}

func (c *balancedS3Client) readContent(
	ctx context.Context, request upgrade.Request, options []func(*s3.Options),
) ([]byte, error) {
	output, err := c.sdk.GetObject(ctx, &s3.GetObjectInput{Bucket: &request.Bucket, Key: &request.Key}, options...)
	if err != nil {
		return nil, err
	}
	defer output.Body.Close()
	return io.ReadAll(output.Body)
}

func (c *balancedS3Client) listKeys(ctx context.Context, request upgrade.Request) (keys []string, err error) {
	input := &s3.ListObjectsV2Input{Bucket: &request.Bucket, Prefix: &request.Key}
	output, err := c.sdk.ListObjectsV2(ctx, input, c.pickGateway)
	if err != nil {
		return nil, err
	}
	for _, object := range output.Contents {
		keys = append(keys, *object.Key)
	}
	return keys, nil
}
