package protocol

import "context"

type callerKey struct{}

// WithCaller makes a gateway's client send the requests of ctx on behalf of caller.
func WithCaller(ctx context.Context, caller *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the argument of WithCaller, or nil.
func GetCaller(ctx context.Context) *Caller {
	caller, _ := ctx.Value(callerKey{}).(*Caller)
	return caller
}
