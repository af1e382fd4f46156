package gateway

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
)

// This file decides between path-style and virtual-host addressing. A request of one style that is
// taken for the other reaches another bucket or key, so a host that may mean either is refused.

const maxBucketNameBytes = 63

// normalizeHost returns the name in a Host header or an address, in lowercase and without a final dot.
func normalizeHost(address string) string {
	return strings.TrimSuffix(strings.ToLower(removePort(address)), ".")
}

// cutDomain returns the part of host that precedes Domain, or "".
func (g *gateway) cutDomain(host string) string {
	prefix, isBelowDomain := strings.CutSuffix(host, "."+g.Domain)
	if (g.Domain == "") || !isBelowDomain {
		return ""
	}
	return prefix
}

// getHostBucket returns the bucket of a virtual-host request, and otherwise "".
func (c *call) getHostBucket() string {
	host := normalizeHost(c.request.Host)
	if slices.Contains(c.OwnHosts, host) {
		return ""
	}
	return c.cutDomain(host)
}

// checkHost refuses a request that is taken for path style, although its host seems to name a bucket.
// It reveals whether a bucket exists, so it follows authentication.
func (c *call) checkHost() error {
	host := normalizeHost(c.request.Host)
	if (host == c.Domain) || (c.getHostBucket() != "") {
		return nil
	}
	view := c.Router.View()
	if slices.Contains(c.OwnHosts, host) {
		bucket := c.cutDomain(host)
		if view.BucketByName(bucket) == nil {
			return nil
		}
		return apierror.InvalidRequest.Errorf("the host %q names both this gateway and the bucket %q; "+
			"use path-style addressing with the host %q", host, bucket, c.Domain)
	}
	_, addressErr := netip.ParseAddr(strings.Trim(host, "[]"))
	if addressErr == nil {
		return nil
	}
	for index := range min(len(host), maxBucketNameBytes+1) {
		if host[index] != '.' {
			continue
		}
		bucket := host[:index]
		endpoint := host[index+1:]
		if (view.BucketByName(bucket) != nil) || slices.Contains(c.OwnHosts, endpoint) || (endpoint == "localhost") {
			return apierror.InvalidRequest.Errorf("the host %.300q seems to select the bucket %q, but the gateway's "+
				"domain is not %.300q; set domain for virtual-host addressing, or use path-style addressing with "+
				"the gateway's address or public_url", host, bucket, endpoint)
		}
	}
	return nil
}
