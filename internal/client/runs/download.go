package runs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// DownloadOptions are the options of Download.
type DownloadOptions struct {
	// Wait makes Download wait until the manifest exists and, if that is a copy, until the selected files are stored.
	Wait bool
	// WaitTimeout, if positive, implies Wait and bounds it. The error then matches context.DeadlineExceeded.
	WaitTimeout time.Duration
	// OnMissingFile is called once, with the key of the first file of a copied run that the call waits for.
	OnMissingFile func(key string)
	// Include, unless empty, selects the entries that match one of these globs; see PublishOptions.Exclude.
	// If none does, the error is ErrNotFound.
	Include []string
	// ManifestVersionID, if set, selects a retained version of the manifest, such as that of a deleted run.
	ManifestVersionID objectio.VersionID
	// Concurrency bounds the transfers in flight, each of one file or of up to 64 small ones. 0 selects the default.
	Concurrency int
	// Progress is as in PublishOptions.
	Progress func(Progress)
}

// Download fills directory with exactly the entries that PREFIX/manifest.json describes, or fails with an error that
// names the file, and adds none. The result's Manifest holds the selected entries. It writes nothing
// outside directory and its own hidden staging directory, whatever the manifest says.
// A file that was deleted or overwritten is read from its retained version, if there is one.
//
// The directory must be absent or empty. An absent one appears atomically. An existing one keeps
// its inode and its access rights, and receives its entries once all of them are complete and durable.
//
// If ctx ends, the cluster is unavailable, a read lease expires or the process exits, the staging directory
// remains, and the next call for the same directory on the same host continues it.
func (c *Client) Download(
	ctx context.Context, bucket, prefix, directory string, options DownloadOptions,
) (RunInfo, error) {
	run, err := c.downloadRun(admission.WithoutQueueBound(ctx), bucket, prefix, directory, options)
	if err != nil {
		return RunInfo{}, objectio.WrapError("download", bucket, prefix, objectio.ConvertLocalError(ctx, err))
	}
	return run, nil
}

func (c *Client) downloadRun(
	ctx context.Context, bucket, prefix, directory string, options DownloadOptions,
) (RunInfo, error) {
	include, err := parseGlobs(options.Include)
	if err != nil {
		return RunInfo{}, err
	}
	err = localfile.CheckEmpty(directory)
	if err != nil {
		return RunInfo{}, err
	}
	manifestOptions, err := c.waitForRun(ctx, bucket, prefix, include, options)
	if err != nil {
		return RunInfo{}, err
	}
	manifestKey := joinKey(prefix, ManifestName)
	run, err := c.readManifestSelection(ctx, bucket, manifestKey, manifestOptions, include, nil)
	if err != nil {
		return RunInfo{}, err
	}
	err = checkSelection(run.Manifest, options.Include)
	if err != nil {
		return RunInfo{}, err
	}
	err = checkLocalNames(run.Manifest)
	if err != nil {
		return RunInfo{}, err
	}
	d := &download{client: c, bucket: bucket, prefix: prefix}
	err = localfile.WriteDirectory(ctx, directory, localfile.Content{
		Layout:          buildLayout(run.Manifest),
		IsTransient:     func(err error) bool { return isTransient(objectio.ConvertLocalError(ctx, err)) },
		DescriptorLimit: rpc.GetDescriptorLimit(),
		WriteFiles: func(tree *localfile.Tree) error {
			d.tree = tree
			lookup := fileLookup{
				bucket: bucket, directory: joinKey(prefix, ""), files: run.Manifest.Files, isSelected: d.isBatched,
				options: objectio.LookupBatchOptions{LocatesContent: true},
			}
			return c.processStoredFiles(ctx, lookup, options.Concurrency, options.Progress, d.downloadFile)
		},
	})
	run.TransferredCount = int(d.transferredCount.Load())
	return run, err
}

func isTransient(err error) bool {
	return errors.Is(err, objectio.ErrUnavailable) || errors.Is(err, objectio.ErrUnreadable) ||
		errors.Is(err, objectio.ErrClosed) ||
		errors.Is(err, objectio.ErrReadLeaseExpired) || errors.Is(err, context.Canceled) ||
		errors.Is(err, context.DeadlineExceeded)
}

// checkSelection fails if includeGlobs have left no entry in the selected manifest.
func checkSelection(selected Manifest, includeGlobs []string) error {
	if (len(includeGlobs) > 0) && (selected.countEntries() == 0) {
		return fmt.Errorf("%w: no entry of the run matches %q", objectio.ErrNotFound, includeGlobs)
	}
	return nil
}

// checkLocalNames fails if this operating system reserves or would alter a name, as Windows does with "a:b" or "a.".
func checkLocalNames(manifest Manifest) error {
	var list problemList
	for localPath := range manifest.listEntries() {
		_, err := filepath.Localize(strings.ToValidUTF8(localPath, "_"))
		if err != nil || (runtime.GOOS == "windows" && invalidWindowsPathPattern.MatchString(localPath)) {
			list.addProblem(localPath, errors.New("it is not a valid path on "+runtime.GOOS))
		}
		if localfile.IsReservedPath(localPath) {
			list.addProblem(localPath, errReservedPath)
		}
	}
	return newRunError(objectio.ErrInvalidArgument, "nothing was downloaded, because of these entries", list.problems)
}

// invalidWindowsPathPattern matches what filepath.Localize accepts although Windows cannot create it.
var invalidWindowsPathPattern = regexp.MustCompile(`[<>"|?*\x01-\x1f]|[. ](/|$)`)

// layoutFiles is the localfile.FileList of a manifest.
type layoutFiles struct {
	pathIndex
	files []ManifestFile
}

func (l layoutFiles) CountFiles() int { return len(l.files) }

func (l layoutFiles) FindFile(localPath string) (int, bool) { return l.findIndex(localPath) }

func (l layoutFiles) GetPath(index int) string { return l.files[index].GetLocalPath() }

func (l layoutFiles) GetAttributes(index int) localfile.Attributes {
	attributes, _ := l.files[index].convertAttributes()
	return attributes
}

// buildLayout requires a manifest that decodeManifest has validated.
func buildLayout(manifest Manifest) localfile.Layout {
	layout := localfile.Layout{
		Files:       layoutFiles{manifest.indexList(typeFile), manifest.Files},
		Directories: map[string]localfile.Attributes{},
		LinkTargets: map[string]string{},
	}
	for _, directory := range manifest.Directories {
		layout.Directories[directory.GetLocalPath()], _ = directory.convertAttributes()
	}
	for _, link := range manifest.Links {
		layout.LinkTargets[link.GetLocalPath()] = link.GetLocalTarget()
	}
	return layout
}

// download is the state of one Download call.
type download struct {
	client           *Client
	bucket, prefix   string
	tree             *localfile.Tree
	transferredCount atomic.Int64
}

// isBatched excludes the files of an interrupted call, which may need no request.
func (d *download) isBatched(file *ManifestFile) bool {
	return isSmallFile(file) && !d.tree.IsPartial(file.GetLocalPath())
}

func (d *download) downloadFile(
	ctx context.Context, file *ManifestFile, batched batchedFile, addBytes func(int64),
) error {
	key := joinKey(d.prefix, file.Path)
	if batched.isMatched {
		d.transferredCount.Add(1)
		return objectio.WrapError("download", d.bucket, key, d.tree.WriteContent(file.GetLocalPath(), batched.content))
	}
	err := d.tree.WriteFile(file.GetLocalPath(), func(output *os.File, isPartial bool) error {
		if isPartial {
			err := d.resumeFile(ctx, key, *file, output, addBytes)
			if !errors.Is(err, objectio.ErrVersionChanged) {
				return err
			}
			err = discardContent(output, addBytes)
			if err != nil {
				return err
			}
		}
		return d.fetchFile(ctx, key, newContentVerifier(*file, objectio.DigestSelection{}), output, addBytes)
	})
	return objectio.WrapError("download", d.bucket, key, err)
}

// fetchFile is fetchRemainder from the current version or, if that differs from the manifest, from a retained one.
func (d *download) fetchFile(
	ctx context.Context, key string, verifier *contentVerifier, output *os.File, addBytes func(int64),
) error {
	currentErr := d.fetchRemainder(ctx, key, verifier, output, addBytes)
	if !errors.Is(currentErr, objectio.ErrVersionChanged) {
		return currentErr
	}
	retained, err := d.client.findRetainedFile(ctx, d.bucket, key, verifier.expected, true)
	versionID := retained.VersionID
	if versionID == 0 {
		return cmp.Or(err, currentErr)
	}
	// Every other ErrVersionChanged precedes the first byte.
	if errors.Is(currentErr, errContentDiffers) {
		err = discardContent(output, addBytes)
		if err != nil {
			return err
		}
		verifier = newContentVerifier(verifier.expected, objectio.DigestSelection{})
	}
	verifier.versionID = versionID
	return d.fetchRemainder(ctx, key, verifier, output, addBytes)
}

// resumeFile hashes what output holds, and appends the rest. It fails with errContentDiffers if the result is wrong.
func (d *download) resumeFile(
	ctx context.Context, key string, file ManifestFile, output *os.File, addBytes func(int64),
) error {
	verifier := newContentVerifier(file, objectio.DigestSelection{})
	err := objectio.CopyUntilDone(ctx, objectio.NewProgressWriter(verifier, addBytes), output)
	if err != nil {
		return err
	}
	if verifier.offset >= file.Size {
		return verifier.checkContent()
	}
	return d.fetchFile(ctx, key, verifier, output, addBytes)
}

// fetchRemainder writes the content after verifier.offset to output.
func (d *download) fetchRemainder(
	ctx context.Context, key string, verifier *contentVerifier, output *os.File, addBytes func(int64),
) error {
	err := localfile.WriteWithWriteback(output, func(writer io.Writer) error {
		return d.client.readRunFile(ctx, d.bucket, key, verifier, objectio.NewProgressWriter(writer, addBytes))
	})
	if err == nil {
		d.transferredCount.Add(1)
	}
	return err
}

// discardContent empties output, and takes back the progress up to its offset.
func discardContent(output *os.File, addBytes func(int64)) error {
	offset, err := output.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	addBytes(-offset)
	_, err = output.Seek(0, io.SeekStart)
	if err != nil {
		return err
	}
	return output.Truncate(0)
}
