package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	nodeTimeout = 5 * time.Second
	// maxConcurrentNodes bounds the complete maps in transit.
	maxConcurrentNodes = 64
	// surveyTimeout bounds the wait for failure detection, and for servers that are starting.
	surveyTimeout  = 30 * time.Second
	surveyInterval = 250 * time.Millisecond
)

// server is the answer of one metadata or storage server.
type server struct {
	name, address string
	// isForeign means that its map is from another genesis. It then counts as empty.
	isForeign bool
	clock     clockReading
	// waitingView is the map of a metadata server that has yet to start its replicas, or nil.
	waitingView *clustermap.View
	// GetReplicasResponse is nil for a storage server.
	*protocol.GetReplicasResponse
}

// clockReading is the wall clock of a server's machine.
type clockReading struct {
	unixMs int64
	// receivedAt is used for its monotonic reading only.
	receivedAt time.Time
}

// replica is a copy of a group on a server that has answered.
type replica struct {
	*protocol.ReplicaReport
	server *server
}

// survey holds the answers of all nodes.
type survey struct {
	// view is the latest of their maps.
	view *clustermap.View
	// latestCachedMap is the latest map of a node, whereas view may come from the backup.
	latestCachedMap *protocol.ClusterMap
	// startEpoch is that of a map that is older than every answer.
	startEpoch uint64
	// servers is sorted by name, and omits the removed ones.
	servers []*server
	// replicas is by group ID, with the latest log first.
	replicas map[protocol.GroupID][]replica
	// damagedReplicas holds, by group ID, the replicas that have log entries but no rows.
	damagedReplicas map[protocol.GroupID][]replica
	// startTime precedes every answer.
	startTime time.Time
	// activityTimes holds, by metadata store ID, a time that is not before its latest request to a witness.
	activityTimes map[uint64]time.Time
	// lastFailure is the error of a node that did not answer.
	lastFailure error
	// releaseError is nil or wraps errOldRelease.
	releaseError error
}

// surveyUntilConclusive returns a survey from which it is safe to conclude which groups are lost.
func (c *coordinator) surveyUntilConclusive(ctx context.Context) (*survey, error) {
	for startTime := time.Now(); ; {
		s, err := c.surveyNodes(ctx)
		if err != nil {
			return nil, err
		}
		isOverdue := time.Since(startTime) >= surveyTimeout
		c.recordSurvivors(s)
		err = cmp.Or(
			s.releaseError, s.checkWitnesses(), c.checkSurvivors(s), s.checkStores(c.installedEpoch),
			s.checkLostGroups(),
		)
		if isOverdue || ((err == nil) && !s.hasJoiningServer()) {
			return s, err
		}
		c.sendMapToWaitingServers(ctx, s)
		if async.Sleep(ctx, surveyInterval) != nil {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

// sendMapToWaitingServers sends the latest cached map to each metadata server that cannot start, because too few of the
// witnesses in its older map answer. It would have fetched that map from them.
func (c *coordinator) sendMapToWaitingServers(ctx context.Context, s *survey) {
	// A node of the same genesis only installs the map, but requires ReplacesGenesis outside a ballot.
	request := &protocol.InstallMapRequest{Map: s.latestCachedMap, ReplacesGenesis: true}
	for _, answered := range s.servers {
		view := answered.waitingView
		isOutdated := (view != nil) && (view.Epoch() < s.latestCachedMap.GetEpoch())
		if isOutdated && (ballot.CheckQuorum(view, s.hasAnswered) != nil) {
			// The next survey shows a failure, and repeats the call.
			_ = c.callNode(ctx, answered.address, protocol.Method_INSTALL_MAP, request, nil)
		}
	}
}

// surveyNodes asks the configured addresses, and then every node that the latest map lists.
func (c *coordinator) surveyNodes(ctx context.Context) (*survey, error) {
	s := &survey{view: c.view, startEpoch: c.view.Epoch(), replicas: map[protocol.GroupID][]replica{}}
	s.startTime, s.activityTimes = time.Now(), map[uint64]time.Time{}
	isAsked := map[string]bool{}
	for askedCount := -1; askedCount < len(isAsked); {
		askedCount = len(isAsked)
		answers := make(chan nodeAnswer)
		addresses := slices.Clone(c.Addresses)
		for _, node := range s.listServers() {
			addresses = append(addresses, node.Address)
		}
		go func() {
			defer close(answers)
			var calls errgroup.Group
			calls.SetLimit(maxConcurrentNodes)
			for _, address := range addresses {
				if !isAsked[address] {
					isAsked[address] = true
					calls.Go(func() error {
						answers <- c.queryNode(ctx, address)
						return nil
					})
				}
			}
			_ = calls.Wait() // The answers hold the errors.
		}()
		var err error
		for answer := range answers {
			switch {
			case answer.err == nil:
				err = cmp.Or(err, s.addAnswer(answer, c.Backup != nil))
			case errors.Is(answer.err, errOldRelease):
				s.releaseError = answer.err
			default:
				s.lastFailure = answer.err
			}
		}
		err = cmp.Or(ctx.Err(), err)
		if err != nil {
			return nil, err
		}
	}
	if s.view == nil {
		const advice = "start them, pass --backup, or pass --node with the address of a storage server"
		return nil, errors.Join(errors.New("no metadata server has a cluster map; "+advice), s.lastFailure)
	}
	if s.view.Epoch() == 0 {
		const cause = "the backup has no valid copy of the control group, and no server that answers has its map"
		return nil, errors.Join(errors.New(cause+"; pass --node with the address of a storage server"), s.lastFailure)
	}
	c.view = s.view
	// A drained server may still run, but can neither register nor host a replica.
	s.servers = slices.DeleteFunc(s.servers, func(answered *server) bool {
		return !answered.isForeign && s.view.IsNodeRemoved(answered.name)
	})
	s.indexReplicas()
	return s, nil
}

// nodeAnswer is the result of queryNode.
type nodeAnswer struct {
	address string
	// cached is nil if the node did not answer.
	cached *protocol.GetCachedMapResponse
	// replicas is nil for a storage server.
	replicas *protocol.GetReplicasResponse
	// cachedAt is the arrival time of cached.
	cachedAt time.Time
	clock    clockReading
	err      error
}

// errOldRelease marks a node that answers, but not the methods of a recovery.
var errOldRelease = errors.New("it answers, but cannot take part in a recovery; upgrade it or stop it")

func (c *coordinator) queryNode(ctx context.Context, address string) nodeAnswer {
	// Every release answers GET_WITNESS.
	witness := new(protocol.GetWitnessResponse)
	err := c.callNode(ctx, address, protocol.Method_GET_WITNESS, &protocol.GetWitnessRequest{}, witness)
	if err != nil {
		return nodeAnswer{err: fmt.Errorf("the node at %s: %w", address, err)}
	}
	clock := clockReading{unixMs: witness.ClockUnixMs, receivedAt: time.Now()}
	cached := new(protocol.GetCachedMapResponse)
	request := &protocol.SurveyRequest{Revision: protocol.LatestRevision}
	err = c.callNode(ctx, address, protocol.Method_GET_CACHED_MAP, request, cached)
	if err != nil {
		return nodeAnswer{err: fmt.Errorf("the node at %s: %w: %w", address, errOldRelease, err)}
	}
	if cached.Revision < protocol.Revision3 {
		return nodeAnswer{err: fmt.Errorf("the node at %s predates v0.4.0: %w", address, errOldRelease)}
	}
	answer := nodeAnswer{address: address, cached: cached, clock: clock, replicas: new(protocol.GetReplicasResponse)}
	answer.cachedAt = time.Now()
	err = c.callNode(ctx, address, protocol.Method_GET_REPLICAS, request, answer.replicas)
	if err != nil {
		answer.replicas = nil
	}
	return answer
}

func (c *coordinator) callNode(
	ctx context.Context, address string, method protocol.Method, request, response rpc.Message,
) error {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	payload, err := c.Router.GetPoolWithoutGenesis().Call(ctx, address, rpc.Request{
		Method: method, Message: request, Response: response,
	})
	payload.Release()
	return err
}

// addAnswer fails for a node of another genesis, unless a backup identifies the right one and the other is empty.
func (s *survey) addAnswer(answer nodeAnswer, hasBackup bool) error {
	name := answer.cached.NodeName
	clusterMap := answer.cached.Map
	isForeign := s.view.IsForeign(clusterMap)
	isLive := func(bucket *protocol.Bucket) bool { return !bucket.IsDeleted }
	switch {
	case isForeign && !hasBackup:
		return errors.New("the metadata servers have lost their state and formed a new cluster; pass --backup")
	case isForeign && slices.ContainsFunc(clusterMap.Buckets, isLive):
		return fmt.Errorf("node %q belongs to a cluster that has buckets and is not the one in the backup; "+
			"to give that cluster up, delete its buckets or empty its metadata servers", name)
	case !isForeign && (clusterMap.GetEpoch() > s.view.Epoch()):
		s.view = clustermap.New(clusterMap)
	}
	if !isForeign && (clusterMap.GetEpoch() > s.latestCachedMap.GetEpoch()) {
		s.latestCachedMap = clusterMap
	}
	s.addActivities(answer)
	var waitingView *clustermap.View
	if !isForeign && (clusterMap != nil) && answer.replicas.GetIsEnrolled() && (answer.replicas.AppliedEpoch == 0) {
		waitingView = clustermap.New(clusterMap)
	}
	if !s.hasAnswered(name) {
		s.servers = append(s.servers, &server{
			name: name, address: answer.address, isForeign: isForeign, clock: answer.clock,
			GetReplicasResponse: answer.replicas, waitingView: waitingView,
		})
	}
	return nil
}

func (s *survey) indexReplicas() {
	slices.SortFunc(s.servers, func(a, b *server) int { return cmp.Compare(a.name, b.name) })
	s.damagedReplicas = map[protocol.GroupID][]replica{}
	for _, holder := range s.servers {
		if !s.hasJoined(holder) {
			continue
		}
		for _, report := range holder.Replicas {
			s.replicas[report.GroupId] = append(s.replicas[report.GroupId], replica{report, holder})
		}
		for _, report := range holder.DamagedReplicas {
			s.damagedReplicas[report.GroupId] = append(s.damagedReplicas[report.GroupId], replica{report, holder})
		}
	}
	for _, replicas := range s.replicas {
		slices.SortStableFunc(replicas, func(a, b replica) int { return compareLogs(b, a) })
	}
}

// compareLogs is the order of a Raft election. A later generation has higher terms.
func compareLogs(a, b replica) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
}

// findServer returns nil if the named server has not answered.
func (s *survey) findServer(name string) *server {
	index := slices.IndexFunc(s.servers, func(answered *server) bool { return answered.name == name })
	if index < 0 {
		return nil
	}
	return s.servers[index]
}

func (s *survey) hasAnswered(name string) bool { return s.findServer(name) != nil }

// readClusterTime returns the median of the clocks of the machines that have answered. s must have a quorum.
func (s *survey) readClusterTime() time.Time {
	votes := map[string]int64{}
	for _, answered := range s.servers {
		machine := cmp.Or(s.view.NodeByName(answered.name).GetMachine(), answered.name)
		votes[machine] = answered.clock.unixMs + time.Since(answered.clock.receivedAt).Milliseconds()
	}
	return time.UnixMilli(slices.Sorted(maps.Values(votes))[(len(votes)-1)/2])
}

// hasJoined reports whether the map lists the store of a metadata server, and its replicas follow that map.
func (s *survey) hasJoined(answered *server) bool {
	if answered.isForeign || (answered.GetAppliedEpoch() == 0) {
		return false
	}
	return s.view.IsStoreListed(s.view.NodeByName(answered.name).GetId(), answered.Node.StoreId)
}

// hasJoiningServer reports whether an empty server is about to register, and so become able to receive shards.
func (s *survey) hasJoiningServer() bool {
	return s.hasMajority(protocol.ControlGroupID) && slices.ContainsFunc(s.servers, func(answered *server) bool {
		return (answered.GetReplicasResponse != nil) && !answered.isForeign && !s.hasJoined(answered)
	})
}

// hasMajority reports whether the replicas that have answered can elect a leader.
func (s *survey) hasMajority(groupID protocol.GroupID) bool {
	replicas := s.replicas[groupID]
	voters := replicas
	// A replica in the minority neither campaigns nor votes for a shorter log.
	candidateIndex := slices.IndexFunc(replicas, func(other replica) bool { return !other.IsInMinority })
	if (candidateIndex < 0) || (len(s.listLostCommitHolders(groupID)) > 0) {
		return false
	}
	if !slices.ContainsFunc(replicas, replica.GetHasLeader) {
		voters = slices.DeleteFunc(slices.Clone(replicas), func(other replica) bool {
			return compareLogs(other, replicas[candidateIndex]) > 0
		})
	}
	isVoting := func(replicaID uint64) bool {
		return slices.ContainsFunc(voters, func(other replica) bool { return other.ReplicaId == replicaID })
	}
	return multiraft.HasQuorum(replicas[0].ReplicaReport, isVoting)
}

// listLostCommitHolders returns the replicas that suspend the group, or that the map recovers it from after they did.
func (s *survey) listLostCommitHolders(groupID protocol.GroupID) []replica {
	return slices.DeleteFunc(slices.Clone(s.replicas[groupID]), func(other replica) bool {
		isOther := func(member *protocol.Replica) bool { return member.Id == other.ReplicaId }
		return !other.HasLostCommits || !slices.ContainsFunc(s.view.Group(groupID).Replicas, isOther)
	})
}

// listServers returns the metadata and storage servers of the latest map.
func (s *survey) listServers() []*protocol.Node {
	if s.view == nil {
		return nil
	}
	return s.view.ListServers()
}

func (s *survey) checkWitnesses() error {
	err := ballot.CheckQuorum(s.view, s.hasAnswered)
	if err != nil {
		return errors.Join(err, s.lastFailure)
	}
	return nil
}

func (c *coordinator) recordSurvivors(s *survey) {
	for _, answered := range s.servers {
		if s.hasJoined(answered) && (len(answered.Replicas) > 0) && (c.survivorStoreIDs[answered.name] == 0) {
			c.survivorStoreIDs[answered.name] = answered.Node.StoreId
		}
		hasUnusableReplicas := (len(answered.GetDamagedReplicas()) > 0) || (len(answered.GetQuarantinedStores()) > 0)
		_, isRecorded := c.survivorStoreIDs[answered.name]
		if hasUnusableReplicas && !isRecorded && !c.DiscardsDamagedReplicas {
			c.survivorStoreIDs[answered.name] = 0
		}
	}
}

// checkSurvivors fails while a group lacks a majority and s omits a store that has reported replicas to this run.
// The operator has accepted the loss of only those stores that were missing from the start.
func (c *coordinator) checkSurvivors(s *survey) error {
	missingStoreIDs := maps.Clone(c.survivorStoreIDs)
	for _, answered := range s.servers {
		storeID := missingStoreIDs[answered.name]
		if (answered.GetReplicasResponse != nil) && ((storeID == 0) || (storeID == answered.Node.StoreId)) {
			delete(missingStoreIDs, answered.name)
		}
	}
	isLost := func(group *protocol.Group) bool { return !s.hasMajority(group.Id) }
	if (len(missingStoreIDs) == 0) || !slices.ContainsFunc(s.view.Groups(), isLost) {
		return nil
	}
	return fmt.Errorf("metadata servers %q have stopped reporting their replicas during this run; start them before "+
		"you repeat it, or it gives up the writes that only they have", slices.Sorted(maps.Keys(missingStoreIDs)))
}

// checkStores fails while a metadata server that answers may hold replicas that it has not reported, or has not fenced
// as the map at minEpoch requires.
func (s *survey) checkStores(minEpoch uint64) error {
	for _, answered := range s.servers {
		isMetadata := s.view.NodeByName(answered.name).GetRole() == protocol.Role_ROLE_METADATA
		isClosed := isMetadata && (answered.GetReplicasResponse == nil)
		isBehind := answered.GetIsEnrolled() && !answered.isForeign && (answered.AppliedEpoch < max(minEpoch, 1))
		if isClosed || isBehind || s.isAwaitingEnrollment(answered, minEpoch) {
			return fmt.Errorf("metadata server %q answers, but has not applied the cluster map; see its log, or "+
				"stop it",
				answered.name)
		}
	}
	return nil
}

// isAwaitingEnrollment reports whether the map lists a store that has yet to learn of that, and will without a
// further step. The map at installedEpoch has been sent to it.
func (s *survey) isAwaitingEnrollment(answered *server, installedEpoch uint64) bool {
	storeID := answered.GetNode().GetStoreId()
	if (storeID == 0) || answered.IsEnrolled || (s.view.NodeByName(answered.name).GetStoreId() != storeID) {
		return false
	}
	group := s.view.Group(protocol.ControlGroupID)
	if s.hasMajority(group.Id) || !group.HasUnconfirmedRecovery() {
		return true
	}
	// Without a control leader, a store enrolls only by the map that recovers the control group on it.
	isOnStore := func(member *protocol.Replica) bool { return member.StoreId == storeID }
	return (installedEpoch >= group.Recovery.Epoch) && slices.ContainsFunc(group.Replicas, isOnStore)
}

// checkLostGroups fails while the cluster has contact with a server that the coordinator would take for lost.
func (s *survey) checkLostGroups() error {
	for _, group := range s.view.Groups() {
		if s.hasMajority(group.Id) {
			continue
		}
		hasLeader := slices.ContainsFunc(s.replicas[group.Id], replica.GetHasLeader)
		for _, member := range group.Replicas {
			node := s.view.Node(member.NodeID())
			sendsHeartbeats := !node.IsDown && s.hasMajority(protocol.ControlGroupID)
			if (hasLeader || sendsHeartbeats) && !s.hasAnswered(node.Name) {
				return fmt.Errorf("metadata server %q does not answer at %s, but other servers may still reach it; "+
					"stop it, or run the command on a machine that reaches it", node.Name, node.Address)
			}
		}
		if hasLeader {
			return fmt.Errorf("group %d has a leader, although too few of its replicas answer", group.Id)
		}
		activeNames := s.findServingSilentServers(group, s.startTime.Add(-storeActivityInterval))
		if len(activeNames) > 0 {
			return fmt.Errorf("metadata servers %q do not answer, but still reach the witnesses, and so may "+
				"acknowledge writes that a recovery would lose; stop them, or run the command on a machine that "+
				"reaches them", activeNames)
		}
	}
	return nil
}
