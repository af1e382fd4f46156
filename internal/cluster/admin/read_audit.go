package admin

import (
	"context"
	"errors"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var errReadAuditEnded = errors.New("another update or a recovery has ended the audit of reads; repeat the command")

// WaitForReadAudit follows an update that sets audits_reads. It returns once every metadata server and gateway
// that is not removed has saved the setting.
func WaitForReadAudit(ctx context.Context, router *routing.Router, bucketName string) error {
	fetchEpoch := func() (uint64, error) {
		view, err := router.RefreshConfirmed(ctx)
		if err != nil {
			return 0, err
		}
		bucket := view.BucketByName(bucketName)
		if !bucket.GetAuditsReads() {
			return 0, errReadAuditEnded
		}
		return bucket.Epoch, nil
	}
	isRequired := func(node *protocol.Node) bool { return node.Role != protocol.Role_ROLE_STORAGE }
	pendingNames, err := pollEnforcement(ctx, router, 0, fetchEpoch, getEnforcedEpoch, isRequired)
	if errors.Is(err, errReadAuditEnded) {
		return err
	}
	return convertEnforcementError(err, pendingNames, "may not record reads yet")
}
