package admin

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Redundancy describes the coding and the replica count, and how far the stored data has followed their changes.
type Redundancy struct {
	DataFragmentCount   uint32 `json:"data_fragment_count"`
	ParityFragmentCount uint32 `json:"parity_fragment_count"`
	// MinStoredParityCount is the number of fragments that every stored stripe is known to be able to lose.
	MinStoredParityCount uint32 `json:"min_stored_parity_count"`
	// The next four sum the shards' latest scans. Those run only while stripes may have an earlier coding, or a bucket
	// is re-coded.
	StripeCount          uint64 `json:"stripe_count,omitempty"`
	LowParityStripeCount uint64 `json:"low_parity_stripe_count,omitempty"`
	DueStripeCount       uint64 `json:"due_stripe_count,omitempty"`
	DueBytes             uint64 `json:"due_bytes,omitempty"`
	// ScannedShardCount counts the shards in those sums.
	ScannedShardCount uint32 `json:"scanned_shard_count,omitempty"`

	ReplicaCount           uint32 `json:"replica_count"`
	IsChangingReplicaCount bool   `json:"is_changing_replica_count,omitempty"`
	// PendingGroupCount counts the groups that have yet to reach ReplicaCount during its change.
	PendingGroupCount uint32 `json:"pending_group_count,omitempty"`

	shardCount        uint32
	recodesAllBuckets bool
}

func summarizeRedundancy(view *clustermap.View, groups []*protocol.GroupStatus) Redundancy {
	settings := view.Settings()
	r := Redundancy{
		DataFragmentCount: settings.GetDataFragmentCount(), ParityFragmentCount: settings.GetParityFragmentCount(),
		MinStoredParityCount: settings.GetGuaranteedParityCount(), ReplicaCount: settings.GetReplicaCount(),
		IsChangingReplicaCount: settings.GetIsChangingReplicaCount(),
		shardCount:             settings.GetShardCount(), recodesAllBuckets: settings.GetRecodesAllBuckets(),
	}
	for _, group := range groups {
		if r.IsChangingReplicaCount && !settings.HasReplicaCount(view.Group(group.GroupId), group.Report) {
			r.PendingGroupCount++
		}
		census := group.Report.GetRepair().GetCodingCensus()
		if (census != nil) && (census.SettingsEpoch == settings.Epoch) {
			r.ScannedShardCount++
			r.StripeCount += census.StripeCount
			r.LowParityStripeCount += census.LowParityCount
			r.DueStripeCount += census.DueCount
			r.DueBytes += census.DueBytes
		}
	}
	return r
}

// DescribeCoding returns at least one line.
func (r Redundancy) DescribeCoding() []string {
	lines := []string{fmt.Sprintf("%d+%d; every stripe has at least %d parity fragments",
		r.DataFragmentCount, r.ParityFragmentCount, r.MinStoredParityCount)}
	formatCount := func(count uint64) string { return humanize.Comma(int64(count)) }
	if r.LowParityStripeCount > 0 {
		line := fmt.Sprintf("%s of %s stripes have fewer than %d",
			formatCount(r.LowParityStripeCount), formatCount(r.StripeCount), r.ParityFragmentCount)
		if !r.recodesAllBuckets {
			line += "; 'cpstore settings --recode' re-codes them"
		}
		lines = append(lines, line)
	}
	if r.DueStripeCount > 0 {
		lines = append(lines, fmt.Sprintf("%s of %s stripes (%s) are yet to be re-coded",
			formatCount(r.DueStripeCount), formatCount(r.StripeCount), humanize.IBytes(r.DueBytes)))
	}
	isRaising := r.MinStoredParityCount < r.ParityFragmentCount
	switch {
	case (r.ScannedShardCount < r.shardCount) && (isRaising || (r.ScannedShardCount > 0)):
		lines = append(lines, fmt.Sprintf("%d shards are not yet scanned", r.shardCount-r.ScannedShardCount))
	case isRaising && (r.LowParityStripeCount == 0):
		lines = append(lines, "writes of the earlier coding may still commit, until 2 stage timeouts after the change")
	}
	return lines
}

// describeRelabeling names the nodes whose stripes have yet to be checked. A lower rack limit selects all of them.
func describeRelabeling(view *clustermap.View) []string {
	var names []string
	for _, node := range view.Nodes() {
		if node.IsRelabeling {
			names = append(names, node.Name)
		}
	}
	switch len(names) {
	case 0:
		return nil
	case 1:
		return []string{fmt.Sprintf("stripes do not yet obey the new machine or rack of node %q", names[0])}
	}
	return []string{"stripes do not yet obey the new rack rule, or the new labels, of the nodes " + formatList(names)}
}

func (r Redundancy) describeReplicaChange() string {
	return fmt.Sprintf("replica_count is changing to %d, which %d of %d groups have yet to reach",
		r.ReplicaCount, r.PendingGroupCount, r.shardCount+1)
}
