package expiry

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// getMarkerAgeMs returns the age at which a rule removes a delete marker that precedes no version.
// It is positive for every rule that expireVersions applies.
func getMarkerAgeMs(rule *protocol.LifecycleRule) uint64 {
	if rule.RemovesDeleteMarkers {
		return uint64(anyAge.Milliseconds())
	}
	return max(rule.ObjectAgeMs, rule.NoncurrentAgeMs)
}

// expireVersions deletes the due noncurrent versions and delete markers under prefix.
func (p *pass) expireVersions(ctx context.Context, prefix string) error {
	if !p.bucket.RetentionPolicy.RetainsVersions() {
		return nil
	}
	options := objectio.ListVersionsOptions{ListOptions: objectio.ListOptions{Prefix: prefix}}
	selector := versionSelector{pass: p}
	for {
		err := p.admitRequests(ctx, pageRequestCount)
		if err != nil {
			return err
		}
		page, err := p.Client.ListVersionsPage(ctx, p.bucket.Name, options)
		if err != nil {
			return err
		}
		err = removeEntries(ctx, p, selector.selectDueEntries(page), p.deleteVersion)
		if (err != nil) || !page.IsTruncated {
			return err
		}
		for _, entry := range page.Entries {
			options.StartAfter = entry.Key
			options.StartAfterSequence = entry.Sequence
		}
	}
}

// versionSelector consumes the pages of one listing. It selects a delete marker only if the
// key has no older version, since removing the marker could make that version current.
type versionSelector struct {
	*pass
	// trailingMarkers holds up to one page of the due markers that follow the last listed version of one key.
	trailingMarkers []objectio.VersionEntry
}

func (s *versionSelector) selectDueEntries(page objectio.VersionPage) (due []objectio.VersionEntry) {
	for _, entry := range page.Entries {
		if (len(s.trailingMarkers) > 0) && (s.trailingMarkers[0].Key != entry.Key) {
			due = append(due, s.trailingMarkers...)
			s.trailingMarkers = nil
		}
		if entry.IsDeleteMarker {
			if s.isDue(entry.Key, entry.RetiredAt, getMarkerAgeMs) && (len(s.trailingMarkers) < objectio.MaxPageSize) {
				s.trailingMarkers = append(s.trailingMarkers, entry)
			}
			continue
		}
		s.trailingMarkers = nil
		if !entry.IsLatest && s.isDue(entry.Key, entry.RetiredAt, getNoncurrentAgeMs) {
			due = append(due, entry)
		}
	}
	if !page.IsTruncated {
		due = append(due, s.trailingMarkers...)
	}
	return due
}

// deleteVersion spares a version that has become current since the listing, because that changes its Version.
func (p *pass) deleteVersion(ctx context.Context, entry objectio.VersionEntry) error {
	request := &protocol.DeleteVersion{
		Write: p.newWrite(), Condition: &protocol.Condition{IfVersion: entry.Version},
		VersionId: uint64(entry.VersionID),
	}
	getAgeMs := getNoncurrentAgeMs
	if entry.IsDeleteMarker {
		getAgeMs = getMarkerAgeMs
		// An object or another marker may have replaced a marker with the null version ID.
		request.Condition = &protocol.Condition{IfAbsent: true}
		request.MarkerVersion = entry.Version
	}
	operation := &protocol.Command_DeleteVersion{DeleteVersion: request}
	_, err := p.sendRemoval(ctx, &protocol.Command{Key: entry.Key, Operation: operation}, getAgeMs)
	return err
}
