package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestAnswersCarryQueueAndServiceTime(t *testing.T) {
	runSimulated(t, ServerOptions{}, func(t *testing.T, f *fixture, _ *simnet.Network) {
		calls := f.holdCalls(methodCustom, AccessKey)
		for isFailure, answerCall := range map[bool]func(*Call){
			false: func(call *Call) { call.Reply(nil) },
			true:  func(call *Call) { call.Fail(protocol.Errorf(protocol.Code_NOT_FOUND, "absent")) },
		} {
			callLog := &tracing.CallLog{}
			_, result := f.startCall(f.newPool(t), Request{Method: methodCustom, CallLog: callLog})
			call := <-calls
			time.Sleep(30 * time.Millisecond)
			require.NoError(t, call.CheckDeadline())
			time.Sleep(7 * time.Millisecond)
			answerCall(call)
			err := <-result
			require.Equal(t, isFailure, err != nil)
			timing := callLog.GetSlowestCall()
			require.True(t, timing.IsAnswered)
			require.Equal(t, 30*time.Millisecond, timing.QueueTime)
			require.Equal(t, 7*time.Millisecond, timing.ServiceTime)
		}
	})
}

func TestClientWithoutAcceptsTimingReceivesPlainAnswers(t *testing.T) {
	socket := startLoopback(t, false).dialRaw(t)
	_, err := socket.Write(encodeFrame(t, prefix{kind: kindRequest, method: methodEcho, callID: 1}, nil, nil))
	require.NoError(t, err)
	reply, err := (&frameReader{stream: socket}).readPrefix()
	require.NoError(t, err)
	require.Equal(t, kindReply, reply.kind)
	require.False(t, reply.hasTiming)
	require.Zero(t, reply.messageBytes)
}

func TestTimingFlagRequiresAnswerWithTrailer(t *testing.T) {
	require.Error(t, (&prefix{kind: kindReply, hasTiming: true, messageBytes: timingBytes - 1}).validate())
	require.Error(t, (&prefix{kind: kindRequest, hasTiming: true, messageBytes: timingBytes}).validate())
}
