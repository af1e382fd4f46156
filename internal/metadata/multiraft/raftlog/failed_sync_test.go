package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

func TestFrameOfFailedSyncIsNotRecoveredFromThePageCache(t *testing.T) {
	for name, startsSegment := range map[string]bool{"first frame of a segment": true, "later frame": false} {
		t.Run(name, func(t *testing.T) {
			memory := filesystem.NewMemory()
			log := openLog(t, memory)
			syncLog(t, log)
			if startsSegment {
				log = openLog(t, memory)
			}
			memory.SetFaultHook(memory.FailWriteback)
			require.Error(t, log.Write(log.Seal()))
			memory.SetFaultHook(nil)

			restarted := openLog(t, memory)
			restarted.AddGroup(Replica{GroupID: 1, ReplicaID: 1}, nil)
			syncLog(t, restarted)

			remounted := openLog(t, memory.CrashClone())
			require.Equal(t, restarted.SyncCount(), remounted.SyncCount())
			require.Len(t, remounted.Groups(), 1)
		})
	}
}
