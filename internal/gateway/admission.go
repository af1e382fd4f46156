package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/connlimit"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/scheduler"
)

const (
	// A flow's first maxUnscheduledRequests concurrent requests bypass the scheduler, so a light load pays nothing.
	maxUnscheduledRequests = 32
	// These are the transfers that take as much CPU time as a HEAD request, and as any other small request.
	headCostBytes    = 16 << 10
	requestCostBytes = 64 << 10
	// readBlockBytes is the unit in which a large upload or copy is scheduled.
	readBlockBytes = 256 << 10
	// uploadCostFactor is the CPU time of an uploaded byte, with its MD5 and parity, relative to a downloaded one.
	uploadCostFactor = 2

	// Short rounds cost a tenth of the throughput of small requests, because fewer of their calls share a packet.
	// So a flow that has been the only one for contentionTimeout gets rounds uncontendedCostDivisor times as long.
	contentionTimeout      = 10 * time.Second
	uncontendedCostDivisor = 32
)

type flowClass uint8

const (
	requestClass flowClass = iota
	// headClass keeps the pollers of an access key apart from its other requests.
	headClass
	// transferClass has the blocks of bodies above maxSmallTransferBytes.
	transferClass
)

// flow is the unit of fairness of the scheduler and of the budgets.
type flow struct {
	keyID string
	class flowClass
}

// contentionDetector tracks whether more than one flow sends requests.
type contentionDetector struct {
	mutex    sync.Mutex
	lastFlow flow
	// These are the times of the latest request of lastFlow, and of any other flow.
	lastTime, otherFlowTime time.Time
}

func (d *contentionDetector) recordRequest(requestFlow flow) (isContended bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.lastFlow != requestFlow {
		d.otherFlowTime = d.lastTime
	}
	d.lastFlow = requestFlow
	d.lastTime = time.Now()
	return d.lastTime.Sub(d.otherFlowTime) < contentionTimeout
}

// budget is a limit that the requests of one gateway share.
type budget struct {
	*connlimit.Budget[flow]
	refusal error
}

func newBudget(limit int64, unit string) budget {
	refusal := apierror.SlowDown.Errorf("the gateway has reached its limit of %d %s", limit, unit)
	return budget{Budget: connlimit.NewBudget[flow](limit), refusal: refusal}
}

// loadLimits divides the CPU time and the memory of a gateway among the flows. It is safe for concurrent use.
type loadLimits struct {
	scheduler  *scheduler.Scheduler[flow]
	contention contentionDetector

	requestBudget, transferBudget, xmlBudget budget
}

func newLoadLimits() *loadLimits {
	return &loadLimits{
		scheduler:      scheduler.New[flow](scheduler.WaitForNetworkPoll),
		requestBudget:  newBudget(maxActiveRequests, "requests in progress"),
		transferBudget: newBudget(maxLargeTransfers, "large transfers"),
		xmlBudget:      newBudget(xmlBudgetBytes, "bytes of large XML bodies"),
	}
}

// admissionTicket is what one authenticated request holds of the loadLimits.
type admissionTicket struct {
	*loadLimits
	request      *http.Request
	keyID        string
	reservations []connlimit.Reservation[flow]
}

func (t *admissionTicket) getFlow(class flowClass) flow {
	return flow{keyID: t.keyID, class: class}
}

// admitOperation counts the request as in progress until releaseBudgets, and waits for the scheduler.
func (t *admissionTicket) admitOperation() error {
	requestFlow := t.getFlow(requestClass)
	costBytes := requestCostBytes
	if t.request.Method == http.MethodHead {
		requestFlow.class = headClass
		costBytes = headCostBytes
	} else if !isLargeTransfer(t.request.ContentLength) {
		costBytes += uploadCostFactor * int(t.request.ContentLength)
	}
	acquired, isAcquired := t.requestBudget.TryAcquire(requestFlow, 1)
	if !isAcquired {
		return t.requestBudget.refusal
	}
	t.reservations = append(t.reservations, acquired)
	isContended := t.contention.recordRequest(requestFlow)
	if !isContended {
		costBytes /= uncontendedCostDivisor
	}
	if acquired.HeldAmount > maxUnscheduledRequests {
		t.scheduler.AdmitWork(requestFlow, costBytes)
	}
	return nil
}

// reserveBudget holds amount until the request ends.
// It waits up to admissionTimeout, because htslib does not retry a 503.
func (t *admissionTicket) reserveBudget(shared budget, amount int64) error {
	ctx, cancel := context.WithTimeout(t.request.Context(), admissionTimeout)
	defer cancel()
	acquired, err := shared.Acquire(ctx, t.getFlow(transferClass), amount)
	if err != nil {
		return shared.refusal
	}
	t.reservations = append(t.reservations, acquired)
	return nil
}

func (t *admissionTicket) releaseBudgets() { t.keepReservations(0) }

// keepReservations releases all but the first keptCount reservations.
func (t *admissionTicket) keepReservations(keptCount int) {
	for _, held := range t.reservations[keptCount:] {
		held.Release()
	}
	t.reservations = t.reservations[:keptCount]
}

func isLargeTransfer(size int64) bool { return (size == unknownSize) || (size > maxSmallTransferBytes) }

// admitTransfer precedes the buffering of a body of size bytes, which may be unknownSize.
func (t *admissionTicket) admitTransfer(size int64) error {
	if !isLargeTransfer(size) {
		return nil
	}
	return t.reserveBudget(t.transferBudget, 1)
}

// admitBlock waits until a large transfer may process byteCount more bytes.
func (t *admissionTicket) admitBlock(byteCount int) {
	// A long transfer contends with the requests of other keys only.
	t.contention.recordRequest(t.getFlow(requestClass))
	t.scheduler.AdmitWork(t.getFlow(transferClass), byteCount)
}

// admitDocument precedes the buffering of an XML body.
func (t *admissionTicket) admitDocument(body *content) error {
	size := body.size
	if size == unknownSize {
		size = body.limit.bytes
	}
	if size <= maxSmallXMLBytes {
		return nil
	}
	return t.reserveBudget(t.xmlBudget, size)
}
