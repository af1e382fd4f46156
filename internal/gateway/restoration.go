package gateway

import (
	"errors"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// mc names the version that its HEAD of the key has returned, so after an overwrite "mc cp --attr K K" sends the same
// copy as a restoration of that version. But a restoration first selects a noncurrent version, with a HEAD of its ID or
// a listing of versions. A read session keeps the highest version of the key that the reader has selected.

// A multipart copy always sends one more HEAD of the version, so it needs two selections. Each count has its own
// sessions, whose reader has one of these names.
const (
	firstSelection  = "selection 1"
	secondSelection = "selection 2"
)

// needsSelections reports whether the request's sender may restore only the versions that it has selected.
func (c *call) needsSelections() bool {
	return isMinIOClient(c.request.UserAgent()) && !c.Router.View().BucketByName(c.bucket).GetIsRangeGuardDisabled()
}

// selectNamedVersion records a HEAD that has returned info.
func (c *call) selectNamedVersion(info *objectio.ObjectInfo) error {
	if !hasFixedContent(c.versionID) || !c.needsSelections() {
		return nil
	}
	current, err := c.Client.Stat(c.ctx, c.bucket, c.key)
	if ((err != nil) && !errors.Is(err, objectio.ErrNotFound)) || (current.VersionID == c.versionID) {
		return err
	}
	selection := secondSelection
	err = c.checkSelection(firstSelection, c.versionID)
	if errors.Is(err, objectio.ErrPreconditionFailed) {
		selection = firstSelection
	} else if err != nil {
		return err
	}
	readerID := c.identifyReader().computeReaderID(selection)
	return c.Client.OpenVersions(c.ctx, c.bucket, readerID, map[string]uint64{c.key: info.Version})
}

// selectListedVersions records a page of a listing of versions.
func (c *call) selectListedVersions(entries []objectio.VersionEntry) error {
	if !c.needsSelections() {
		return nil
	}
	versionsByKey := map[string]uint64{}
	for index := range entries {
		entry := &entries[index]
		if !entry.IsPrefix && !entry.IsLatest && !entry.IsDeleteMarker {
			versionsByKey[entry.Key] = max(versionsByKey[entry.Key], entry.Version)
		}
	}
	readerID := c.identifyReader().computeReaderID(firstSelection)
	// A grant to list need not allow lookups, so the gateway sends them as a node.
	return c.Client.OpenVersions(protocol.WithCaller(c.ctx, nil), c.bucket, readerID, versionsByKey)
}

// checkRestoration refuses the copy of a noncurrent version to its own key, unless the reader has selected it.
func (c *call) checkRestoration(versionID objectio.VersionID) error {
	switch {
	case !c.needsSelections():
		return nil
	case c.operation.name == "UploadPartCopy":
		return c.checkSelection(secondSelection, versionID)
	}
	return c.checkSelection(firstSelection, versionID)
}

// checkSelection passes an absent version, which the request's own read of it reports.
func (c *call) checkSelection(selection string, versionID objectio.VersionID) error {
	guard := objectio.LookupGuard{Request: &protocol.GuardedLookup{
		ReaderId: c.identifyReader().computeReaderID(selection), Step: protocol.ReadStep_READ_STEP_CHECK_OPENED,
	}}
	_, err := c.Client.StatGuarded(c.ctx, c.bucket, c.key, objectio.StatOptions{VersionID: versionID}, guard)
	if errors.Is(err, objectio.ErrNotFound) {
		return nil
	}
	return err
}
