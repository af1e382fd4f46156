package statuspage

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const maxShownBuckets = 50

// search is the result of the page's form.
type search struct {
	// Query is a prefix of bucket names, or BUCKET/KEY.
	Query string
	// Buckets holds the largest matches, in descending order of their current and retained bytes.
	Buckets            []admin.BucketUsage
	OmittedBucketCount int
	UsageError         error
	// Location and LocationError are both nil unless Query has a key.
	Location      *admin.Location
	LocationError error
}

// newCaller describes the user of a request that has passed requireLogin.
func newCaller(request *http.Request) *protocol.Caller {
	keyID, _, _ := request.BasicAuth()
	host, _, _ := net.SplitHostPort(request.RemoteAddr)
	return &protocol.Caller{KeyId: keyID, Address: cmp.Or(host, request.RemoteAddr)}
}

func runSearch(ctx context.Context, router *routing.Router, status *admin.Status, request *http.Request) search {
	query := request.URL.Query().Get("find")
	result := search{Query: query}
	name, key, isExactName := strings.Cut(query, "/")
	// Pasted text may have spaces at its ends. A key can end with one, so that is tried first.
	name = strings.TrimSpace(name)
	trimmedKey := strings.TrimRightFunc(key, unicode.IsSpace)
	if trimmedKey != "" {
		result.Location, result.LocationError = status.LocateObject(ctx, router, name, key, newCaller(request))
	}
	if (trimmedKey != key) && (protocol.GetCode(result.LocationError) == protocol.Code_NOT_FOUND) {
		result.Location, result.LocationError = status.LocateObject(ctx, router, name, trimmedKey, newCaller(request))
	}
	view := router.View()
	var buckets []*protocol.Bucket
	for _, bucket := range view.Buckets() {
		isMatch := (bucket.Name == name) || (!isExactName && strings.HasPrefix(bucket.Name, name))
		if isMatch && !bucket.IsDeleted {
			buckets = append(buckets, bucket)
		}
	}
	if len(status.LeaderlessShardIDs) > 0 {
		result.UsageError = fmt.Errorf("%d shards have no leader", len(status.LeaderlessShardIDs))
		return result
	}
	// The buckets are in the order of their IDs, so the requests scan each shard's rows once.
	usages, err := admin.GetBucketUsage(ctx, router, buckets)
	slices.SortFunc(usages, func(a, b admin.BucketUsage) int {
		sizeOrder := cmp.Compare(b.ObjectBytes+b.RetainedBytes, a.ObjectBytes+a.RetainedBytes)
		return cmp.Or(sizeOrder, cmp.Compare(a.Name, b.Name))
	})
	result.Buckets = usages[:min(len(usages), maxShownBuckets)]
	result.OmittedBucketCount = len(usages) - len(result.Buckets)
	result.UsageError = err
	return result
}
