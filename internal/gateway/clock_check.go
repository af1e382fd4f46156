package gateway

import (
	"net/http"
	"time"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

// clockCheck compares the date of a request's signature with the gateway's clock, which the cluster may not have
// confirmed yet.
type clockCheck struct {
	*Options
	*s3Request
}

func (c *call) newClockCheck() clockCheck {
	return clockCheck{Options: &c.Options, s3Request: &c.s3Request}
}

func (c clockCheck) isClockUnconfirmed() bool {
	return (c.HasClusterTime != nil) && !c.HasClusterTime()
}

// checkOwnClock asks for a retry if a request disagrees with a clock that the cluster has yet to correct,
// because either side may be wrong.
func (c clockCheck) checkOwnClock() error {
	if c.isClockUnconfirmed() && ((c.authorization.CheckTime(c.WallClock()) != nil) || c.mayIssueExpiredIDs()) {
		return c.newClockError()
	}
	return nil
}

// mayIssueExpiredIDs reports whether a write was signed so far ahead of the gateway's clock that its ID could lose
// over an eighth of write_id_retention. A valid signature allows that only if the retention is below two hours.
func (c clockCheck) mayIssueExpiredIDs() bool {
	if (c.request.Method == http.MethodGet) || (c.request.Method == http.MethodHead) {
		return false
	}
	lagMs := c.authorization.SignedAt.Sub(c.WallClock()).Milliseconds()
	return lagMs > int64(c.Router.View().Settings().GetWriteIdRetentionMs()/8)
}

// mayIssueWrongIDs reports whether neither the cluster nor a recent signature supports the gateway's clock.
// That takes an old presigned URL.
func (c clockCheck) mayIssueWrongIDs() bool {
	return c.isClockUnconfirmed() && (c.WallClock().Sub(c.authorization.SignedAt) > sigv4.MaxClockSkew)
}

func (c clockCheck) newClockError() error {
	return apierror.ServiceUnavailable.Errorf(
		"the request was signed at %s, and the cluster has not yet confirmed the gateway's time %s",
		c.authorization.SignedAt.UTC().Format(time.RFC3339), c.WallClock().UTC().Format(time.RFC3339))
}
