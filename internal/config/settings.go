package config

import (
	"math"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Settings are the cluster-wide settings; protocol.Settings documents them.
type Settings struct {
	ShardCount          uint32    `toml:"shard_count" json:"shard_count"`
	ReplicaCount        uint32    `toml:"replica_count" json:"replica_count"`
	DataFragments       uint32    `toml:"data_fragments" json:"data_fragments"`
	ParityFragments     uint32    `toml:"parity_fragments" json:"parity_fragments"`
	MaxFragmentsPerRack uint32    `toml:"max_fragments_per_rack" json:"max_fragments_per_rack"`
	ReadLease           Duration  `toml:"read_lease" json:"read_lease"`
	WriteIDRetention    Duration  `toml:"write_id_retention" json:"write_id_retention"`
	StageTimeout        Duration  `toml:"stage_timeout" json:"stage_timeout"`
	MultipartTimeout    Duration  `toml:"multipart_timeout" json:"multipart_timeout"`
	RepairDelay         Duration  `toml:"repair_delay" json:"repair_delay"`
	InlineLimit         ByteCount `toml:"inline_limit" json:"inline_limit"`
	MinFragmentSize     ByteCount `toml:"min_fragment_size" json:"min_fragment_size"`
	RepairRate          ByteCount `toml:"repair_rate" json:"repair_rate"`
	ScrubRate           ByteCount `toml:"scrub_rate" json:"scrub_rate"`
	// ObjectLayout 0 selects the latest layout for a new cluster, and leaves that of an existing one.
	ObjectLayout uint32 `toml:"object_layout,omitempty" json:"object_layout,omitempty"`
}

// NewFleetSettings returns the defaults of an inventory.
func NewFleetSettings() Settings {
	return Settings{
		ShardCount:       256,
		ReplicaCount:     3,
		DataFragments:    8,
		ParityFragments:  3,
		ReadLease:        Duration{5 * time.Minute},
		WriteIDRetention: Duration{24 * time.Hour},
		StageTimeout:     Duration{5 * time.Minute},
		MultipartTimeout: Duration{24 * time.Hour},
		RepairDelay:      Duration{10 * time.Minute},
		InlineLimit:      4 << 10,
		MinFragmentSize:  32 << 10,
		RepairRate:       64 << 20,
		ScrubRate:        16 << 20,
	}
}

// NewDevSettings returns the defaults of a cluster on one machine.
func NewDevSettings() Settings {
	settings := NewFleetSettings()
	settings.ShardCount = 12
	settings.DataFragments = 4
	settings.ParityFragments = 2
	return settings
}

// ToProto converts the settings to their wire form, without validating them.
func (s Settings) ToProto() *protocol.Settings {
	converted := new(protocol.Settings)
	s.CopyTo(converted)
	return converted
}

// CopyTo overwrites every setting of target.
func (s Settings) CopyTo(target *protocol.Settings) {
	target.ShardCount = s.ShardCount
	target.ReplicaCount = s.ReplicaCount
	target.DataFragmentCount = s.DataFragments
	target.ParityFragmentCount = s.ParityFragments
	target.MaxFragmentsPerRack = s.MaxFragmentsPerRack
	target.ReadLeaseMs = uint64(s.ReadLease.Milliseconds())
	target.WriteIdRetentionMs = uint64(s.WriteIDRetention.Milliseconds())
	target.StageTimeoutMs = uint64(s.StageTimeout.Milliseconds())
	target.MultipartTimeoutMs = uint64(s.MultipartTimeout.Milliseconds())
	target.RepairDelayMs = uint64(s.RepairDelay.Milliseconds())
	target.InlineLimitBytes = uint32(min(s.InlineLimit, math.MaxUint32))
	target.MinFragmentBytes = uint32(min(s.MinFragmentSize, math.MaxUint32))
	target.RepairBytesPerSecond = uint64(s.RepairRate)
	target.ScrubBytesPerSecond = uint64(s.ScrubRate)
	target.ObjectLayout = s.ObjectLayout
}

// NewSettingsFromProto is the inverse of ToProto.
func NewSettingsFromProto(s *protocol.Settings) Settings {
	toDuration := func(ms uint64) Duration { return Duration{time.Duration(ms) * time.Millisecond} }
	return Settings{
		ShardCount:          s.ShardCount,
		ReplicaCount:        s.ReplicaCount,
		DataFragments:       s.DataFragmentCount,
		ParityFragments:     s.ParityFragmentCount,
		MaxFragmentsPerRack: s.MaxFragmentsPerRack,
		ReadLease:           toDuration(s.ReadLeaseMs),
		WriteIDRetention:    toDuration(s.WriteIdRetentionMs),
		StageTimeout:        toDuration(s.StageTimeoutMs),
		MultipartTimeout:    toDuration(s.MultipartTimeoutMs),
		RepairDelay:         toDuration(s.RepairDelayMs),
		InlineLimit:         ByteCount(s.InlineLimitBytes),
		MinFragmentSize:     ByteCount(s.MinFragmentBytes),
		RepairRate:          ByteCount(s.RepairBytesPerSecond),
		ScrubRate:           ByteCount(s.ScrubBytesPerSecond),
		ObjectLayout:        s.ObjectLayout,
	}
}
