package protocol

import "context"

type currentMapKey struct{}

// WithCurrentMap makes a bucket query fail instead of answering from the cached map.
func WithCurrentMap(ctx context.Context) context.Context {
	return context.WithValue(ctx, currentMapKey{}, true)
}

// RequiresCurrentMap reports whether ctx derives from WithCurrentMap.
func RequiresCurrentMap(ctx context.Context) bool { return ctx.Value(currentMapKey{}) != nil }
