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
		require.NoError(f, f.log.AppendReads(&Record{Key: largeKey}))
		time.Sleep(time.Minute)
		require.Equal(f, protocol.Code_UNAVAILABLE, protocol.GetCode(f.log.AppendReads(&Record{Key: "refused"})))

		f.fs.SetFaultHook(nil)
		time.Sleep(2 * retryInterval)
		require.NoError(f, f.log.AppendReads(&Record{Key: "later"}))
		time.Sleep(2 * syncInterval)
		require.Equal(f, []string{"earlier", largeKey, largeKey, "later"}, f.readKeys(Reads))
	})
}

func TestBlockedLogRefusesReads(t *testing.T) {
	for expectedCode, fillLog := range map[protocol.Code]func(*fixture){
		protocol.Code_UNAVAILABLE: func(*fixture) { time.Sleep(blockedTimeout) },
		protocol.Code_OVERLOADED: func(f *fixture) {
			require.NoError(f, f.log.AppendReads(&Record{Key: strings.Repeat("k", maxQueuedBytes)}))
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
			require.Equal(f, expectedCode, protocol.GetCode(f.log.AppendReads(&Record{Key: "refused"})))
		})
	}
}

func TestCloseSavesUnwrittenReads(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		runWithLog(t, func(f *fixture) {
			unblocked := make(chan struct{})
			defer close(unblocked)
			f.fs.SetFaultHook(func(_ filesystem.Operation, name string) error {
				if !strings.HasPrefix(name, "/audit") {
					return nil
				}
				time.Sleep(syncInterval)
				if isBlocked {
					<-unblocked
				}
				return syscall.ENOSPC
			})
			require.NoError(f, f.log.AppendReads(&Record{Key: "taken"}))
			synctest.Wait()
			require.NoError(f, f.log.AppendReads(&Record{Key: "queued"}))
			time.Sleep(2 * blockedTimeout)
			require.True(f, f.log.IsRefusingReads())
			f.log.Close()

			names, err := f.fs.List("/fallback")
			require.NoError(f, err)
			require.Len(f, names, 1)
			lines, err := filesystem.ReadFile(f.fs, "/fallback/"+names[0])
			require.NoError(f, err)
			require.Regexp(f, `^\{.*"key":"taken".*\}\n\{.*"key":"queued".*\}\n$`, string(lines))
			f.fs.SetFaultHook(nil)
		})
	}
}
