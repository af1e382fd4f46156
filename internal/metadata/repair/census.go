package repair

import (
	"maps"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A census scans all stripes, and reports their codings. It is the evidence on which the control group raises the
// number of failures that the cluster tolerates, and it shows the progress of a re-coding.

// censusSchedule belongs to the goroutine of runCensuses.
type censusSchedule struct {
	// settingsEpoch and rules are those of the latest census. Other ones make the next due at once.
	settingsEpoch uint64
	rules         map[protocol.BucketID]recodeRule
	nextTime      time.Time
	// fenceEpoch is the latest one that this leader has recorded in the log.
	fenceEpoch uint64
}

func (l *leader) runCensuses() {
	var schedule censusSchedule
	for async.Sleep(l.ctx, async.AddJitter(l.topology.Load().getRetryInterval(), 50, 100)) == nil {
		err := l.takeDueCensus(&schedule)
		if err != nil {
			l.logFailure(l.ctx, "census", err)
		}
	}
}

func (l *leader) takeDueCensus(schedule *censusSchedule) error {
	topology := l.topology.Load()
	settings := topology.view.Settings()
	rules := topology.getRecodeRules()
	if !settings.MayHaveEarlierCodings() && (len(rules) == 0) {
		*schedule = censusSchedule{}
		l.updateReport(func(report *protocol.RepairReport) { report.CodingCensus = nil })
		return nil
	}
	isCurrent := (settings.Epoch == schedule.settingsEpoch) && maps.Equal(rules, schedule.rules)
	if isCurrent && time.Now().Before(schedule.nextTime) {
		return nil
	}
	fenceEpoch := settings.StoredCodings.GetFenceEpoch()
	if fenceEpoch > schedule.fenceEpoch {
		err := l.fencePlacements(fenceEpoch, topology.view.Epoch())
		if err != nil {
			return err
		}
		schedule.fenceEpoch = fenceEpoch
	}
	census := &protocol.CodingCensus{
		FenceEpoch: fenceEpoch, SettingsEpoch: settings.Epoch, Bounds: &protocol.CodingBounds{},
	}
	readTime, err := l.scanStripes(l.ctx, func(records []shard.StripeRecord) error {
		for _, record := range records {
			l.addToCensus(census, record, settings)
		}
		return l.ctx.Err()
	})
	if err == nil {
		err = l.confirmLeadership(l.ctx)
	}
	if err != nil {
		return err
	}
	l.updateReport(func(report *protocol.RepairReport) { report.CodingCensus = census })
	schedule.settingsEpoch = settings.Epoch
	schedule.rules = rules
	schedule.nextTime = time.Now().Add(idleTimePerRecodingScan * readTime)
	return nil
}

// fencePlacements makes the shard refuse each stripe that was checked against a map before fenceEpoch.
func (l *leader) fencePlacements(fenceEpoch, mapEpoch uint64) error {
	operation := &protocol.Command_FenceDisks{FenceDisks: &protocol.FenceDisks{MinPlacementEpoch: fenceEpoch}}
	err := l.proposeCommand(l.ctx, &protocol.Command{Operation: operation, PlacementEpoch: mapEpoch})
	// The fence also voids the command of a concurrent count with an earlier map.
	async.Notify(l.countSignal)
	return err
}

// addToCensus includes a retired stripe in the bounds, since readers may still use it.
func (l *leader) addToCensus(census *protocol.CodingCensus, record shard.StripeRecord, settings *protocol.Settings) {
	present := getStripeCoding(record.Stripe)
	bounds := protocol.NewCodingBounds(present.dataCount, present.parityCount)
	bounds.SetSufficientDataCount(max(protocol.ComputeMinRewrittenDataCount(record.Stripe.Size), 1))
	census.Bounds.MergeBounds(bounds)
	census.StripeCount++
	if present.parityCount < settings.ParityFragmentCount {
		census.LowParityCount++
	}
	_, isNeeded := l.findRecoding(record.PackID, record.Stripe)
	if isNeeded && !record.IsRetired {
		census.DueCount++
		census.DueBytes += uint64(record.Stripe.Size)
	}
}
