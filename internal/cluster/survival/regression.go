package survival

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
)

// FindRegression returns what a projection no longer survives after a change, or "". The two assessments must list the
// same stored codings. It accepts a lower count of machines only as far as the settings of after ask for it.
func FindRegression(before, after *Cluster) string {
	previous := before.Assess()
	updated := after.Assess()
	settings := after.settings
	if previous.IsZoneRuleInForce && !updated.IsZoneRuleInForce {
		return describeUnspreadCoding(Coding{
			DataCount: settings.DataFragmentCount, ParityCount: settings.ParityFragmentCount,
		})
	}
	if previous.keepsMajoritiesInZones && !updated.keepsMajoritiesInZones {
		return "the loss of one zone would cost metadata groups their majority"
	}
	// A rack may come to depend on the zone rule, which does not bound a coding that cannot be spread.
	isUnfit := func(fit codingFit) bool { return !fit.canSpread || (fit.missingBytes > 0) }
	losesRackBound := (previous.Rack != nil) && previous.Rack.KeepsReads && before.boundsRacks() && !after.boundsRacks()
	if losesRackBound && slices.ContainsFunc(updated.fits, isUnfit) {
		return "the cluster would not survive the loss of a rack, since some stripes cannot be spread over the zones"
	}
	// A drain can put the zone rule in force, but it chooses no coding.
	if !previous.IsZoneRuleInForce && (before.settings == settings) {
		updated.fits = nil
	}
	return cmp.Or(
		findFitRegression(previous.fits, updated.fits),
		findDomainRegression(zoneLevel, previous.Zone, updated.Zone),
		findDomainRegression(rackLevel, previous.Rack, updated.Rack),
		findCountRegression("storage", min(previous.StorageMachineCount, int(settings.ParityFragmentCount)),
			updated.StorageMachineCount),
		findCountRegression("metadata", min(previous.MetadataMachineCount, int(settings.ReplicaCount-1)/2),
			updated.MetadataMachineCount),
	)
}

// boundsRacks reports whether the placement rule alone lets every stripe survive the loss of a rack.
func (c *Cluster) boundsRacks() bool {
	return rackLevel.findFatalDomain(c.servers, func(isLost NodeFilter) bool {
		return c.stripes.countMissingFragments(isLost) <= c.stripes.parityCount
	}) == nil
}

func describeUnspreadCoding(coding Coding) string {
	return fmt.Sprintf("%s, which does not fit with at most %d fragments in each zone, so they would not survive "+
		"the loss of one", coding.Describe(), coding.ParityCount)
}

// findFitRegression compares each coding separately, so that one which has never fitted hides no other.
// A coding that is new, or newly under the zone rule, must fit unless it is only that of stored stripes.
func findFitRegression(previousFits, updatedFits []codingFit) string {
	fitsByCoding := map[Coding]codingFit{}
	for _, fit := range previousFits {
		fitsByCoding[fit.coding] = fit
	}
	for _, fit := range updatedFits {
		previous, isKnown := fitsByCoding[fit.coding]
		if !previous.canSpread && (isKnown || (fit.coding.Source == StoredStripes)) {
			continue
		}
		// A re-coding does not cause the shortage that the cluster's coding, which is listed first, already has.
		if !isKnown && (fit.coding.Source == RecodedStripes) && (len(previousFits) > 0) {
			previous = previousFits[0]
		}
		switch {
		case !fit.canSpread && (fit.coding.Source == RecodedStripes) && (fit.minParityCount > 0):
			return fmt.Sprintf("%s; the coding %d+%d would fit",
				describeUnspreadCoding(fit.coding), fit.coding.DataCount, fit.minParityCount)
		case !fit.canSpread:
			return describeUnspreadCoding(fit.coding)
		case fit.missingBytes > previous.missingBytes:
			return fmt.Sprintf("%s, and the zones lack %s to hold the data with at most %d fragments in each, "+
				"so stripes would not survive the loss of one",
				fit.coding.Describe(), humanize.IBytes(fit.missingBytes), fit.coding.ParityCount)
		}
	}
	return ""
}

func findDomainRegression(l level, previous, updated *Domain) string {
	switch {
	case (previous == nil) || (updated == nil):
	case previous.KeepsReads && !updated.KeepsReads:
		return fmt.Sprintf("the cluster would not survive the loss of a %s, since %s", l.name, updated.Obstacle)
	case (previous.RequiredLabel != "") && !updated.KeepsReads && (updated.RequiredLabel == ""):
		return fmt.Sprintf("the cluster would no longer survive the loss of each %s but %q",
			l.name, previous.RequiredLabel)
	case previous.KeepsWrites && !updated.KeepsWrites:
		return fmt.Sprintf("puts would not survive the loss of a %s, since %s", l.name, updated.Obstacle)
	}
	return ""
}

func findCountRegression(role string, expectedCount, machineCount int) string {
	if machineCount >= expectedCount {
		return ""
	}
	return fmt.Sprintf("reads would survive the loss of only %d %s machines instead of %d",
		machineCount, role, expectedCount)
}
