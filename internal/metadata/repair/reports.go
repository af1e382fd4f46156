package repair

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// maxQueuedReports bounds the hints that wait for verification. The audit finds what a dropped one named.
const maxQueuedReports = 1024

// reverifyInterval is how often the reports of a fragment that stays damaged are verified. Rounds retry its repair.
const reverifyInterval = time.Minute

type fragmentReport struct {
	leader     *leader
	diskID     protocol.DiskID
	fragmentID protocol.FragmentID
}

func (s *Service) handleReportFragments(call *rpc.Call, request *protocol.ReportFragmentsRequest) {
	err := s.queueReports(call.KeyID(), request)
	if err != nil {
		call.Fail(err)
	} else {
		call.Reply(nil)
	}
}

func (s *Service) queueReports(keyID string, request *protocol.ReportFragmentsRequest) error {
	byteCount := len(request.FragmentIds)
	if byteCount > maxQueuedReports*protocol.FragmentIDSize {
		return protocol.Errorf(
			protocol.Code_INVALID_ARGUMENT, "report has %d bytes of fragment IDs, the limit is %d fragments", byteCount,
			maxQueuedReports,
		)
	}
	fragmentIDs, err := protocol.ParseFragmentIDs(request.FragmentIds)
	if err != nil {
		return err
	}
	for _, fragmentID := range fragmentIDs {
		attemptID := fragmentID.AttemptID()
		_, err := s.options.Router.Authorize(keyID, attemptID.BucketID(), clustermap.Read, clustermap.RequireAnyKey(""))
		if err != nil {
			return err
		}
		shardID := attemptID.ShardID(s.topology.Load().view.Settings().ShardCount)
		l := s.getLeader(shardID)
		if l == nil {
			status, _ := s.options.Host.GetStatus(shardID)
			return protocol.NewNotLeaderError(shardID, status.LeaderNodeID)
		}
		err = l.queueReport(request.DiskId, fragmentID)
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *leader) queueReport(diskID protocol.DiskID, fragmentID protocol.FragmentID) error {
	select {
	case l.reports <- fragmentReport{leader: l, diskID: diskID, fragmentID: fragmentID}:
		return nil
	default:
		return protocol.Errorf(protocol.Code_OVERLOADED, "%d fragment reports are already queued", maxQueuedReports)
	}
}

func (s *Service) runReports() {
	ticker := time.NewTicker(reverifyInterval)
	defer ticker.Stop()
	unrepairedReports := map[fragmentReport]bool{}
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			clear(unrepairedReports)
		case report := <-s.reports:
			if unrepairedReports[report] {
				continue
			}
			isUnrepaired, err := report.leader.verifyReport(report)
			if isUnrepaired {
				unrepairedReports[report] = true
			}
			if err != nil {
				report.leader.logger.Debug(
					"cannot verify a reported fragment", "fragment", report.fragmentID, "error", err,
				)
			}
		}
	}
}

// verifyReport repairs a fragment only if the shard references it and its own server finds it damaged.
func (l *leader) verifyReport(report fragmentReport) (isUnrepaired bool, err error) {
	stripe, err := l.machine.FindStripe(l.options.Host.DB(), report.fragmentID.AttemptID())
	fragmentIndex := report.fragmentID.Index()
	if fragmentIndex >= len(stripe.GetDiskIds()) || stripe.DiskIds[fragmentIndex] != report.diskID ||
		stripe.FragmentID(fragmentIndex) != report.fragmentID {
		return false, err
	}
	inspections, err := l.inspectStripes(
		l.ctx, []*protocol.Stripe{stripe}, checkScope{disks: diskSet{report.diskID: true}, verifyData: true},
	)
	if err != nil {
		return false, err
	}
	return l.handleDamage(l.ctx, inspections), nil
}
