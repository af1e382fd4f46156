package bench

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

const (
	maxRate = 1e8
	// maxRampDuration limits the part of the warmup in which the rate rises from 0.
	maxRampDuration = 10 * time.Second
)

// Step is an interval of an open loop with a constant rate, in operations per second over all generators.
type Step struct {
	Duration time.Duration
	Rate     float64
}

// Schedule is the consecutive steps of an open loop. As a flag value it is DURATION:RATE[,DURATION:RATE]...
type Schedule []Step

// Set implements pflag.Value. Durations must be whole seconds, because results are binned by the second.
func (s *Schedule) Set(text string) error {
	var steps Schedule
	for field := range strings.SplitSeq(text, ",") {
		durationText, rateText, _ := strings.Cut(field, ":")
		duration, err := time.ParseDuration(durationText)
		if (err != nil) || (duration <= 0) || (duration%time.Second != 0) {
			return fmt.Errorf("step %q has duration %q, expected whole seconds, as in 10s:5000", field, durationText)
		}
		rate, err := strconv.ParseFloat(rateText, 64)
		if (err != nil) || !isValidRate(rate) {
			return fmt.Errorf("step %q has rate %q, expected above 0 and at most %.0f", field, rateText, maxRate)
		}
		steps = append(steps, Step{Duration: duration, Rate: rate})
	}
	*s = steps
	return nil
}

func (s Schedule) String() string {
	var fields []string
	for _, step := range s {
		fields = append(fields, fmt.Sprintf("%s:%g", step.Duration, step.Rate))
	}
	return strings.Join(fields, ",")
}

// Type implements pflag.Value.
func (Schedule) Type() string { return "steps" }

// isValidRate is false for NaN.
func isValidRate(rate float64) bool { return (rate > 0) && (rate <= maxRate) }

func (s Schedule) getDuration() (total time.Duration) {
	for _, step := range s {
		total += step.Duration
	}
	return total
}

// getRate returns the rate at offset from the start of the warmup. The warmup ramps up to the first
// step's rate, so that the clients do not open all their connections at the same instant.
func (s Schedule) getRate(offset, warmup time.Duration) float64 {
	rampDuration := min(warmup/2, maxRampDuration)
	if offset < rampDuration {
		return s[0].Rate * float64(offset) / float64(rampDuration)
	}
	stepEnd := warmup
	for _, step := range s {
		stepEnd += step.Duration
		if offset < stepEnd {
			return step.Rate
		}
	}
	return 0
}

// generateArrivals yields one generator's Poisson arrival times, as offsets from the start of the warmup.
// It thins a process of the highest rate, which is exact across changes of the rate.
func (s Schedule) generateArrivals(warmup time.Duration, generatorCount int) iter.Seq[time.Duration] {
	var highestRate float64
	for _, step := range s {
		highestRate = max(highestRate, step.Rate)
	}
	meanGap := float64(time.Second) * float64(generatorCount) / highestRate
	end := float64(warmup + s.getDuration())
	return func(yield func(time.Duration) bool) {
		for offset := rand.ExpFloat64() * meanGap; offset < end; offset += rand.ExpFloat64() * meanGap {
			if rand.Float64()*highestRate >= s.getRate(time.Duration(offset), warmup) {
				continue
			}
			shouldContinue := yield(time.Duration(offset))
			if !shouldContinue {
				return
			}
		}
	}
}
