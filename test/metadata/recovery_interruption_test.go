package metadata_test

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
)

const maxRecoveryRoundCount = 500

// roundLimit interrupts a run after a number of rounds. A round is an instant of simulated time at which it sends.
// A timeout would skip the short steps that follow a wait.
type roundLimit struct {
	cancel context.CancelFunc

	mutex          sync.Mutex
	remainingCount int
	lastWriteTime  time.Time
}

func (l *roundLimit) admitWrite() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Now().After(l.lastWriteTime) {
		l.lastWriteTime = time.Now()
		l.remainingCount--
	}
	return l.remainingCount >= 0
}

type limitedConnection struct {
	net.Conn
	limit *roundLimit
}

func (c limitedConnection) Write(data []byte) (int, error) {
	if !c.limit.admitWrite() {
		c.limit.cancel()
		return 0, net.ErrClosed
	}
	return c.Conn.Write(data)
}

func (f *fixture) recoverGroupsInRounds(roundCount int, source *backup.Reader) error {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	limit := &roundLimit{cancel: cancel, remainingCount: roundCount}
	clientConfig := f.listMetadataNodes()[0].Config.GetClientConfig()
	clientConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := f.Network.Host(operatorHost).Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return limitedConnection{Conn: connection, limit: limit}, nil
	}
	router, err := clientConfig.NewRouter(nil)
	require.NoError(f.t, err)
	defer router.Close()
	options := f.newRecoveryOptions(source)
	options.Router = router
	return recovery.RecoverGroups(ctx, options)
}

// recoverWithInterruptions gives each run one round more than the last, and calls afterInterruption between them.
// The count starts again once the control group serves, since the next run skips its rounds.
func (f *fixture) recoverWithInterruptions(source *backup.Reader, afterInterruption func(err error)) {
	f.delayOperator()
	interruptionCount := 0
	hasControlGroup := false
	for roundCount := 1; ; roundCount++ {
		err := f.recoverGroupsInRounds(roundCount, source)
		if err == nil {
			break
		}
		require.Less(f.t, roundCount, maxRecoveryRoundCount, "%v", err)
		interruptionCount++
		afterInterruption(err)
		if !hasControlGroup && f.isControlGroupRecovered() {
			hasControlGroup = true
			roundCount = 0
		}
	}
	require.Greater(f.t, interruptionCount, 10)
}

// isControlGroupRecovered reports whether a recovery has activated a replica of the control group.
func (f *fixture) isControlGroupRecovered() bool {
	view, err := f.router.Refresh(f.newContext(time.Second))
	return (err == nil) && view.HasRecoveryAfter(0)
}
