//go:build upgrade

package operations

import (
	"context"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

func TestUpgradeReplaysCompletionOfCreateGrantOnEitherGateway(t *testing.T) {
	d := newDeploymentOf(t, buildRelease(t, minRevisionCommit))
	newGateway := d.addServer(config.RoleGateway, 1)
	oldGateway := d.addServer(config.RoleGateway, 2)
	d.runInit()
	d.startNodes(d.listNames("")...)
	d.waitUntilHealthy()
	d.runSuccessfully("bucket", "create", bucketName)
	creatorPath := d.joinPath("creator.toml")
	d.runSuccessfully("key", "create", "creator", "--create", bucketName+"/inbox", "--output", creatorPath)
	creator, err := client.LoadConfig(creatorPath)
	require.NoError(t, err)
	d.executable = testcluster.Executable
	for _, name := range append(d.listNames(config.RoleMetadata), newGateway) {
		d.restartNode(name)
		d.waitUntilHealthy()
	}

	sdk := d.newBalancedS3Client().sdk
	useGateway := func(name string) func(*s3.Options) {
		return func(options *s3.Options) {
			options.BaseEndpoint = new("https://" + d.getServer(name).Address)
			options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: creator.AccessKey, SecretAccessKey: creator.SecretKey}, nil
			})
		}
	}
	for _, gateways := range [][]string{{newGateway, oldGateway}, {oldGateway, newGateway}} {
		bucket := aws.String(bucketName)
		key := aws.String("inbox/" + gateways[0])
		upload, err := sdk.CreateMultipartUpload(t.Context(),
			&s3.CreateMultipartUploadInput{Bucket: bucket, Key: key}, useGateway(gateways[0]))
		require.NoError(t, err)
		part, err := sdk.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: aws.Int32(1),
			Body: strings.NewReader("content"),
		}, useGateway(gateways[0]))
		require.NoError(t, err)
		parts := []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}
		for _, name := range gateways {
			_, err = sdk.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
				Bucket: bucket, Key: key, UploadId: upload.UploadId,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
			}, useGateway(name))
			require.NoError(t, err, "completion of %s on %s", *key, name)
		}
	}
}
