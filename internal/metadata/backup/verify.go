package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxReportedErrors bounds the groups that one error describes.
const maxReportedErrors = 10

// Verify checks that the backup holds every group, and reads and verifies all of their records. It calls onProgress
// with the size of each. Its error names the groups that are missing or damaged.
func (r *Reader) Verify(ctx context.Context, onProgress func(byteCount int64)) error {
	failures := []error{verifyManifestFiles(r.fileSystem, r.directory)}
	for _, groupID := range r.listGroupIDs() {
		failures = append(failures, r.VerifyGroup(ctx, groupID, onProgress))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	err := joinGroupErrors(failures)
	if err != nil {
		return err
	}
	_, err = r.ReadMap(ctx)
	return err
}

// VerifyGroup is Verify for the files of one group. The error for a damaged one matches ErrCorrupt.
func (r *Reader) VerifyGroup(ctx context.Context, groupID protocol.GroupID, onProgress func(byteCount int64)) error {
	files, err := r.openGroup(groupID)
	if err != nil {
		return err
	}
	defer files.close()
	countRecord := func(payload []byte) error {
		onProgress(recordHeaderBytes + int64(len(payload)))
		return nil
	}
	err = readRecords(ctx, files.snapshot, files.group.Snapshot, countRecord)
	if err != nil {
		return err
	}
	return readRecords(ctx, files.log, files.group.Log, countRecord)
}

// joinGroupErrors joins the first maxReportedErrors of the errors that are not nil, and counts the others.
func joinGroupErrors(results []error) error {
	failures := slices.DeleteFunc(results, func(err error) bool { return err == nil })
	omittedCount := len(failures) - maxReportedErrors
	if omittedCount > 0 {
		failures = append(failures[:maxReportedErrors], fmt.Errorf("%d more groups have failed", omittedCount))
	}
	return errors.Join(failures...)
}
