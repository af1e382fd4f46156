package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	maxPendingRefusalReports = 4096
	refusalReportTimeout     = 30 * time.Second
	// These bound the load that requests without a valid signature put on the metadata servers.
	unauthenticatedReportsPerSecond = 100
	unauthenticatedReportBurst      = 1000
)

// refusalReporter sends the refusals that the gateway decides itself to the audit log of a metadata server.
type refusalReporter struct {
	router               *routing.Router
	pendingReports       *semaphore.Weighted
	unauthenticatedLimit *rate.Limiter
	droppedCount         prometheus.Counter
}

func newRefusalReporter(options Options) *refusalReporter {
	return &refusalReporter{
		router:               options.Router,
		pendingReports:       semaphore.NewWeighted(maxPendingRefusalReports),
		unauthenticatedLimit: rate.NewLimiter(unauthenticatedReportsPerSecond, unauthenticatedReportBurst),
		droppedCount: promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "cpstore_audit_log_dropped_records_total", ConstLabels: prometheus.Labels{"stream": "refusals"},
			Help: "Refusals that this gateway did not report to the audit log.",
		}),
	}
}

// startReport does not block.
func (r *refusalReporter) startReport(request *protocol.ReportRefusalRequest, isAuthenticated bool) {
	isAdmitted := (isAuthenticated || r.unauthenticatedLimit.Allow()) && r.pendingReports.TryAcquire(1)
	if !isAdmitted {
		r.droppedCount.Inc()
		return
	}
	go func() {
		defer r.pendingReports.Release(1)
		ctx, cancel := context.WithTimeout(context.Background(), refusalReportTimeout)
		defer cancel()
		err := r.router.ReportRefusal(ctx, request)
		if err != nil {
			r.droppedCount.Inc()
		}
	}()
}

// reportRequestRefusal is reportRefusal for the result of the whole request.
func (c *call) reportRequestRefusal(err error) {
	if (err == nil) || c.hasReportedRefusal {
		return
	}
	key := cmp.Or(c.key, c.query.Get("prefix"))
	if c.form != nil {
		key = cmp.Or(key, c.form.fields["key"])
	}
	c.reportRefusal(c.bucket, key, err)
}

// reportRefusal reports err if it is a 403 of the gateway, and the bucket audits its reads.
// A metadata server has recorded its own refusals, which are no apierror.Error.
func (c *call) reportRefusal(bucket, key string, err error) (isReported bool) {
	refusal, isAPIError := errors.AsType[*apierror.Error](err)
	view := c.Router.View()
	if !isAPIError || (refusal.Code.Status != http.StatusForbidden) || (view == nil) ||
		!view.BucketByName(bucket).GetAuditsReads() {
		return false
	}
	caller := c.newCaller()
	if view.Key(caller.KeyId) == nil {
		// An unknown ID may be a secret in the wrong field.
		caller.KeyId = ""
	}
	request := &protocol.ReportRefusalRequest{
		Caller: caller, BucketName: bucket, Key: []byte(key[:min(len(key), protocol.MaxKeyBytes)]),
		Operation: c.operation.name, Reason: refusal.Code.Name,
	}
	isAuthenticated := c.grants.keyID != ""
	if !isAuthenticated {
		// Anyone can name an access key, so the record must differ from one of that key's own requests.
		request.Operation = "authenticate"
	}
	c.refusals.startReport(request, isAuthenticated)
	return true
}
