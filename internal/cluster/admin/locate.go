package admin

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// Location says which servers hold an object.
type Location struct {
	ShardID protocol.ShardID `json:"shard_id"`
	// Leader is empty if no leader has reported recently.
	Leader string `json:"leader"`
	// Stripes holds the first protocol.MaxLookupStripes stripes; none for an inline object.
	Stripes []StripeLocation `json:"stripes"`
}

// StripeLocation names the server of each fragment of a stripe, data fragments first.
type StripeLocation struct {
	Offset            uint64   `json:"offset"`
	DataFragmentCount int      `json:"data_fragment_count"`
	Nodes             []string `json:"nodes"`
}

// Locate finds the current version of an object.
func Locate(ctx context.Context, router *routing.Router, bucketName, key string) (*Location, error) {
	status, err := GetStatus(ctx, router)
	if err != nil {
		return nil, err
	}
	_, err = router.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return status.LocateObject(ctx, router, bucketName, key, nil)
}

// LocateObject is Locate with the router's cached map. It needs only the leader of the key's shard.
// A node that acts for a user names that caller for the audit log; otherwise it is nil.
func (s *Status) LocateObject(
	ctx context.Context, router *routing.Router, bucketName, key string, caller *protocol.Caller,
) (*Location, error) {
	view := router.View()
	bucket := view.BucketByName(bucketName)
	if bucket == nil {
		return nil, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "bucket %q does not exist", bucketName)
	}
	location := &Location{ShardID: protocol.ComputeShardID(bucket.Id, key, view.Settings().ShardCount)}
	for _, group := range s.Details.Groups {
		if group.GroupId == location.ShardID {
			location.Leader = view.Node(group.LeaderNodeId).GetName()
		}
	}
	response := new(protocol.LookupResponse)
	request := &protocol.LookupRequest{
		BucketId: bucket.Id, Key: key, Length: protocol.MaxObjectBytes, AcceptsSpans: true, Caller: caller,
	}
	err := router.CallGroup(ctx, location.ShardID, rpc.Request{
		Method: protocol.Method_LOOKUP, Message: request, Response: response,
	})
	if err != nil {
		return nil, err
	}
	for _, span := range protocol.DecodeLocations(response) {
		located := StripeLocation{Offset: span.ObjectOffset, DataFragmentCount: int(span.Stripe.GetDataFragmentCount())}
		for _, diskID := range span.Stripe.GetDiskIds() {
			located.Nodes = append(located.Nodes, view.NodeByDisk(diskID).GetName())
		}
		location.Stripes = append(location.Stripes, located)
	}
	return location, nil
}
