package storage

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A disk is hung once a file system call has taken hangTimeout. A saturated hard disk can delay a call for that long,
// so busyHangTimeout applies while a disk that is not flash completes other I/O. See journal/disk-lifecycle.md.
const (
	watchdogInterval = time.Second
	hangTimeout      = 5 * time.Second
	busyHangTimeout  = 15 * time.Second
)

// runWatchdog closes the slot's gates while its disk is hung. It returns the value that it receives from stopped,
// or nil if the disk is hung after ctx has ended. The disk's goroutines then end when its calls return.
func (s *diskSlot) runWatchdog(ctx context.Context, stopped <-chan error) error {
	ticker := time.NewTicker(watchdogInterval)
	defer ticker.Stop()
	var reads, writes hangDetector
	for {
		select {
		case err := <-stopped:
			return err
		case <-ticker.C:
		}
		stalls := s.monitor.PollStalls()
		timeout := busyHangTimeout
		isIdle := time.Duration(stalls.IdlePollCount)*watchdogInterval >= hangTimeout
		if isIdle || (s.getClass() == protocol.DiskClass_DISK_CLASS_FLASH) {
			timeout = hangTimeout
		}
		reads.recordPoll(stalls.ReadPollCount, timeout)
		writes.recordPoll(stalls.WritePollCount, timeout)
		s.setGates(reads.isHung, writes.isHung)
		if !reads.isHung && !writes.isHung {
			continue
		}
		if s.hasMountChanged() {
			s.server.restartSlot(s)
		}
		if ctx.Err() != nil {
			s.logger.Warn("leaving a hung disk open; its next opening recovers it as after a crash")
			return nil
		}
	}
}

// setGates leaves readGate open if only writes hang, as on a frozen file system.
func (s *diskSlot) setGates(areReadsHung, areWritesHung bool) {
	wasHung := s.writeGate.getError() != nil
	switch {
	case areReadsHung:
		s.readGate.close(s.newHangError("read"))
		s.writeGate.close(s.newHangError("read"))
	case areWritesHung:
		s.readGate.open()
		s.writeGate.close(s.newHangError("write"))
	default:
		s.readGate.open()
		s.writeGate.open()
	}
	err := s.writeGate.getError()
	if !wasHung && (err != nil) {
		s.logger.Error("the disk is offline", "error", err)
	} else if wasHung && (err == nil) {
		s.logger.Info("the disk responds again")
		async.Notify(s.server.diskChanges)
	}
}

func (s *diskSlot) newHangError(operation string) error {
	return protocol.Errorf(protocol.Code_DISK_OFFLINE,
		"disk %s is hung: a %s has been pending for over %s", s.config.Path, operation, hangTimeout)
}

// hangDetector judges one kind of call.
type hangDetector struct {
	isHung               bool
	previousAgePollCount int
}

func (h *hangDetector) recordPoll(agePollCount int, timeout time.Duration) {
	if time.Duration(agePollCount)*watchdogInterval >= timeout {
		h.isHung = true
	}
	// One age of 0 does not cover the calls that began during the hang.
	if (agePollCount == 0) && (h.previousAgePollCount == 0) {
		h.isHung = false
	}
	h.previousAgePollCount = agePollCount
}

// gate refuses requests while it is closed. Closing it also fails the admitted ones, since their
// system calls cannot be interrupted. Only one goroutine at a time may open or close it.
type gate struct {
	// ctx ends when the gate closes, with the error for the requests as its cause.
	ctx    atomic.Pointer[context.Context]
	cancel context.CancelCauseFunc
}

func (g *gate) open() {
	if (g.cancel == nil) || (g.getError() != nil) {
		ctx, cancel := context.WithCancelCause(context.Background())
		g.cancel = cancel
		g.ctx.Store(&ctx)
	}
}

func (g *gate) close(reason error) { g.cancel(reason) }

func (g *gate) getContext() context.Context { return *g.ctx.Load() }

// getError returns nil if the gate is open.
func (g *gate) getError() error { return context.Cause(g.getContext()) }

// admitCall fails call and returns nil if the gate is closed. Otherwise the caller
// must call claimAnswer once, and must answer call if and only if that returns true.
func (g *gate) admitCall(call *rpc.Call) (claimAnswer func() bool) {
	ctx := g.getContext()
	failCall := func() { call.Fail(context.Cause(ctx)) }
	if ctx.Err() != nil {
		failCall()
		return nil
	}
	return context.AfterFunc(ctx, failCall)
}

// runAtGate returns the result of action, or the gate's error once it is closed. action then keeps running.
// It is for a caller that holds a resource which other disks need.
func runAtGate[Result any](g *gate, action func() (Result, error)) (Result, error) {
	ctx := g.getContext()
	var result, zero Result
	if ctx.Err() != nil {
		return zero, context.Cause(ctx)
	}
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = action()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

// handleOnDisk is rpc.Handle for a method that uses the disk in its request. If that disk hangs, the call is
// answered and ctx is cancelled while handle is still running.
func handleOnDisk[Request any, Pointer interface {
	*Request
	rpc.Message
	GetDiskId() protocol.DiskID
}](
	s *Server, method protocol.Method, access rpc.Access,
	handle func(context.Context, *rpc.Call, *disk, *Request) (rpc.Message, error),
) {
	rpc.HandleAsync[Request, Pointer](s.options.Server, method, access, func(call *rpc.Call, request *Request) {
		go func() {
			diskID := Pointer(request).GetDiskId()
			d, err := s.findDisk(s.options.Router.View(), diskID)
			if (err != nil) && (method == protocol.Method_CHECK_FRAGMENTS) {
				d, err = s.findReadableDisk(call.Context(), diskID)
			}
			if err != nil {
				call.Fail(err)
				return
			}
			diskGate := &d.writeGate
			if (method == protocol.Method_CHECK_FRAGMENTS) || (method == protocol.Method_LIST_FRAGMENTS) {
				diskGate = &d.readGate
			}
			claimAnswer := diskGate.admitCall(call)
			if claimAnswer == nil {
				return
			}
			ctx, cancel := context.WithCancel(call.Context())
			defer cancel()
			stopCancellation := context.AfterFunc(diskGate.getContext(), cancel)
			defer stopCancellation()
			response, err := handle(ctx, call, d, request)
			mustAnswer := claimAnswer()
			if mustAnswer {
				answerCall(call, response, err)
			}
		}()
	})
}

func answerCall(call *rpc.Call, response rpc.Message, err error) {
	if err != nil {
		call.Fail(err)
	} else {
		call.Reply(response)
	}
}
