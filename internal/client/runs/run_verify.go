package runs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

// ErrVerificationFailed means that Verify has found differences. It comes with a *RunError that lists them.
var ErrVerificationFailed = errors.New("verification failed")

// VerifyOptions are the options of Verify.
type VerifyOptions struct {
	// Directory, if set, must hold exactly the run's entries and content. Modes and times are not compared.
	Directory string
	// IsQuick compares the stored checksums of the objects instead of reading them.
	IsQuick bool
	// Include and Concurrency are as in DownloadOptions, the rest as in PublishOptions. Globs apply to both sides.
	Include, Exclude []string
	FollowsLinks     bool
	Concurrency      int
	Progress         func(Progress)
}

// verification is the state of one Verify call.
type verification struct {
	client         *Client
	bucket, prefix string
	options        VerifyOptions
	// scan is nil without options.Directory.
	scan *directoryScan
	problemList
}

// Verify reads every object of a published run, and compares it with the size, the checksum and the digests in
// PREFIX/manifest.json. It changes nothing, and reports all differences in one ErrVerificationFailed.
func (c *Client) Verify(ctx context.Context, bucket, prefix string, options VerifyOptions) (RunInfo, error) {
	v := &verification{client: c, bucket: bucket, prefix: prefix, options: options}
	run, err := v.verifyRun(admission.WithoutQueueBound(ctx))
	if err == nil {
		err = newRunError(ErrVerificationFailed, "these entries do not match the manifest", v.problems)
	}
	if err != nil {
		return RunInfo{}, objectio.WrapError("verify", bucket, prefix, err)
	}
	return run, nil
}

// verifyRun adds differences to v.problems. An error means that the result is unknown.
func (v *verification) verifyRun(ctx context.Context) (RunInfo, error) {
	include, includeErr := parseGlobs(v.options.Include)
	exclude, excludeErr := parseGlobs(v.options.Exclude)
	err := errors.Join(includeErr, excludeErr)
	if err != nil {
		return RunInfo{}, err
	}
	manifestKey := joinKey(v.prefix, ManifestName)
	run, err := v.client.readManifestSelection(ctx, v.bucket, manifestKey, objectio.GetOptions{}, include, exclude)
	if err != nil {
		return RunInfo{}, err
	}
	err = checkSelection(run.Manifest, v.options.Include)
	if err != nil {
		return RunInfo{}, err
	}
	if v.options.Directory != "" {
		err = v.scanDirectory(ctx, run.Manifest, include, exclude)
		if err != nil {
			return RunInfo{}, err
		}
	}
	lookup := fileLookup{bucket: v.bucket, directory: joinKey(v.prefix, ""), files: run.Manifest.Files}
	if !v.options.IsQuick {
		lookup.isSelected, lookup.options.LocatesContent = isSmallFile, true
	}
	err = v.client.processStoredFiles(ctx, lookup, v.options.Concurrency, v.options.Progress, v.verifyFile)
	if (err != nil) || (v.scan == nil) || (len(v.problems) > 0) {
		return run, err
	}
	// The caller may delete the directory next.
	v.problems, err = v.scan.scanUntilStable(ctx, v.compareChangedFiles)
	return run, err
}

// scanDirectory sets v.scan, and adds the entries whose type differs from that in the run.
func (v *verification) scanDirectory(ctx context.Context, expected Manifest, include, exclude globSet) error {
	local := localRun{
		directory: v.options.Directory, include: include, exclude: exclude, followsLinks: v.options.FollowsLinks,
		onCacheWait: func(delay time.Duration) { v.client.logCacheWait(v.options.Directory, delay) },
	}
	v.scan = local.newExpectedScan(expected)
	current, err := v.scan.repeatScan(ctx)
	if err != nil {
		return err
	}
	v.problems = current.differences
	return v.scan.settleStates(ctx)
}

// compareChangedFiles is a fileComparer. It requires that v.problems is empty.
func (v *verification) compareChangedFiles(ctx context.Context, changes map[string]stateChange) ([]RunProblem, error) {
	compareFile := func(ctx context.Context, file *ManifestFile) error {
		err := v.recordLocalDifference(ctx, *file)
		if err != nil {
			return err
		}
		return objectio.ConvertError(ctx, ctx.Err(), objectio.ErrUnavailable)
	}
	files := selectChangedFiles(v.scan.manifest.Files, changes)
	err := forEachSelectedFile(ctx, files, v.options.Concurrency, compareFile)
	return v.problems, err
}

func (v *verification) verifyFile(
	ctx context.Context, file *ManifestFile, batched batchedFile, addBytes func(int64),
) error {
	if v.scan != nil {
		err := v.recordLocalDifference(ctx, *file)
		if err != nil {
			return err
		}
	}
	err := v.verifyObject(ctx, *file, batched, addBytes)
	if ctx.Err() != nil {
		return objectio.ConvertError(ctx, ctx.Err(), objectio.ErrUnavailable)
	}
	if errors.Is(err, objectio.ErrVersionChanged) || errors.Is(err, objectio.ErrChecksumMismatch) {
		v.addProblem(file.GetLocalPath(), err)
		return nil
	}
	return err
}

// recordLocalDifference adds the result of verifyLocalFile to v.problems. It fails if no file descriptor is free.
func (v *verification) recordLocalDifference(ctx context.Context, expected ManifestFile) error {
	err := v.verifyLocalFile(ctx, expected)
	if errors.Is(err, objectio.ErrUnavailable) {
		return err
	}
	v.addProblem(expected.GetLocalPath(), err)
	return nil
}

// verifyLocalFile accepts a file that the scan lacks or could not open, since that problem is already recorded.
func (v *verification) verifyLocalFile(ctx context.Context, expected ManifestFile) error {
	state := v.scan.getState(expected.GetLocalPath())
	if state.IsZero() {
		return nil
	}
	local, err := v.scan.describeFile(ctx, expected, selectPresentDigests(expected.Digests))
	if err != nil {
		return err
	}
	err = describeDifference(local, expected)
	if err != nil {
		return fmt.Errorf("the local file differs: %w", err)
	}
	return nil
}

func (v *verification) verifyObject(
	ctx context.Context, expected ManifestFile, batched batchedFile, addBytes func(int64),
) error {
	digests := selectPresentDigests(expected.Digests)
	if batched.isMatched {
		if v.options.IsQuick || (digests == objectio.DigestSelection{}) {
			return nil
		}
		verifier := newContentVerifier(expected, digests)
		_, _ = verifier.Write(batched.content)
		return verifier.checkContent()
	}
	key := joinKey(v.prefix, expected.Path)
	if v.options.IsQuick {
		info, err := v.client.objects.Stat(ctx, v.bucket, key)
		if info.PartCount == 0 {
			return checkRunObject(info, err, expected)
		}
	}
	verifier := newContentVerifier(expected, digests)
	return v.client.readRunFile(ctx, v.bucket, key, verifier, objectio.NewProgressWriter(io.Discard, addBytes))
}
