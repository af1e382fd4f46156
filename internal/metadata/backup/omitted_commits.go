package backup

// A metadata server that has missed a recovery saves its later replicas in the format of a backup. Such a directory
// extends the backup into which an operator copies it.
// See docs/operations/recovery.md#a-server-returns-with-later-commits.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// OmittedCommitsPrefix starts the name of a directory that SaveReplica writes. The recovery's epoch follows.
const OmittedCommitsPrefix = "omitted-commits-"

// SaveReplica durably adds the rows of the replica in report to the backup at path, unless that has them.
// identity is a manifest without groups. readRows returns the next exported rows, or none at the end.
func SaveReplica(
	fileSystem vfs.FS, path string, identity Manifest, report *protocol.ReplicaReport, readRows func() ([]byte, error),
) (err error) {
	identity.Groups = map[protocol.GroupID]Group{}
	d, err := openDirectory(fileSystem, path, identity)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.lock.Close()) }()
	if d.manifest.Groups[report.GroupId].Index == report.LastIndex {
		return nil
	}
	group, err := d.createFiles(report.GroupId)
	if err == nil {
		group.Snapshot, err = d.writeRows(group.Snapshot, readRows)
	}
	if err != nil {
		return errors.Join(err, d.removeUnlistedFiles())
	}
	group.Index = report.LastIndex
	group.Term = report.LastTerm
	d.changes[report.GroupId] = group
	return d.saveChanges()
}

func (d *directory) writeRows(file File, readRows func() ([]byte, error)) (File, error) {
	writer, err := d.openRecordWriter(file)
	if err != nil {
		return file, err
	}
	for {
		rows, err := readRows()
		if err == nil {
			err = writer.appendRecord(rows)
		}
		if (err != nil) || (len(rows) == 0) {
			return writer.File, errors.Join(err, writer.close())
		}
	}
}

// addOmittedCommits replaces each copy in r by a later one from a subdirectory that SaveReplica has written.
// A saved copy also replaces the generation that has omitted it. Like a survivor, it has no Time.
func (r *Reader) addOmittedCommits() error {
	names, err := r.fileSystem.List(r.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	r.groupDirectories = map[protocol.GroupID]string{}
	for _, name := range names {
		if !strings.HasPrefix(name, OmittedCommitsPrefix) {
			continue
		}
		path := r.fileSystem.PathJoin(r.directory, name)
		saved, err := readManifest(r.fileSystem, path)
		if err != nil {
			return err
		}
		if saved.GenesisID != r.GenesisID {
			return fmt.Errorf("%s has genesis ID %d, expected %d", path, saved.GenesisID, r.GenesisID)
		}
		for groupID, group := range saved.Groups {
			base := r.Groups[groupID]
			isLater := cmp.Or(cmp.Compare(group.Term, base.Term), cmp.Compare(group.Index, base.Index)) > 0
			isOmittedByBase := strings.HasPrefix(name, fmt.Sprintf("%s%d-", OmittedCommitsPrefix, base.RecoveryEpoch))
			if isLater || isOmittedByBase {
				r.Groups[groupID] = group
				r.groupDirectories[groupID] = path
			}
		}
	}
	return nil
}
