// Package objectio implements the client's operations on single objects, listings and buckets.
// It reads no manifest. The public package client forwards to it; cpstore's own servers import it directly.
package objectio

import (
	"cmp"
	"context"
	"crypto/fips140"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/awssign"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/stripe/stripeio"
)

// Limits of the store.
const (
	MaxKeyBytes    = protocol.MaxKeyBytes
	MaxObjectBytes = protocol.MaxObjectBytes
	MaxPartCount   = protocol.MaxPartCount
	MaxPageSize    = protocol.MaxListEntries
)

// Defaults of Config.Timeout, WithMemoryLimit and WithMaxQueueDelay.
const (
	DefaultTimeout       = stripeio.DefaultTimeout
	DefaultMemoryLimit   = 256 << 20
	DefaultMaxQueueDelay = admission.DefaultMaxQueueDelay
)

// Client is a connection to one cluster. It is safe for concurrent use.
type Client struct {
	router    *routing.Router
	transfer  *stripeio.Transfer
	limiter   admission.Limiter
	timeout   time.Duration
	wallClock func() time.Time
	logger    *slog.Logger
	memory    memoryBudget
	leases    leaseKeeper
	activity  activity
	tracer    tracer
	isClosed  atomic.Bool

	// lifetime ends at Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// ownsRouter is false after WithRouter.
	ownsRouter        bool
	mapCacheDirectory string
	readAheadBytes    int64
	fullShards        fullShards
	// stagingSwaps maps a swapKey to its *stagingSwap.
	stagingSwaps sync.Map
	// memberSlots maps the address of a metadata server to its *semaphore.Weighted; see getMemberSlots.
	memberSlots sync.Map
	signer      awssign.Credential
	accessKey   string
}

// Option adjusts a Client.
type Option func(*Client)

// WithMemoryLimit bounds the memory that all transfers together use for
// pipelining and read-ahead. Each transfer may use a few MiB besides, so none waits for another.
func WithMemoryLimit(limitBytes int64) Option {
	return func(c *Client) { c.memory.setLimit(limitBytes) }
}

// WithMaxQueueDelay sets how long operations may wait for a saturated cluster before a queue that keeps growing
// causes ErrOverloaded. With a delay above the timeout of the calls, none is refused.
func WithMaxQueueDelay(delay time.Duration) Option {
	return func(c *Client) { c.limiter.MaxQueueDelay = delay }
}

// WithLogger sets the destination of diagnostic messages, which are otherwise discarded.
func WithLogger(logger *slog.Logger) Option {
	return func(c *Client) { c.logger = cmp.Or(logger, c.logger) }
}

// WithMapCache keeps a copy of the cluster map in directory, so that the next client there fetches only its changes.
// Processes may share the directory. The copy has no secrets, is verified before each use, and is skipped after any
// error. It suits short-lived programs on a large cluster.
func WithMapCache(directory string) Option {
	return func(c *Client) { c.mapCacheDirectory = directory }
}

// WithRouter makes the client use a server's connections and cluster map, and leave them open at Close.
func WithRouter(router *routing.Router) Option {
	return func(c *Client) { c.router = router }
}

// New returns a client. It connects on first use.
func New(config Config, options ...Option) (*Client, error) {
	if fips140.Enforced() {
		// In that mode, the encryption of a span and each MD5 sum would panic.
		err := fmt.Errorf("%w: GODEBUG=fips140=only forbids MD5 and AES-GCM with derived nonces; use fips140=on",
			ErrInvalidArgument)
		return nil, &Error{Operation: "create client", Err: err}
	}
	c := &Client{timeout: cmp.Or(config.Timeout, DefaultTimeout), logger: slog.New(slog.DiscardHandler)}
	c.memory.setLimit(DefaultMemoryLimit)
	c.limiter.MaxQueueDelay = DefaultMaxQueueDelay
	c.tracer.sampledFraction = 1
	c.tracer.slowThreshold = DefaultSlowRequestThreshold
	for _, option := range options {
		option(c)
	}
	c.tracer.initialize(c.logger)
	var err error
	c.ownsRouter = c.router == nil
	if c.ownsRouter {
		c.router, err = config.newRouter(c.logger, c.mapCacheDirectory)
	}
	if err != nil {
		return nil, &Error{Operation: "create client", Err: fmt.Errorf("%w: %w", ErrInvalidArgument, err)}
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.wallClock = c.router.ReadTime
	c.accessKey = config.AccessKey
	c.signer = awssign.Credential{
		AccessKey: config.AccessKey, SecretKey: config.SecretKey, Region: awssign.DefaultRegion,
	}
	c.transfer = stripeio.New(c.router)
	c.transfer.Timeout = c.timeout
	c.limiter.Timeout = c.timeout
	return c, nil
}

// Close closes the client's readers and connections. Calls in progress fail.
func (c *Client) Close() error {
	wasClosed := c.isClosed.Swap(true)
	if wasClosed {
		return nil
	}
	c.leases.close()
	c.endLifetime()
	if c.ownsRouter {
		c.router.Close()
	}
	return nil
}

// cancelOnClose returns a context that Close ends, for a call that can block on a local source or destination.
func (c *Client) cancelOnClose(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.lifetime, func() { cancel(ErrClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

type stepDeadlineKey struct{}

// WithStepDeadline ends each step of the returned context by deadline. Unlike a context's deadline, that does not
// replace Config.Timeout.
func WithStepDeadline(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, stepDeadlineKey{}, deadline)
}

// LimitStep bounds one step by Config.Timeout and WithStepDeadline, unless ctx has a deadline.
func (c *Client) LimitStep(ctx context.Context) (context.Context, context.CancelFunc) {
	_, hasDeadline := ctx.Deadline()
	if hasDeadline {
		return ctx, func() {}
	}
	deadline := time.Now().Add(c.timeout)
	stepDeadline, isSet := ctx.Value(stepDeadlineKey{}).(time.Time)
	if isSet && stepDeadline.Before(deadline) {
		deadline = stepDeadline
	}
	return context.WithDeadline(ctx, deadline)
}

// GetSettings requires that a bucket has been resolved, which implies a map.
func (c *Client) GetSettings() *protocol.Settings { return c.router.View().Settings() }
