package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	shortRetention       = 16 * time.Second
	unknownOutcomeStatus = 520
	slowContent          = "ACGTAC"
	firstTryHeader       = "Amz-Sdk-Request: attempt=1; max=3"
	retryHeader          = "Amz-Sdk-Request: attempt=2; max=3"
)

func runWithRetention(t *testing.T, retention time.Duration, test func(*fixture)) {
	runWithOptions(t, "http", func(options *simcluster.Options) {
		options.Settings.WriteIDRetention.Duration = retention
		options.Settings.StageTimeout.Duration = retention / 2
	}, test)
}

// startSlowPut sends the header of a try of one SDK call.
func (f *fixture) startSlowPut(tryHeader string) *rawConnection {
	contentLength := fmt.Sprintf("Content-Length: %d", len(slowContent))
	return f.dial().sendHeader("PUT /runs/reads", invocationHeader, tryHeader, contentLength)
}

// finishSlowPut spreads the body over duration.
func (c *rawConnection) finishSlowPut(duration time.Duration) reply {
	for index := range slowContent {
		time.Sleep(duration / time.Duration(len(slowContent)))
		c.sendBytes([]byte{slowContent[index]})
	}
	return c.receive()
}

func TestSlowRetryDoesNotCommitTwice(t *testing.T) {
	for name, times := range map[string]struct{ retention, delay, upload time.Duration }{
		"outlasts the retention": {shortRetention, 2 * time.Second, 4 * shortRetention},
		// The outcome is dropped up to a minute late, and the first periodic renewal follows after two.
		"ends after the retention": {16 * time.Minute, 16*time.Minute - time.Second, 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRetention(t, times.retention, func(f *fixture) {
				first := f.startSlowPut(firstTryHeader).finishSlowPut(0).requireOK()
				f.put("/runs/reads", []byte("later"))
				time.Sleep(times.delay)
				retry := f.startSlowPut(retryHeader).finishSlowPut(times.upload).requireOK()
				require.Equal(f, first.getVersion(), retry.getVersion())
				f.requireContent("/runs/reads", []byte("later"))
			})
		})
	}
}

func TestFirstTryMayOutlastRetention(t *testing.T) {
	runWithRetention(t, shortRetention, func(f *fixture) {
		f.startSlowPut(firstTryHeader).finishSlowPut(4 * shortRetention).requireOK()
		f.requireContent("/runs/reads", []byte(slowContent))
	})
}

func TestSlowTryDoesNotRepeatConcurrentTry(t *testing.T) {
	runWithRetention(t, shortRetention, func(f *fixture) {
		slow := f.startSlowPut(firstTryHeader)
		time.Sleep(shortRetention)
		retry := f.viaGateway(1).startSlowPut(retryHeader).finishSlowPut(0).requireOK()
		f.put("/runs/reads", []byte("later"))
		require.Equal(f, retry.getVersion(), slow.finishSlowPut(4*shortRetention).requireOK().getVersion())
		f.requireContent("/runs/reads", []byte("later"))
	})
}

// The other try's outcome is recorded and dropped while the gateway of the slow one cannot query it. It has the time of
// the shard's last tick, which precedes the last renewal, so the horizon stops below the slow try's issue time.
func TestSlowTryFailsAfterGapInRenewals(t *testing.T) {
	runWithRetention(t, shortRetention, func(f *fixture) {
		slow := f.startSlowPut(firstTryHeader)
		time.Sleep(time.Second)
		other := f.viaGateway(1).startSlowPut(retryHeader)
		time.Sleep(shortRetention/8 - time.Second + 10*time.Millisecond)
		version := other.finishSlowPut(0).requireOK().getVersion()
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.Block(f.cluster.ListNodes(config.RoleGateway)[0].Config.Name, node.Config.Name)
		}
		time.Sleep(2 * shortRetention)
		f.cluster.Network.Heal()
		slow.finishSlowPut(2*shortRetention).requireError(unknownOutcomeStatus, "WriteOutcomeUnknown")
		require.Equal(f, version, f.requireContent("/runs/reads", []byte(slowContent)).getVersion())
	})
}

// The shard would still accept the try's issue time, which may exceed the date of an outcome that it has just dropped.
func TestTryDoesNotCommitHalfARetentionAfterLastRenewal(t *testing.T) {
	runWithRetention(t, shortRetention, func(f *fixture) {
		slow := f.startSlowPut(retryHeader)
		time.Sleep(time.Second)
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.Block(f.cluster.ListNodes(config.RoleGateway)[0].Config.Name, node.Config.Name)
		}
		time.Sleep(shortRetention / 2)
		f.cluster.Network.Heal()
		slow.finishSlowPut(0).requireError(unknownOutcomeStatus, "WriteOutcomeUnknown")
		f.requireAbsent("/runs/reads")
	})
}

func TestDelayedDeleteDoesNotCommitHalfARetentionAfterItsStart(t *testing.T) {
	runWithRetention(t, shortRetention, func(f *fixture) {
		f.put("/runs/reads", []byte("later"))
		body := []byte("<Delete><Object><Key>reads</Key></Object></Delete>")
		slow := f.dial().sendHeader("POST /runs?delete", invocationHeader, fmt.Sprint("Content-Length: ", len(body)))
		time.Sleep(shortRetention/2 + time.Second)
		slow.sendBytes(body).receive().requireError(unknownOutcomeStatus, "WriteOutcomeUnknown")
		f.requireContent("/runs/reads", []byte("later"))
	})
}

func TestRetryOfCopyWithUnknownOutcomeDoesNotCommit(t *testing.T) {
	runWithRetention(t, shortRetention, func(f *fixture) {
		f.put("/runs/source", []byte("source"))
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.Block(f.cluster.ListNodes(config.RoleGateway)[0].Config.Name, node.Config.Name)
		}
		time.AfterFunc(shortRetention/2+time.Second, f.cluster.Network.Heal)
		for _, tryHeader := range []string{firstTryHeader, retryHeader} {
			f.send("PUT /runs/reads", nil, sourceHeader, invocationHeader, tryHeader).
				requireError(unknownOutcomeStatus, "WriteOutcomeUnknown")
		}
		f.requireAbsent("/runs/reads")
	})
}
