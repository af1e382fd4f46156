package auditlog

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (f *fixture) recordRead(key string) error {
	return f.log.AppendReads(&Record{Key: key}).WaitForSync(f.Context())
}

func TestRetriesOfReadsEvictNoRecord(t *testing.T) {
	runWithLog(t, func(f *fixture) {
		f.writeKeys(Reads, "earlier")
		f.fs.SetFaultHook(func(operation filesystem.Operation, name string) error {
			if (operation == filesystem.OperationSync) && strings.HasSuffix(name, fileSuffix) {
				return syscall.EIO
			}
			return nil
		})
		largeKey := strings.Repeat("k", testStreamBytes/16)
		require.ErrorIs(f, f.recordRead(largeKey), errLogUnwritable)
		synctest.Wait()
		require.True(f, f.log.IsRefusingReads(), "the refusals must not wait for blockedTimeout")
		time.Sleep(time.Minute)
		require.Equal(f, protocol.Code_UNAVAILABLE, protocol.GetCode(f.recordRead("refused")))

		f.fs.SetFaultHook(nil)
		time.Sleep(2 * retryInterval)
		require.NoError(f, f.recordRead("later"))
		time.Sleep(2 * syncInterval)
		require.Equal(f, []string{"earlier", largeKey, largeKey, "later"}, f.readKeys(Reads))
	})
}

func TestBlockedLogRefusesReads(t *testing.T) {
	for expectedCode, fillLog := range map[protocol.Code]func(*fixture){
		protocol.Code_UNAVAILABLE: func(*fixture) { time.Sleep(blockedTimeout) },
		protocol.Code_OVERLOADED: func(f *fixture) {
			require.NoError(f, f.log.AppendReads(&Record{Key: strings.Repeat("k", maxQueuedBytes)}).err)
		},
	} {
		runWithLog(t, func(f *fixture) {
			unblocked := make(chan struct{})
			defer close(unblocked)
			f.fs.SetFaultHook(func(filesystem.Operation, string) error {
				<-unblocked
				return nil
			})
			f.writeKeys(Reads, "blocked")
			fillLog(f)
			require.Equal(f, expectedCode, protocol.GetCode(f.recordRead("refused")))
		})
	}
}

func TestReadIsDurableOrRefused(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		runWithLog(t, func(f *fixture) {
			require.NoError(f, f.recordRead("answered"))
			crashed := &fixture{T: f.T, fs: f.fs.CrashClone()}
			require.Equal(f, []string{"answered"}, crashed.readKeys(Reads))

			unblocked := make(chan struct{})
			defer close(unblocked)
			f.fs.SetFaultHook(func(filesystem.Operation, string) error {
				if isBlocked {
					<-unblocked
				}
				return syscall.ENOSPC
			})
			taken := f.log.AppendReads(&Record{Key: "taken"})
			require.ErrorIs(f, f.recordRead("queued"), errLogUnwritable)
			require.ErrorIs(f, taken.WaitForSync(f.Context()), errLogUnwritable)
		})
	}
}
