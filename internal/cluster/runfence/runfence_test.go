package runfence

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestListDirectoriesOmitsThoseTooLongForAManifest(t *testing.T) {
	longest := "a/" + strings.Repeat("b", protocol.MaxKeyBytes-len(ManifestName)-len("a//")) + "/"
	require.Equal(t, []string{"", "a/", longest}, slices.Collect(ListDirectories(longest+"c/d")))
}

func TestDeleterFencesInnermostFirstAndDeletesOutermostFirst(t *testing.T) {
	fences := []string{"fence a/b/manifest.json", "fence a/manifest.json", "fence manifest.json"}
	for name, test := range map[string]struct {
		outerAction           Action
		hasIntent, isModified bool
		expectedCalls         []string
	}{
		"deleted": {
			outerAction:   DeleteManifest,
			expectedCalls: []string{"delete a/manifest.json", "delete a/b/manifest.json", "delete a/b/file"},
		},
		"ignored": {
			outerAction: IgnoreManifest, expectedCalls: []string{"delete a/b/manifest.json", "delete a/b/file"},
		},
		"kept": {outerAction: KeepRun, expectedCalls: []string{"keep for a/manifest.json"}},
		"intent": {
			outerAction: DeleteManifest, hasIntent: true, expectedCalls: []string{"keep for a/manifest.json"},
		},
		"modified": {
			outerAction: DeleteManifest, isModified: true,
			expectedCalls: []string{"delete a/manifest.json", "keep for a/manifest.json"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			var calls []string
			results := map[string]*protocol.FenceResult{
				"manifest.json":     {},
				"a/manifest.json":   {Version: 1, HasIntent: test.hasIntent},
				"a/b/manifest.json": {Version: 2},
			}
			deleter := Deleter{
				Concurrency: 1,
				// The epoch advances with each fence.
				GetMapEpoch: func() uint64 { return uint64(1 + len(calls)) },
				Fence: NewSingleFencer(1, func(_ context.Context, key string) (*protocol.FenceResult, error) {
					calls = append(calls, "fence "+key)
					return results[key], nil
				}),
				SelectAction: func(_ context.Context, manifest Object) (Action, error) {
					return map[uint64]Action{1: test.outerAction, 2: DeleteManifest}[manifest.Version], nil
				},
				Delete: func(_ context.Context, object Object) (bool, error) {
					assert.EqualValues(t, 1, object.NewCondition().FenceMapEpoch)
					calls = append(calls, "delete "+object.Key)
					return !test.isModified, nil
				},
				OnKept: func(_ Object, manifestKey string) { calls = append(calls, "keep for "+manifestKey) },
			}
			require.NoError(t, deleter.DeleteObjects(t.Context(), []Object{{Key: "a/b/file"}}))
			require.Equal(t, slices.Concat(fences, test.expectedCalls), calls)
		})
	}
}
