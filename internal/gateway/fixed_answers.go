package gateway

import (
	"encoding/xml"
	"net/http"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// This file answers the questions that clients ask about features that are always off.

// fixedSetting is a subresource that is the same for every bucket.
type fixedSetting struct {
	// name follows "Get" or "Delete" in the name of an operation.
	name, subresource string
	// absenceCode is the code of the 404 for a setting that does not exist. Otherwise the answer is an XML document.
	absenceCode           string
	rootElement, innerXML string
}

var fixedSettings = []fixedSetting{
	// S3 reports DefaultRegion as no constraint.
	{name: "BucketLocation", subresource: "location", rootElement: "LocationConstraint"},
	{name: "BucketLogging", subresource: "logging", rootElement: "BucketLoggingStatus"},
	{name: "BucketNotificationConfiguration", subresource: "notification", rootElement: "NotificationConfiguration"},
	{name: "BucketAccelerateConfiguration", subresource: "accelerate", rootElement: "AccelerateConfiguration"},
	{name: "BucketRequestPayment", subresource: "requestPayment", rootElement: "RequestPaymentConfiguration",
		innerXML: "<Payer>BucketOwner</Payer>"},
	{name: "BucketPolicyStatus", subresource: "policyStatus", rootElement: "PolicyStatus",
		innerXML: "<IsPublic>false</IsPublic>"},
	{name: "BucketOwnershipControls", subresource: "ownershipControls", rootElement: "OwnershipControls",
		innerXML: "<Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule>"},
	{name: "ObjectLockConfiguration", subresource: "object-lock", absenceCode: "ObjectLockConfigurationNotFoundError"},
	{name: "BucketTagging", subresource: "tagging", absenceCode: "NoSuchTagSet"},
	{name: "BucketPolicy", subresource: "policy", absenceCode: "NoSuchBucketPolicy"},
	{name: "BucketWebsite", subresource: "website", absenceCode: "NoSuchWebsiteConfiguration"},
	{name: "BucketReplication", subresource: "replication", absenceCode: "ReplicationConfigurationNotFoundError"},
	{name: "PublicAccessBlock", subresource: "publicAccessBlock", absenceCode: "NoSuchPublicAccessBlockConfiguration"},
	{name: "BucketEncryption", subresource: "encryption",
		absenceCode: "ServerSideEncryptionConfigurationNotFoundError"},
}

// listFixedOperations returns a GET of each fixed setting, and a DELETE of each absent one.
func listFixedOperations() []operation {
	var fixed []operation
	for _, setting := range fixedSettings {
		fixed = append(fixed, operation{name: "Get" + setting.name, method: http.MethodGet,
			resource: bucketResource, subresource: setting.subresource, handle: setting.writeAnswer})
		if setting.absenceCode != "" {
			fixed = append(fixed, operation{name: "Delete" + setting.name, method: http.MethodDelete,
				resource: bucketResource, subresource: setting.subresource, permission: clustermap.Write,
				handle: (*call).deleteAbsentSetting})
		}
	}
	return fixed
}

func (s fixedSetting) writeAnswer(c *call) error {
	err := c.requireBucket()
	if err != nil {
		return err
	}
	if s.absenceCode != "" {
		code := apierror.Code{Name: s.absenceCode, Status: http.StatusNotFound}
		return code.Errorf("the bucket has no %s configuration", s.subresource)
	}
	return c.response.writeXML(struct {
		XMLName xml.Name
		namespace
		InnerXML string `xml:",innerxml"`
	}{XMLName: xml.Name{Local: s.rootElement}, InnerXML: s.innerXML})
}

func (c *call) deleteAbsentSetting() error {
	err := c.requireBucket()
	if err != nil {
		return err
	}
	c.response.writeStatus(http.StatusNoContent)
	return nil
}

// getObjectLock uses the message of Amazon S3, which clients match.
func (c *call) getObjectLock() error {
	err := c.requireResource()
	if err != nil {
		return err
	}
	return apierror.InvalidRequest.Errorf("Bucket is missing Object Lock Configuration")
}

// requireResource checks that the request's object, or else its bucket, exists.
func (c *call) requireResource() error {
	if c.key == "" {
		return c.requireBucket()
	}
	_, err := c.statVersion(objectio.LookupGuard{}, false)
	return err
}

type accessControlPolicy struct {
	XMLName xml.Name `xml:"AccessControlPolicy"`
	namespace
	Owner      *owner
	Grantee    grantee `xml:"AccessControlList>Grant>Grantee"`
	Permission string  `xml:"AccessControlList>Grant>Permission"`
}

type grantee struct {
	SchemaNamespace string `xml:"xmlns:xsi,attr"`
	Type            string `xml:"xsi:type,attr"`
	owner
}

func (c *call) getACL() error {
	err := c.requireResource()
	if err != nil {
		return err
	}
	return c.response.writeXML(accessControlPolicy{Owner: clusterOwner, Permission: "FULL_CONTROL",
		Grantee: grantee{"http://www.w3.org/2001/XMLSchema-instance", "CanonicalUser", *clusterOwner}})
}

// checkPrivateACL accepts the ACL that getACL reports. satisfiedValues restricts x-amz-acl.
func (c *call) checkPrivateACL() error {
	refusal := apierror.NotImplemented.Errorf("the only supported ACL is private")
	if c.request.ContentLength == 0 {
		if c.request.Header.Get("X-Amz-Acl") == "" {
			return refusal
		}
		return nil
	}
	type grant struct {
		Grantee struct {
			ID string
			// Details holds the display name, or what identifies another kind of grantee.
			Details []anyElement `xml:",any"`
		}
		Permission string
	}
	var policy struct {
		Owner             owner
		AccessControlList struct {
			Grants []grant `xml:"Grant"`
		}
	}
	err := c.readXML(&policy, maxSmallXMLBytes)
	if err != nil {
		return err
	}
	grants := policy.AccessControlList.Grants
	if (len(grants) != 1) || (grants[0].Grantee.ID != clusterOwner.ID) || (grants[0].Permission != "FULL_CONTROL") {
		return refusal
	}
	return nil
}

// putACL changes nothing.
func (c *call) putACL() error {
	err := c.checkPrivateACL()
	if err != nil {
		return err
	}
	err = c.requireResource()
	if err != nil {
		return err
	}
	c.response.writeStatus(http.StatusOK)
	return nil
}
