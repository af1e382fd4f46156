package survival

import (
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// CodingSource is the reason why stripes may have a coding.
type CodingSource int

const (
	// NewStripes get the cluster's coding.
	NewStripes CodingSource = iota
	// RecodedStripes get that of recodes_all_buckets or of a bucket's policy.
	RecodedStripes
	// StoredStripes may have any coding within the bounds that the map records.
	StoredStripes
)

// Coding is a k and an m that stripes have, or will get.
type Coding struct {
	DataCount, ParityCount uint32
	Source                 CodingSource
	// BucketName is set if the coding comes from that bucket's policy.
	BucketName string
}

// CountFragments returns k+m.
func (c Coding) CountFragments() uint32 { return c.DataCount + c.ParityCount }

// Describe returns a clause that says which stripes have the coding.
func (c Coding) Describe() string {
	switch {
	case c.Source == NewStripes:
		return fmt.Sprintf("new stripes would be %d+%d", c.DataCount, c.ParityCount)
	case c.Source == StoredStripes:
		return fmt.Sprintf("stripes of an earlier coding may be %d+%d", c.DataCount, c.ParityCount)
	case c.BucketName != "":
		return fmt.Sprintf("large stripes of bucket %q would be re-coded as %d+%d",
			c.BucketName, c.DataCount, c.ParityCount)
	}
	return fmt.Sprintf("large stripes would be re-coded as %d+%d", c.DataCount, c.ParityCount)
}

// ListConfiguredCodings returns the codings that new and re-coded stripes get. A stripe that is too large for the k of
// its re-coding gets a higher one, so the result has each possible k, from the highest.
func ListConfiguredCodings(settings *protocol.Settings, buckets []*protocol.Bucket) []Coding {
	codings := []Coding{{DataCount: settings.DataFragmentCount, ParityCount: settings.ParityFragmentCount}}
	stored := settings.ComputeStoredBounds()
	addRecoding := func(policy *protocol.RecodePolicy, bucketName string) {
		dataCount, parityCount := policy.ResolveCoding(settings)
		for count := stored.ComputeMaxRecodedDataCount(dataCount); count >= max(dataCount, 1); count-- {
			codings = append(codings, Coding{
				DataCount: count, ParityCount: parityCount, Source: RecodedStripes, BucketName: bucketName,
			})
		}
	}
	if settings.RecodesAllBuckets {
		addRecoding(nil, "")
	}
	for _, bucket := range buckets {
		if (bucket.RecodePolicy != nil) && !bucket.IsDeleted {
			addRecoding(bucket.RecodePolicy, bucket.Name)
		}
	}
	return codings
}

// ListStoredCodings returns every coding within the bounds of the stored stripes, the widest of each m first.
func ListStoredCodings(settings *protocol.Settings) (codings []Coding) {
	bounds := settings.ComputeStoredBounds()
	for parityCount := bounds.MinParityCount; parityCount < bounds.MaxFragmentCount; parityCount++ {
		for dataCount := min(bounds.MaxDataCount, bounds.MaxFragmentCount-parityCount); dataCount > 0; dataCount-- {
			codings = append(codings, Coding{DataCount: dataCount, ParityCount: parityCount, Source: StoredStripes})
		}
	}
	return codings
}

// Space compares the stored fragments with the disks.
type Space struct {
	RequiredBytes uint64
	// CapacitiesByNodeID holds the bytes of fragments for which each storage server has room.
	CapacitiesByNodeID map[protocol.NodeID]uint64
}

// CountPlaceableFragments returns how many fragments of one stripe the placement rule allows in a projection.
func (c *Cluster) CountPlaceableFragments() uint32 {
	return uint32(countPlaceableFragments(c.stripes.holders, c.stripes.rackLimit))
}

func (c *Cluster) canSpread(dataCount, parityCount uint32) bool {
	return placement.CanSpreadOverZones(c.stripes.holders, c.stripes.rackLimit, dataCount, parityCount)
}

// ComputeUsableBytes returns how many of Space.RequiredBytes fit on distinct machines and racks.
func (c *Cluster) ComputeUsableBytes() uint64 {
	stripeWidth := c.settings.DataFragmentCount + c.settings.ParityFragmentCount
	return c.sumUsableBytes(stripeWidth, stripeWidth)
}

// sumUsableBytes assumes full stripes, with at most zoneLimit fragments in a zone. A machine holds at most one fragment
// of each, so the free space of a few large machines, racks or zones does not make up for the others.
func (c *Cluster) sumUsableBytes(stripeWidth, zoneLimit uint32) (totalBytes uint64) {
	shareBytes := (c.space.RequiredBytes + uint64(stripeWidth) - 1) / uint64(stripeWidth)
	machineBytes := map[string]uint64{}
	rackBytes := map[string]uint64{}
	zoneBytes := map[string]uint64{}
	for _, node := range c.stripes.holders {
		usableBytes := min(c.space.CapacitiesByNodeID[node.Id], shareBytes-machineBytes[node.GetMachineOrName()],
			uint64(zoneLimit)*shareBytes-zoneBytes[node.Zone])
		if c.stripes.rackLimit > 0 {
			usableBytes = min(usableBytes, uint64(c.stripes.rackLimit)*shareBytes-rackBytes[node.Rack])
		}
		machineBytes[node.GetMachineOrName()] += usableBytes
		rackBytes[node.Rack] += usableBytes
		zoneBytes[node.Zone] += usableBytes
		totalBytes += usableBytes
	}
	return min(totalBytes, c.space.RequiredBytes)
}

// codingFit says whether the stripes of a coding can be spread over the zones.
type codingFit struct {
	coding    Coding
	canSpread bool
	// missingBytes is the space that the zones lack for that if all data has the coding.
	missingBytes uint64
	// minParityCount is the lowest m from the coding's on with which its k can be spread, or 0.
	minParityCount uint32
}

// computeFits returns nil unless the zone rule is in force.
func (c *Cluster) computeFits() (fits []codingFit) {
	if !c.stripes.spread.IsZoneRuleInForce || (len(c.codings) == 0) {
		return nil
	}
	capacities := placement.CountCapacities(c.stripes.holders, c.stripes.rackLimit, (*protocol.Node).GetZone)
	// Thousands of buckets may share a coding.
	fitsByCounts := map[[2]uint32]codingFit{}
	for _, coding := range c.codings {
		counts := [2]uint32{coding.DataCount, coding.ParityCount}
		fit, isKnown := fitsByCounts[counts]
		if !isKnown {
			fit = c.computeFit(coding, capacities)
			fitsByCounts[counts] = fit
		}
		fit.coding = coding
		fits = append(fits, fit)
	}
	return fits
}

func (c *Cluster) computeFit(coding Coding, capacities placement.Capacities) (fit codingFit) {
	for parityCount := coding.ParityCount; coding.DataCount+parityCount <= protocol.MaxStripeFragments; parityCount++ {
		if capacities.CanSpread(coding.DataCount, parityCount) {
			fit.minParityCount = parityCount
			break
		}
	}
	fit.canSpread = fit.minParityCount == coding.ParityCount
	if fit.canSpread {
		fit.missingBytes = c.space.RequiredBytes - c.sumUsableBytes(coding.CountFragments(), coding.ParityCount)
	}
	return fit
}
