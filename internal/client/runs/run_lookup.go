package runs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// MayHaveManifest reports false if manifestKey is known to be absent. A read grant on any key below its directory
// suffices for that, unless the shard's leader runs v0.5.0.
func (c *Client) MayHaveManifest(ctx context.Context, bucket, manifestKey string) (bool, error) {
	err := c.objects.RunWithKey(ctx, "look up", bucket, manifestKey, func(t objectio.Target) error {
		_, err := c.objects.LookUpKey(ctx, t, &protocol.LookupRequest{DetectsAbsentManifest: true}, nil)
		return err
	})
	if errors.Is(err, objectio.ErrNotFound) {
		return false, nil
	}
	if errors.Is(err, objectio.ErrPermissionDenied) {
		return true, nil
	}
	return true, err
}

// FindEnclosingManifests returns the keys of the
// current manifests that list one of keys and are not among them. After an error, the result is partial.
func (c *Client) FindEnclosingManifests(ctx context.Context, bucket string, keys []string) ([]string, error) {
	keys = slices.Sorted(slices.Values(keys))
	var manifestKeys []string
	for index, key := range keys {
		for directory := range runfence.ListDirectories(key) {
			manifestKey := directory + ManifestName
			_, isAmongKeys := slices.BinarySearch(keys, manifestKey)
			// The keys below a directory are adjacent, so only the first of them reads its manifest.
			isVisited := (index > 0) && strings.HasPrefix(keys[index-1], directory)
			if isAmongKeys || isVisited {
				continue
			}
			isListed, err := c.HasListedKey(ctx, bucket, manifestKey, func(listedKey string) bool {
				_, isFound := slices.BinarySearch(keys, listedKey)
				return isFound
			})
			if err != nil {
				return manifestKeys, fmt.Errorf("find the manifests that list %q: %w", key, err)
			}
			if isListed {
				manifestKeys = append(manifestKeys, manifestKey)
			}
		}
	}
	return manifestKeys, nil
}
