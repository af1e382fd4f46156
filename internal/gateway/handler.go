// Package gateway is a stateless S3 front end on package client. docs/reference/s3.md describes its behavior.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/sharedread"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// DefaultRegion is the region that the gateway reports. Requests may be signed for any region.
const DefaultRegion = sigv4.DefaultRegion

// statusClientClosed keeps the requests that their clients gave up out of the count of server errors.
const statusClientClosed = 499

// Options configures a gateway. Client and Router are required.
type Options struct {
	// Client has the node credential, so the gateway enforces the callers' grants itself.
	Client *objectio.Client
	// Router supplies the access keys and their grants.
	Router *routing.Router
	// Domain enables virtual-host addressing: the host BUCKET.Domain selects BUCKET.
	Domain string
	// OwnHosts are the gateway's own names, with or without a port. They select path-style addressing.
	OwnHosts  []string
	WallClock func() time.Time
	// HasClusterTime, if set, returns false until WallClock has been compared with the cluster's time.
	HasClusterTime func() bool
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

type gateway struct {
	Options
	verifier        *sigv4.Verifier
	limits          *loadLimits
	pipelineSlots   chan struct{}
	refusals        *refusalReporter
	policies        policyConfirmations
	smallReads      sharedread.Group[contentRange]
	requestCount    *prometheus.CounterVec
	requestDuration *prometheus.HistogramVec
}

// NewHandler returns the S3 API, to be served by NewServer. It must not be mounted
// on an http.ServeMux, which would rewrite keys that contain "//" or "..".
func NewHandler(options Options) http.Handler {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.WallClock == nil {
		options.WallClock = time.Now
	}
	options.Domain = normalizeHost(options.Domain)
	options.OwnHosts = slices.Clone(options.OwnHosts)
	for index, host := range options.OwnHosts {
		options.OwnHosts[index] = normalizeHost(host)
	}
	metrics := promauto.With(options.Registerer)
	return &gateway{
		Options:       options,
		verifier:      sigv4.NewVerifier(),
		limits:        newLoadLimits(),
		refusals:      newRefusalReporter(options),
		pipelineSlots: make(chan struct{}, maxPipelinedUploads),
		requestCount: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "cpstore_gateway_requests_total",
			Help: "S3 requests by operation and HTTP status.",
		}, []string{"operation", "status"}),
		requestDuration: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "cpstore_gateway_request_duration_seconds",
			Help:    "Duration of S3 requests, including the transfer of their bodies.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 18),
		}, []string{"operation"}),
	}
}

// call is the state of one request.
type call struct {
	*gateway
	s3Request
	ctx      context.Context
	response *responseWriter
	id       string
	// startTime has a monotonic reading.
	startTime time.Time
	// identityDeadline is set for a put, copy or delete with a derived identity, which must not commit later.
	identityDeadline time.Time

	// ticket and grants are set once the request is authenticated.
	ticket admissionTicket
	grants keyGrants
	// hasReportedRefusal means that the audit log has the request's refusal, under the name of its copy source.
	hasReportedRefusal bool
}

func (g *gateway) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	c := &call{
		gateway: g, ctx: request.Context(), s3Request: s3Request{request: request, operation: &unknownOperation},
		response: &responseWriter{ResponseWriter: response, request: request, timeout: writeBlockTimeout},
		id:       strconv.FormatUint(rand.Uint64()|1<<63, 16), startTime: time.Now(),
	}
	defer c.logPanic()
	c.response.setHeader(requestIDHeader, c.id)
	err := c.serve()
	c.reportRequestRefusal(err)
	if c.response.hasBodyTimedOut {
		c.reportError(c.convertExpiredIdentity(errBodyTimeout))
	} else if err != nil {
		// After an error in mid-body the response is short, so the server closes the connection.
		isInterrupted := (c.response.status != 0) && !c.response.isDocumentPending
		c.reportError(err)
		if !isInterrupted && c.ctx.Err() != nil {
			c.response.status = statusClientClosed
		}
	}
	g.requestCount.WithLabelValues(c.operation.name, strconv.Itoa(c.response.status)).Inc()
	g.requestDuration.WithLabelValues(c.operation.name).Observe(time.Since(c.startTime).Seconds())
}

// logPanic must be deferred. net/http would log a panic at the debug level, like a failed connection.
func (c *call) logPanic() {
	value := recover()
	if value != nil {
		c.Logger.Error("an S3 handler panicked", "value", value, "stack", string(debug.Stack()))
		panic(http.ErrAbortHandler)
	}
}

func (c *call) parseRequest() error {
	rawQuery := c.request.URL.RawQuery
	if strings.Count(rawQuery, "&") >= maxQueryParameters {
		return apierror.InvalidURI.Errorf("the query string has more than %d parameters", maxQueryParameters)
	}
	if countHeaderLines(c.request.Header) > maxHeaderLines {
		return apierror.InvalidRequest.Errorf("the request has more than %d header lines", maxHeaderLines)
	}
	var err error
	// RFC 3986 allows a literal semicolon, which ParseQuery refuses.
	c.query, err = url.ParseQuery(strings.ReplaceAll(rawQuery, ";", "%3B"))
	if err != nil {
		return apierror.InvalidURI.Errorf("the query string is malformed")
	}
	c.parseResource()
	c.setCORSHeaders()
	return nil
}

// admitRequest authenticates the request. Until it succeeds, the request holds none of the gateway's shared limits.
func (c *call) admitRequest() error {
	err := c.parseRequest()
	if err != nil {
		return err
	}
	if c.usesQueryProtocol() {
		return errQueryProtocol
	}
	// mc signs the repeated parameter of this extension in another order than Signature Version 4 specifies.
	if len(c.query["events"]) > 1 {
		return apierror.NotImplemented.Errorf("listening for notifications is not supported")
	}
	err = c.authenticate()
	if err != nil {
		return err
	}
	keyID := c.authorization.AccessKey
	c.grants = keyGrants{router: c.Router, keyID: keyID}
	c.ticket = admissionTicket{loadLimits: c.limits, request: c.request, keyID: keyID}
	if !connlimit.Authenticate(c.ctx, keyID) {
		return apierror.SlowDown.Errorf("the gateway has reached its limit of authenticated connections")
	}
	// Server.CloseConnections may have run between the check of the key and its record in the connection.
	return c.grants.checkRevocation()
}

func countHeaderLines(header http.Header) (lineCount int) {
	for _, values := range header {
		lineCount += len(values)
	}
	return lineCount
}

func (c *call) serve() error {
	if (c.request.Method == http.MethodOptions) && (c.request.Header["Origin"] != nil) {
		return c.answerPreflight()
	}
	err := c.admitRequest()
	if err != nil {
		c.response.prepareClose()
		return err
	}
	c.ctx = admission.WithKeyID(c.ctx, c.authorization.AccessKey)
	c.ctx = protocol.WithCaller(c.ctx, c.newCaller())
	var unansweredWrites *routing.UnansweredWrites
	c.ctx, unansweredWrites = routing.WithProposalDeadlines(c.ctx)
	c.response.prepareTransfer()
	mayIssueWrongIDs := c.newClockCheck().mayIssueWrongIDs()
	err = c.convertExpiredIdentity(c.runOperation())
	if (err != nil) && (convertError(err).Code.Status >= http.StatusInternalServerError) {
		// A write that failed must not replace one that starts after the response.
		waitErr := unansweredWrites.WaitForDeadlines(c.ctx)
		if waitErr != nil {
			// A client that has closed only its own half of the connection would read the response.
			_ = getConnection(c.request).Close()
		}
	}
	// These are the shard's final refusals of an ID that is too far ahead, and of an upload ID that is too old.
	if mayIssueWrongIDs && (errors.Is(err, objectio.ErrInvalidArgument) || errors.Is(err, objectio.ErrUploadNotFound)) {
		return c.newClockCheck().newClockError()
	}
	return err
}

func (c *call) runOperation() error {
	defer c.ticket.releaseBudgets()
	err := c.ticket.admitOperation()
	if err != nil {
		return err
	}
	err = c.checkHost()
	if err != nil {
		return err
	}
	err = c.selectOperation()
	if err != nil {
		return err
	}
	if c.bucket != "" {
		err := validateResource(c.bucket, c.key)
		if err != nil {
			return err
		}
	} else if c.key != "" {
		return apierror.InvalidBucketName.Errorf("the bucket name is empty")
	}
	err = c.authorizeOperation()
	if err != nil {
		return err
	}
	if slices.Contains(c.query["versionId"], "") {
		return apierror.InvalidArgument.Errorf("versionId is empty; omit it to select the current version")
	}
	versionID, err := parseVersionID(c.query.Get("versionId"))
	if err != nil {
		return err
	}
	c.versionID = versionID
	return c.operation.handle(c)
}

// parseResource sets bucket and key. The key is opaque: its path is never cleaned.
func (c *call) parseResource() {
	path := strings.TrimPrefix(c.request.URL.Path, "/")
	c.bucket = c.getHostBucket()
	c.key = path
	if c.bucket == "" {
		c.bucket, c.key, _ = strings.Cut(path, "/")
	}
}
