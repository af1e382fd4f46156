//go:build assertions

package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestAssertionsCatchViolations(t *testing.T) {
	for expected, violate := range map[string]func(*transaction, *protocol.Commit){
		"is marked dead": func(t *transaction, c *protocol.Commit) { t.recordDeadAttempt(c.Stripe.AttemptId) },
		"references it":  func(t *transaction, c *protocol.Commit) { t.dropAttempt(c.Stripe.AttemptId) },
		"queued for deletion": func(t *transaction, c *protocol.Commit) {
			fragmentID := c.Stripe.FragmentID(0)
			t.queueDelete(c.Stripe.DiskIds[0], fragmentID[:])
			t.flushDeletes()
		},
		"changes from": func(t *transaction, c *protocol.Commit) {
			t.recordOutcome(t.locateWrite(testBucketID, "key", c.Write), 0, &protocol.Outcome{Kind: kindAborted})
		},
		"goes from version": func(t *transaction, _ *protocol.Commit) {
			t.replaceVersion(nil, &row.Version{Object: &protocol.Object{Version: 1}})
		},
	} {
		t.Run(expected, func(t *testing.T) {
			r := newReplica(t)
			put := r.newPut("key")
			result := r.requireSuccess(put)
			batch := r.db.NewIndexedBatch()
			defer batch.Close()
			defer func() { require.Contains(t, fmt.Sprint(recover()), expected) }()
			violate(&transaction{
				Shard: r.shard, reader: reader{keyspace: testPrefix, source: batch, cache: r.shard.rows.Load()},
				batch: batch, index: r.index + 1, command: put, result: result,
			}, put.GetCommit())
		})
	}
}
