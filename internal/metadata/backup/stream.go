package backup

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// StreamGroup passes a group's copy on in chunks, which the callbacks must not retain: first its rows, as for
// multiraft.WriteExportedRows, and then its log, as for multiraft.ApplyExportedEntries. The result is as for
// MaterializeGroup.
func (r *Reader) StreamGroup(
	ctx context.Context, groupID protocol.GroupID, consumeRows, consumeEntries func([]byte) error,
) (Group, error) {
	files, err := r.openGroup(groupID)
	if err != nil {
		return Group{}, err
	}
	defer files.close()
	err = readRecords(ctx, files.snapshot, files.group.Snapshot, consumeRows)
	if err != nil {
		return Group{}, err
	}
	return files.group, readRecords(ctx, files.log, files.group.Log, consumeEntries)
}
