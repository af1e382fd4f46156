package bench

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// SteadyStateDuration is the shortest measurement that counts as a steady state.
	SteadyStateDuration = 30 * time.Second
	// shortWarmup is selected for a run that cannot reach a steady state.
	shortWarmup = 2 * time.Second
	// maxAwaitedReclamationDelay limits the selected warmup: until reclamation begins, all written data stays on disk.
	maxAwaitedReclamationDelay = time.Minute
	// s3ReclamationDelay is assumed for an S3 store, whose timers cannot be queried.
	s3ReclamationDelay = 5 * time.Second
)

// queryReclamationDelay returns the time after which the store reclaims both replaced and abandoned writes.
func (g *generator) queryReclamationDelay() (time.Duration, error) {
	if len(g.S3.Endpoints) > 0 {
		return s3ReclamationDelay, nil
	}
	router, err := g.newRouter()
	if err != nil {
		return 0, err
	}
	defer router.Close()
	ctx, cancel := context.WithTimeout(g.ctx, g.getRequestTimeout())
	defer cancel()
	view, err := router.WaitForView(ctx, 1)
	if err != nil {
		return 0, fmt.Errorf("read the cluster's settings: %w", err)
	}
	return max(view.Settings().StageTimeout(), view.Settings().ReadLease()), nil
}

// selectWarmup returns a warmup that covers the ramp and reclamationDelay, so that reclamation has its full rate.
func selectWarmup(duration, reclamationDelay time.Duration) time.Duration {
	if (duration < SteadyStateDuration) || (reclamationDelay > maxAwaitedReclamationDelay) {
		return shortWarmup
	}
	return max(shortWarmup, reclamationDelay+min(reclamationDelay, maxRampDuration))
}

// checkSteadyState adds a warning to the report if a phase does not measure a steady state.
func (g *generator) checkSteadyState(warmup, duration time.Duration) {
	if duration < SteadyStateDuration {
		g.addWarning("not a steady state: the duration is %s, expected at least %s", duration, SteadyStateDuration)
	}
	if warmup < g.reclamationDelay {
		g.addWarning("not a steady state: the warmup is %s, but stage_timeout and read_lease delay reclamation by %s",
			warmup, g.reclamationDelay)
	}
}

func (g *generator) addWarning(format string, arguments ...any) {
	warning := fmt.Sprintf(format, arguments...)
	if !slices.Contains(g.report.Warnings, warning) {
		g.report.Warnings = append(g.report.Warnings, warning)
	}
}
