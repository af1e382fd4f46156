package clustermap

import (
	"github.com/klauspost/compress/zstd"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// MaxBytes bounds the encoded map, so that it fits in one RPC reply together with a status.
	MaxBytes = 20 << 20
	// Records below minCompressedBytes are not worth the setup of an encoder.
	minCompressedBytes = 4 << 10
)

// The constructors accept these options. Each use has its own encoder or decoder, so an idle process holds none.
var (
	encoderOptions = []zstd.EOption{zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1 << 20)}
	decoderOptions = []zstd.DOption{zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2 * MaxBytes)}
)

// CompressTopology moves the nodes, disks and groups of clusterMap to its compressed_topology, unless they are few.
// Access keys are never compressed, so the size of a reply says nothing about a secret.
func CompressTopology(clusterMap *protocol.ClusterMap) {
	topology := &protocol.ClusterMap{Nodes: clusterMap.Nodes, Disks: clusterMap.Disks, Groups: clusterMap.Groups}
	if topology.SizeVT() < minCompressedBytes {
		return
	}
	encoded, _ := topology.MarshalVT() // A ClusterMap always encodes.
	encoder, _ := zstd.NewWriter(nil, encoderOptions...)
	clusterMap.CompressedTopology = encoder.EncodeAll(encoded, nil)
	clusterMap.Nodes, clusterMap.Disks, clusterMap.Groups = nil, nil, nil
}

// ExpandTopology is the inverse of CompressTopology.
func ExpandTopology(clusterMap *protocol.ClusterMap) error {
	if len(clusterMap.CompressedTopology) == 0 {
		return nil
	}
	decoder, _ := zstd.NewReader(nil, decoderOptions...)
	defer decoder.Close()
	encoded, err := decoder.DecodeAll(clusterMap.CompressedTopology, nil)
	clusterMap.CompressedTopology = nil
	if err == nil {
		err = clusterMap.UnmarshalVT(encoded)
	}
	if err != nil {
		return protocol.Errorf(protocol.Code_INTERNAL, "malformed compressed_topology of the cluster map: %v", err)
	}
	return nil
}
