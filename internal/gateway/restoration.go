package gateway

import (
	"errors"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// mc names the version that its HEAD of the key has returned, so after an overwrite "mc cp --attr K K" sends the same
// copy as a restoration of that version. But a restoration first selects a noncurrent version, with a HEAD of its ID or
// a listing of versions. A read session keeps the highest version of the key that the reader has selected.

// restorationReaderName separates those sessions from the ones of downloads.
const restorationReaderName = "restoration"

// findRestorerID returns the ID of the request's reader in those sessions, or 0 if its copies need no selection.
func (c *call) findRestorerID() uint64 {
	if !isMinIOClient(c.request.UserAgent()) || c.Router.View().BucketByName(c.bucket).GetIsRangeGuardDisabled() {
		return 0
	}
	return c.identifyReader().computeReaderID(restorationReaderName)
}

// selectNamedVersion records a HEAD that has returned info.
func (c *call) selectNamedVersion(info *objectio.ObjectInfo) error {
	if !hasFixedContent(c.versionID) {
		return nil
	}
	restorerID := c.findRestorerID()
	if restorerID == 0 {
		return nil
	}
	current, err := c.Client.Stat(c.ctx, c.bucket, c.key)
	if ((err != nil) && !errors.Is(err, objectio.ErrNotFound)) || (current.VersionID == c.versionID) {
		return err
	}
	return c.Client.OpenVersions(c.ctx, c.bucket, restorerID, map[string]uint64{c.key: info.Version})
}

// selectListedVersions records a page of a listing of versions.
func (c *call) selectListedVersions(entries []objectio.VersionEntry) error {
	restorerID := c.findRestorerID()
	if restorerID == 0 {
		return nil
	}
	versionsByKey := map[string]uint64{}
	for index := range entries {
		entry := &entries[index]
		if !entry.IsPrefix && !entry.IsLatest && !entry.IsDeleteMarker {
			versionsByKey[entry.Key] = max(versionsByKey[entry.Key], entry.Version)
		}
	}
	// A grant to list need not allow lookups, so the gateway sends them as a node.
	return c.Client.OpenVersions(protocol.WithCaller(c.ctx, nil), c.bucket, restorerID, versionsByKey)
}

// checkRestoration refuses the copy of a noncurrent version to its own key, unless the reader has selected it.
func (c *call) checkRestoration(versionID objectio.VersionID) error {
	restorerID := c.findRestorerID()
	if restorerID == 0 {
		return nil
	}
	access := &protocol.GuardedLookup{ReaderId: restorerID, Step: protocol.ReadStep_READ_STEP_CHECK_OPENED}
	options := objectio.StatOptions{VersionID: versionID}
	_, err := c.Client.StatGuarded(c.ctx, c.bucket, c.key, options, objectio.LookupGuard{Request: access})
	if errors.Is(err, objectio.ErrNotFound) {
		// The read of the source reports that.
		return nil
	}
	return err
}
