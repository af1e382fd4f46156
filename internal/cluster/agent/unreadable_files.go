package agent

// An EIO may be transient, and affect many nodes at once. So a node replaces an unreadable file only with what the
// running cluster has in its place. See journal/bugs/unreadable-sector-stops-start.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const probeFileName = "probe"

func isUnreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// replaceUnreadableMap saves a map with every change in the saved one.
func (a *Agent) replaceUnreadableMap() error {
	ctx, cancel := context.WithTimeout(context.Background(), mapFetchTimeout)
	defer cancel()
	view, err := a.options.Router.RefreshConfirmed(ctx)
	if err != nil {
		return err
	}
	if !a.isOwnCluster(view) {
		return errors.New("the control group's map lacks this node, or lists no store of the witness file")
	}
	// The control group may not have the map that a ballot has decided.
	if a.ballotState.Load() != nil {
		err = a.witnessClient.FetchDecidedMaps(context.Background())
		if err != nil {
			return err
		}
	}
	return a.saveMap()
}

// discardUnreadableBallot empties the ballot file of a storage server that is no witness. No other node may know its
// promise. But that counts toward no quorum of the present group, and each earlier group is sealed against proposers.
func (a *Agent) discardUnreadableBallot() error {
	// A router with a map ignores those of another genesis.
	if a.options.Router.View() == nil {
		return errors.New("this node has no cluster map")
	}
	ctx, cancel := context.WithTimeout(context.Background(), mapFetchTimeout)
	defer cancel()
	view, err := a.options.Router.RefreshConfirmed(ctx)
	if err != nil {
		return err
	}
	isSelf := func(member *protocol.Node) bool { return member.Name == a.options.NodeName }
	if !view.HasWitnessGroup() || slices.ContainsFunc(view.ListWitnessMembers(), isSelf) {
		return errors.New("this server is still a witness")
	}
	state := &protocol.BallotState{GenesisId: view.GenesisID()}
	a.ballotState.Store(state)
	return a.saveFile(ballotFileName, state)
}

// isOwnCluster is false for a cluster that has formed again. It may have the same node names, but has none of the
// witnessed stores.
func (a *Agent) isOwnCluster(view *clustermap.View) bool {
	isWitnessed := func(server *protocol.Node) bool { return a.heardCounts.getCount(server.StoreId) > 0 }
	return (view.NodeByName(a.options.NodeName) != nil) && slices.ContainsFunc(view.ListServers(), isWitnessed)
}

// loadHeardCounts reports whether it has merged the counts of an intact witness file.
func (a *Agent) loadHeardCounts() (bool, error) {
	counts := new(protocol.HeartbeatResponse)
	hasCounts, err := a.loadFile(witnessFileName, counts)
	if hasCounts {
		a.heardCounts.record(counts.SyncCounts)
	}
	return hasCounts, err
}

// restoreHeardCounts clears lacksHeardCounts once the witness file is readable, or the heartbeats have brought a count
// of every metadata server. They may have none of a server that is down.
func (a *Agent) restoreHeardCounts() error {
	if !a.lacksHeardCounts.Load() {
		return nil
	}
	_, err := a.loadHeardCounts()
	isUnheard := func(server *protocol.Node) bool {
		return (server.Role == protocol.Role_ROLE_METADATA) && !a.heardCounts.hasCount(server.StoreId)
	}
	if (err != nil) && slices.ContainsFunc(a.options.Router.View().ListServers(), isUnheard) {
		return err
	}
	a.lacksHeardCounts.Store(false)
	return nil
}

// discardUnreadableTermStarts makes the term starts incomplete if a file of them has a bad sector. Only a transfer
// may call it: that has read a majority, which excludes this node while its files are unreadable.
func (a *Agent) discardUnreadableTermStarts(genesisID uint64) error {
	a.termStartsMutex.Lock()
	defer a.termStartsMutex.Unlock()
	return a.ensureTermStartsLocked(genesisID, a.loadReplaceableFile)
}

// loadReplaceableFile is loadFile, but takes a bad sector for corruption. The caller must record the loss.
// It requires termStartsMutex, which serializes the probes.
func (a *Agent) loadReplaceableFile(name string, message rpc.Message) (isIntact bool, _ error) {
	isBadSector, err := filesystem.DetectBadSector(
		func() (err error) {
			isIntact, err = a.loadFile(name, message)
			return err
		},
		func() error {
			return filesystem.WriteProbeFile(a.options.FS, a.options.FS.PathJoin(a.options.Directory, probeFileName))
		},
	)
	if isBadSector {
		a.options.Logger.Warn("discarding a state file with an unreadable sector", "name", name)
		return false, nil
	}
	return isIntact, err
}

// describeFailedReplacement does not wrap cause, which must not change how the node classifies readErr.
func describeFailedReplacement(readErr, cause error) error {
	return fmt.Errorf("%w. The cluster cannot replace it now: %s", readErr, cause.Error())
}
