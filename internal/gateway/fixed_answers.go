package gateway

import (
	"cmp"
	"encoding/xml"
	"net/http"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// This file answers the questions that clients ask about features that are always off.

// writeBucketSetting sends a document with one element, if the bucket exists.
func (c *call) writeBucketSetting(name, value string) error {
	if err := c.requireBucket(); err != nil {
		return err
	}
	return c.writeXML(struct {
		XMLName xml.Name
		namespace
		Value string `xml:",chardata"`
	}{XMLName: xml.Name{Local: name}, Value: value})
}

func (c *call) getBucketLocation() error {
	if c.Region == DefaultRegion {
		return c.writeBucketSetting("LocationConstraint", "") // S3 reports this region as no constraint.
	}
	return c.writeBucketSetting("LocationConstraint", c.Region)
}

func (c *call) getBucketVersioning() error {
	return c.writeBucketSetting("VersioningConfiguration", "")
}

func (c *call) getObjectLockConfiguration() error {
	return cmp.Or[error](c.requireBucket(), apierror.ObjectLockConfigurationNotFound.Errorf("object lock is not enabled"))
}

func (c *call) getBucketTagging() error {
	return cmp.Or[error](c.requireBucket(), apierror.NoSuchTagSet.Errorf("the bucket has no tags"))
}

// requireResource checks that the request's object, or else its bucket, exists.
func (c *call) requireResource() error {
	if c.key == "" {
		return c.requireBucket()
	}
	_, err := c.Client.Stat(c.ctx, c.bucket, c.key)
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
	if err := c.requireResource(); err != nil {
		return err
	}
	return c.writeXML(accessControlPolicy{Owner: clusterOwner, Permission: "FULL_CONTROL",
		Grantee: grantee{"http://www.w3.org/2001/XMLSchema-instance", "CanonicalUser", *clusterOwner}})
}

// putACL accepts only x-amz-acl: private, which changes nothing.
func (c *call) putACL() error {
	if c.request.ContentLength != 0 || c.request.Header.Get("X-Amz-Acl") == "" {
		return apierror.NotImplemented.Errorf("the only supported ACL is x-amz-acl: private")
	}
	if err := c.requireResource(); err != nil {
		return err
	}
	c.writeHeader(http.StatusOK)
	return nil
}
