package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestLifecycleRulesRoundTripThroughSDK(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		rules := []types.LifecycleRule{{
			ID: new(`a "rule"`), Status: types.ExpirationStatusEnabled,
			Filter:                         &types.LifecycleRuleFilter{Prefix: new("tmp/")},
			Expiration:                     &types.LifecycleExpiration{Days: new(int32(2))},
			AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(3))},
		}, {
			ID: new("disabled"), Status: types.ExpirationStatusDisabled,
			Filter:                      &types.LifecycleRuleFilter{Prefix: new("")},
			Expiration:                  &types.LifecycleExpiration{ExpiredObjectDeleteMarker: new(true)},
			NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(4))},
		}}
		_, err := f.newSDKClient().PutBucketLifecycleConfiguration(f.Context(),
			&sdk.PutBucketLifecycleConfigurationInput{
				Bucket: new(bucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
			})
		require.NoError(f, err)
		stored, err := f.viaGateway(1).newSDKClient().GetBucketLifecycleConfiguration(f.Context(),
			&sdk.GetBucketLifecycleConfigurationInput{Bucket: new(bucket)})
		require.NoError(f, err)
		require.Equal(f, rules, stored.Rules)

		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
		date := time.Now().Add(48*time.Hour + time.Second).UTC().Format(http.TimeFormat)
		expected := `expiry-date="` + date + `", rule-id="a%20%22rule%22"`
		require.Equal(f, expected, f.put("/runs/tmp/a", nil).header.Get("X-Amz-Expiration"))
		require.Equal(f, expected, f.send("HEAD /runs/tmp/a", nil).header.Get("X-Amz-Expiration"))
		require.Empty(f, f.put("/runs/other", nil).header.Get("X-Amz-Expiration"))

		f.withReadWriteKey().send("DELETE /runs?lifecycle", nil).requireError(http.StatusForbidden, "AccessDenied")
		f.deletePath("/runs?lifecycle")
		f.send("GET /runs?lifecycle", nil).requireError(http.StatusNotFound, "NoSuchLifecycleConfiguration")
	})
}

func TestLifecycleRulesThatWouldNotBeObeyedAreRefused(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, client.BucketUpdate{Retention: new(time.Hour)}))
		const (
			format     = "<LifecycleConfiguration><Rule><Status>Enabled</Status>%s</Rule></LifecycleConfiguration>"
			action     = "<Expiration><Days>1</Days></Expiration>"
			nextRule   = "</Rule><Rule><Status>Enabled</Status>"
			noncurrent = "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>%s" +
				"</NoncurrentVersionExpiration>"
		)
		for code, rules := range map[string][]string{
			"NotImplemented": {
				action + "<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>",
				action + "<Filter><ObjectSizeLessThan>5</ObjectSizeLessThan></Filter>",
				action + "<Filter><And><Prefix>a</Prefix></And></Filter>",
				action + "<Transition><Days>1</Days></Transition>",
				"<Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>",
				fmt.Sprintf(noncurrent, "<NewerNoncurrentVersions>2</NewerNoncurrentVersions>"),
			},
			"InvalidArgument": {
				"",
				"<Expiration><Days>0</Days></Expiration>",
				"<Expiration><Days>213504</Days></Expiration>",
				action + "<ID>a</ID>" + nextRule + action + "<ID>a</ID>",
				strings.Repeat(action+nextRule, 600) + action,
				fmt.Sprintf(noncurrent, ""),
			},
			"MalformedXML": {
				action + "<Status>enabled</Status>",
				action + "<Prefix>a</Prefix><Filter><Prefix></Prefix></Filter>",
			},
		} {
			for _, rule := range rules {
				response := f.send("PUT /runs?lifecycle", fmt.Appendf(nil, format, rule))
				require.Equal(f, []string{code}, response.findElements("Code"), "%.200s", rule)
			}
		}
		response := f.withReadWriteKey().send("PUT /runs?lifecycle", fmt.Appendf(nil, format, action))
		response.requireError(http.StatusForbidden, "AccessDenied")
		f.send("GET /runs?lifecycle", nil).requireStatus(http.StatusNotFound)
	})
}
