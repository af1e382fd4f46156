package control

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// saveMapOnWitnesses succeeds once every later recovery of the control group finds the committed map at epoch.
func (s *Service) saveMapOnWitnesses(ctx context.Context, epoch uint64) error {
	err := s.options.Witnesses.SaveMap(ctx, epoch)
	if err != nil {
		return protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "the change at epoch %d is in effect, but a recovery "+
			"could undo it until the witnesses have saved it; start them, and repeat the request: %v", epoch, err)
	}
	return nil
}
