package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const lockFileName = "backup.lock"

// recordFilePattern matches the only files that a backup removes.
var recordFilePattern = regexp.MustCompile(`^(control|shard-\d{4})-[0-9a-f]{16}\.(snapshot|log)$`)

// directory is a backup directory that is locked for writing. It is safe for concurrent use.
type directory struct {
	fileSystem filesystem.PrivateFS
	path       string
	lock       io.Closer
	hasChanges chan struct{}

	mutex sync.Mutex
	// manifest is durable. Its map is replaced, never modified.
	manifest Manifest
	// changes holds the groups for the next manifest, and changesSaved is closed once that is durable.
	changes      map[protocol.GroupID]Group
	changesSaved chan struct{}
}

// openDirectory creates or resumes the backup of the cluster that identity, a manifest without groups, describes.
func openDirectory(fileSystem vfs.FS, path string, identity Manifest) (*directory, error) {
	d := &directory{
		fileSystem: filesystem.PrivateFS{FS: fileSystem}, path: path,
		hasChanges: make(chan struct{}, 1), changes: map[protocol.GroupID]Group{}, changesSaved: make(chan struct{}),
	}
	err := d.prepare()
	if err != nil {
		return nil, err
	}
	d.lock, err = fileSystem.Lock(d.getPath(lockFileName))
	if filesystem.IsLocked(err) {
		return nil, fmt.Errorf("another backup is writing to %s", path)
	}
	if err != nil {
		return nil, err
	}
	err = d.loadManifest(identity)
	if err == nil {
		err = d.removeUnlistedFiles()
	}
	if err == nil {
		// This repairs a damaged file of the manifest, and a mirror that is missing or behind.
		err = writeManifest(d.fileSystem, d.path, d.manifest)
	}
	if err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

func (d *directory) getPath(name string) string { return d.fileSystem.PathJoin(d.path, name) }

// prepare creates the directory and restricts it to its owner. It refuses one that serves another purpose.
func (d *directory) prepare() error {
	names, err := d.fileSystem.List(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return filesystem.CreateDirectory(d.fileSystem, d.path)
	}
	if err != nil {
		return err
	}
	hasManifest := slices.Contains(names, manifestFileName)
	for _, name := range names {
		if !hasManifest && !slices.Contains([]string{"lost+found", lockFileName, manifestFileName + ".tmp"}, name) {
			return fmt.Errorf("%s holds %q but no %s: expected a backup or an empty directory",
				d.path, name, manifestFileName)
		}
	}
	return d.fileSystem.RestrictDirectory(d.path)
}

// loadManifest needs no free space if the manifest exists, because the unlisted files may have filled the disk.
func (d *directory) loadManifest(identity Manifest) (err error) {
	d.manifest, err = readManifest(d.fileSystem, d.path)
	if errors.Is(err, fs.ErrNotExist) {
		d.manifest = identity
		return writeManifest(d.fileSystem, d.path, d.manifest)
	}
	if err != nil {
		return err
	}
	if (d.manifest.ClusterID != identity.ClusterID) || (d.manifest.GenesisID != identity.GenesisID) {
		return fmt.Errorf("%s is a backup of cluster %q with genesis ID %d, but this is cluster %q with genesis ID %d",
			d.path, d.manifest.ClusterID, d.manifest.GenesisID, identity.ClusterID, identity.GenesisID)
	}
	// A killed backup may have left a manifest whose rename is not durable, and files are removed on its authority.
	return filesystem.SyncDirectory(d.fileSystem, d.path)
}

// removeUnlistedFiles removes the unfinished and the replaced copies that an interrupted backup has left.
func (d *directory) removeUnlistedFiles() error {
	isListed := map[string]bool{mirrorMarkerName: true}
	for _, group := range d.manifest.Groups {
		isListed[group.Snapshot.Name] = true
		isListed[group.Log.Name] = true
	}
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return err
	}
	return d.removeFiles(slices.DeleteFunc(names, func(name string) bool { return isListed[name] })...)
}

// removeFiles ignores the names that are not those of existing record files.
func (d *directory) removeFiles(names ...string) error {
	for _, name := range names {
		if !recordFilePattern.MatchString(name) {
			continue
		}
		err := d.fileSystem.Remove(d.getPath(name))
		if (err != nil) && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// createFiles durably creates the empty files of a new copy.
func (d *directory) createFiles(groupID protocol.GroupID) (Group, error) {
	stem := fmt.Sprintf("%s-%016x", formatGroupName(groupID), rand.Uint64())
	group := Group{Snapshot: File{Name: stem + ".snapshot"}, Log: File{Name: stem + ".log"}}
	for _, name := range group.listFileNames() {
		file, err := d.fileSystem.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil {
			return group, err
		}
	}
	return group, filesystem.SyncDirectory(d.fileSystem, d.path)
}

func (d *directory) openRecordWriter(file File) (*recordWriter, error) {
	output, err := d.fileSystem.OpenReadWrite(d.getPath(file.Name), vfs.WriteCategoryUnspecified)
	return &recordWriter{output: output, File: file}, err
}

// checkSizes returns ErrCorrupt if a file of the group is missing, truncated or unreadable.
func (d *directory) checkSizes(group Group) error {
	for _, file := range []File{group.Snapshot, group.Log} {
		info, err := d.fileSystem.Stat(d.getPath(file.Name))
		if errors.Is(err, fs.ErrNotExist) || ((err == nil) && (info.Size() < file.SizeBytes)) {
			return fmt.Errorf("%w: %s is missing or truncated", ErrCorrupt, file.Name)
		}
		if err != nil {
			return classifyFileError(err)
		}
	}
	return nil
}

// newReader returns a reader of the latest durable manifest.
func (d *directory) newReader() *Reader {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Reader{Manifest: d.manifest, fileSystem: d.fileSystem, directory: d.path}
}

// archiveCopy returns the path of a subdirectory that is a backup with the group's durable copy. A new archive holds
// every group, so one serves all the groups that a rollback has affected.
func (d *directory) archiveCopy(groupID protocol.GroupID) (string, error) {
	// The mutex keeps saveChanges from removing the files of d.manifest.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for sequence := 1; ; sequence++ {
		path := d.getPath(fmt.Sprint("lost-commits-", sequence))
		archived, err := readManifest(d.fileSystem, path)
		if errors.Is(err, fs.ErrNotExist) {
			return path, d.writeArchiveLocked(path)
		}
		if err != nil {
			return path, err
		}
		if archived.Groups[groupID].Log == d.manifest.Groups[groupID].Log {
			return path, filesystem.SyncDirectory(d.fileSystem, path)
		}
	}
}

// writeArchiveLocked writes the manifest last, and replaces the files of an interrupted call.
func (d *directory) writeArchiveLocked(path string) error {
	err := filesystem.CreateDirectory(d.fileSystem, path)
	if err != nil {
		return err
	}
	for _, group := range d.manifest.Groups {
		for _, name := range group.listFileNames() {
			targetPath := d.fileSystem.PathJoin(path, name)
			err = d.fileSystem.Remove(targetPath)
			if (err == nil) || errors.Is(err, fs.ErrNotExist) {
				err = vfs.LinkOrCopy(d.fileSystem, d.getPath(name), targetPath)
			}
			if (err != nil) && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	err = filesystem.SyncDirectory(d.fileSystem, path)
	if err != nil {
		return err
	}
	return writeManifest(d.fileSystem, path, d.manifest)
}

// commitGroup returns once a durable manifest names group, whose files must be synced. It needs runManifestWriter.
func (d *directory) commitGroup(ctx context.Context, groupID protocol.GroupID, group Group) error {
	d.mutex.Lock()
	d.changes[groupID] = group
	saved := d.changesSaved
	d.mutex.Unlock()
	async.Notify(d.hasChanges)
	select {
	case <-saved:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// runManifestWriter saves the changes of commitGroup, at most once in minInterval, until ctx ends or a write fails.
func (d *directory) runManifestWriter(ctx context.Context, minInterval time.Duration) error {
	for {
		select {
		case <-d.hasChanges:
		case <-ctx.Done():
			return nil
		}
		err := d.saveChanges()
		if err != nil {
			return err
		}
		_ = async.Sleep(ctx, minInterval)
	}
}

func (d *directory) saveChanges() error {
	d.mutex.Lock()
	manifest := d.manifest
	changes := d.changes
	saved := d.changesSaved
	d.changes = map[protocol.GroupID]Group{}
	d.changesSaved = make(chan struct{})
	d.mutex.Unlock()

	manifest.Groups = maps.Clone(manifest.Groups)
	var replacedNames []string
	for groupID, group := range changes {
		previous := manifest.Groups[groupID]
		if previous.Snapshot.Name != group.Snapshot.Name {
			replacedNames = append(replacedNames, previous.listFileNames()...)
		}
		manifest.Groups[groupID] = group
	}
	err := writeManifest(d.fileSystem, d.path, manifest)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	d.manifest = manifest
	d.mutex.Unlock()
	close(saved)
	return d.removeFiles(replacedNames...)
}
