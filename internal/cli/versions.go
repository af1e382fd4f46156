package cli

import (
	"iter"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
)

const versionIDFlag = "version-id"

type versionResult struct {
	objectResult
	IsLatest       bool      `json:"is_latest"`
	IsDeleteMarker bool      `json:"is_delete_marker"`
	RetiredAt      time.Time `json:"retired_at,omitzero"`
}

func addVersionIDFlag(command *cobra.Command, versionID *client.VersionID, usage string) {
	command.Flags().Func(versionIDFlag, usage, func(text string) (err error) {
		*versionID, err = client.ParseVersionID(text)
		return err
	})
}

// omitNullVersionID keeps the ID out of the results of buckets that retain nothing.
func omitNullVersionID(versionID client.VersionID) client.VersionID {
	if versionID == client.NullVersionID {
		return 0
	}
	return versionID
}

func printEntries[Entry any](entries iter.Seq2[Entry, error], printEntry func(Entry) error) error {
	for entry, err := range entries {
		if err == nil {
			err = printEntry(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *application) printVersionEntry(entry client.VersionEntry) error {
	if entry.IsPrefix {
		return a.printListEntry(entry.ListEntry)
	}
	result := versionResult{
		objectResult: newObjectResult(entry.ObjectInfo),
		IsLatest:     entry.IsLatest, IsDeleteMarker: entry.IsDeleteMarker, RetiredAt: entry.RetiredAt,
	}
	result.VersionID = entry.VersionID
	state := "retained"
	size := strconv.FormatInt(entry.Size, 10)
	if entry.IsDeleteMarker {
		state = "deleted"
		size = "-"
	} else if entry.IsLatest {
		state = "current"
	}
	return a.printResult(result, "%s %10s %14s  %-8s  %s",
		formatTime(entry.ModifiedAt), entry.VersionID, size, state, quoteText(entry.Key))
}
