package gateway

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"
	"time"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	expirationHeader = "X-Amz-Expiration"
	dayDuration      = 24 * time.Hour
	maxDayCount      = int64(protocol.MaxRetentionMs * time.Millisecond / dayDuration)
)

type lifecycleDocument struct {
	XMLName xml.Name        `xml:"LifecycleConfiguration"`
	Rules   []lifecycleRule `xml:"Rule"`
}

type lifecycleRule struct {
	ID string
	// Prefix is the older form of Filter.
	Prefix                         string `xml:",omitempty"`
	Filter                         lifecycleFilter
	Status                         string
	Expiration                     *expirationAction
	NoncurrentVersionExpiration    *noncurrentAction
	AbortIncompleteMultipartUpload *uploadAction
}

type lifecycleFilter struct {
	Prefix []exactText
}

type expirationAction struct {
	Days                      *int64
	ExpiredObjectDeleteMarker bool `xml:",omitempty"`
}

type noncurrentAction struct {
	NoncurrentDays *int64
}

type uploadAction struct {
	DaysAfterInitiation *int64
}

// parseDays returns 0 for an absent element.
func parseDays(name string, dayCount *int64) (time.Duration, error) {
	if dayCount == nil {
		return 0, nil
	}
	if (*dayCount < 1) || (*dayCount > maxDayCount) {
		return 0, apierror.InvalidArgument.Errorf("%s is %d, expected 1 to %d", name, *dayCount, maxDayCount)
	}
	return time.Duration(*dayCount) * dayDuration, nil
}

// countDays rounds up, since the Go package accepts any age. It returns nil for 0.
func countDays(age time.Duration) *int64 {
	if age == 0 {
		return nil
	}
	return new(int64((age + dayDuration - 1) / dayDuration))
}

func (r lifecycleRule) parseRule() (objectio.LifecycleRule, error) {
	if (r.Status != "Enabled") && (r.Status != "Disabled") {
		return objectio.LifecycleRule{}, apierror.MalformedXML.Errorf(
			"Status is %.32q, expected Enabled or Disabled", r.Status)
	}
	prefix := r.Prefix
	for _, filterPrefix := range r.Filter.Prefix {
		if prefix != "" {
			return objectio.LifecycleRule{}, apierror.MalformedXML.Errorf("the rule %.64q has more than one Prefix",
				r.ID)
		}
		prefix = string(filterPrefix)
	}
	expiration := cmp.Or(r.Expiration, &expirationAction{})
	noncurrent := cmp.Or(r.NoncurrentVersionExpiration, &noncurrentAction{})
	upload := cmp.Or(r.AbortIncompleteMultipartUpload, &uploadAction{})
	objectAge, objectErr := parseDays("Days", expiration.Days)
	noncurrentAge, noncurrentErr := parseDays("NoncurrentDays", noncurrent.NoncurrentDays)
	uploadAge, uploadErr := parseDays("DaysAfterInitiation", upload.DaysAfterInitiation)
	rule := objectio.LifecycleRule{
		ID: r.ID, Prefix: prefix, IsDisabled: r.Status == "Disabled",
		ObjectAge: objectAge, NoncurrentAge: noncurrentAge, UploadAge: uploadAge,
		RemovesDeleteMarkers: expiration.ExpiredObjectDeleteMarker,
	}
	return rule, cmp.Or(objectErr, noncurrentErr, uploadErr)
}

func formatLifecycleRule(rule objectio.LifecycleRule) lifecycleRule {
	element := lifecycleRule{ID: rule.ID, Status: "Enabled"}
	element.Filter.Prefix = []exactText{exactText(rule.Prefix)}
	if rule.IsDisabled {
		element.Status = "Disabled"
	}
	if (rule.ObjectAge > 0) || rule.RemovesDeleteMarkers {
		element.Expiration = &expirationAction{
			Days: countDays(rule.ObjectAge), ExpiredObjectDeleteMarker: rule.RemovesDeleteMarkers,
		}
	}
	if rule.NoncurrentAge > 0 {
		element.NoncurrentVersionExpiration = &noncurrentAction{NoncurrentDays: countDays(rule.NoncurrentAge)}
	}
	if rule.UploadAge > 0 {
		element.AbortIncompleteMultipartUpload = &uploadAction{DaysAfterInitiation: countDays(rule.UploadAge)}
	}
	return element
}

func (c *call) getLifecycle() error {
	info, err := c.getAuthorizedBucket()
	if err != nil {
		return err
	}
	if len(info.LifecycleRules) == 0 {
		return apierror.NoSuchLifecycleConfiguration.Errorf("the bucket has no lifecycle rules")
	}
	var response struct {
		lifecycleDocument
		namespace
	}
	for _, rule := range info.LifecycleRules {
		response.Rules = append(response.Rules, formatLifecycleRule(rule))
	}
	return c.response.writeXML(response)
}

func (c *call) putLifecycle() error {
	var request lifecycleDocument
	err := c.readXML(&request, maxSmallXMLBytes)
	if err != nil {
		return err
	}
	if len(request.Rules) == 0 {
		return apierror.MalformedXML.Errorf("the request has no Rule")
	}
	var rules []objectio.LifecycleRule
	for _, element := range request.Rules {
		rule, err := element.parseRule()
		if err != nil {
			return err
		}
		rules = append(rules, rule)
	}
	return c.updateBucket(objectio.BucketUpdate{LifecycleRules: &rules}, http.StatusOK)
}

func (c *call) deleteLifecycle() error {
	return c.updateBucket(objectio.BucketUpdate{LifecycleRules: &[]objectio.LifecycleRule{}}, http.StatusNoContent)
}

// setExpirationHeader gives the time at which a current version becomes due, rounded up to seconds.
func (c *call) setExpirationHeader(modifiedAt time.Time) {
	lifecycle := c.Router.View().BucketByName(c.bucket).GetLifecycle()
	rule, age := lifecycle.FindRule(c.key, (*protocol.LifecycleRule).GetObjectAgeMs)
	if rule != nil {
		date := modifiedAt.Add(age + time.Second - 1).UTC().Format(http.TimeFormat)
		expiration := fmt.Sprintf("expiry-date=%q, rule-id=%q", date, sigv4.EscapePath(rule.Id))
		c.response.setHeader(expirationHeader, expiration)
	}
}
