package client_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// storeEmptyRecord opens the intent of prefix, and stores a commit record without files.
func storeEmptyRecord(ctx context.Context, objects *objectio.Client, prefix string) error {
	return storeRecord(ctx, objects, prefix, &protocol.CommitRecordContent{MarkerId: 1})
}

// storeRecord is storeEmptyRecord with content.
func storeRecord(
	ctx context.Context, objects *objectio.Client, prefix string, content *protocol.CommitRecordContent,
) error {
	upload, err := objects.OpenRunUpload(ctx, bucket, prefix)
	if err != nil {
		return err
	}
	return objects.RunWithKey(ctx, "record", bucket, prefix+"manifest.json", func(target objectio.Target) error {
		command := &protocol.Command{Operation: &protocol.Command_OpenIntent{OpenIntent: &protocol.OpenIntent{}}}
		result, err := objects.ProposeCommand(ctx, target, command, objectio.ErrUnavailable)
		if err != nil {
			return err
		}
		intent := objectio.NewIntentCondition(result.IntentIndex, 0)
		return upload.RecordCommit(ctx, content, 1, intent)
	})
}

// After the kill, the listing is redirected, and one server leads two shards with more than one page of records.
func TestRemovalDiscardsSeveralPagesOfCommitRecords(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		const recordCount = 2 * protocol.MaxListEntries
		objects := f.store.GetObjectClient()
		var recorders errgroup.Group
		recorders.SetLimit(64)
		for index := range recordCount {
			recorders.Go(func() error { return storeEmptyRecord(f.ctx, objects, fmt.Sprintf("year/%d/", index)) })
		}
		require.NoError(t, recorders.Wait())
		f.ListNodes(config.RoleMetadata)[0].Kill()
		ids, err := objects.ListCommitRecords(f.ctx, bucket, "year/")
		require.NoError(t, err)
		require.Len(t, ids, recordCount)
		_, err = f.store.DeletePrefix(f.ctx, bucket, "year", client.DeletePrefixOptions{})
		require.NoError(t, err)
		ids, err = objects.ListCommitRecords(f.ctx, bucket, "year/")
		require.NoError(t, err)
		require.Empty(t, ids)
	})
}
