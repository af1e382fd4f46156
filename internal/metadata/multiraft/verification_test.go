package multiraft

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVerificationLogsEachCauseOfItsFailureOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1, 1, 1)
		c.commitEntries(3, 10)
		c.crash(1)
		var log strings.Builder
		c.logger = slog.New(slog.NewTextHandler(&log, nil))
		c.witnesses.fenceFailure.Store(new(errors.New("silent witnesses")))
		c.restart(1)
		time.Sleep(time.Minute)
		c.witnesses.fenceFailure.Store(new(errors.New("emptied witnesses")))
		time.Sleep(time.Minute)
		c.crash(1)
		for _, cause := range []string{"silent witnesses", "emptied witnesses"} {
			require.Equal(t, 1, strings.Count(log.String(), `verify it" error="`+cause), cause)
		}
	})
}
