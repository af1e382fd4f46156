package protocol

import "context"

type runCheckKey struct{}

// WithRunCheck exempts the lookups and listings of ctx from Recovery.has_unchecked_runs.
func WithRunCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, runCheckKey{}, true)
}

// IsRunCheck reports whether ctx descends from WithRunCheck.
func IsRunCheck(ctx context.Context) bool { return ctx.Value(runCheckKey{}) != nil }

// HasUncheckedRuns reports whether the group's latest recovery awaits the check of the runs.
func (g *Group) HasUncheckedRuns() bool { return g.GetRecovery().GetHasUncheckedRuns() }
