package runs

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// PublishInPlaceOptions are the options of PublishInPlace.
type PublishInPlaceOptions struct {
	// Exclude is as in PublishOptions. The omitted objects stay below the prefix, and stay mutable.
	Exclude []string
	// Digests adds hashes of each file to the manifest, which needs a read of every object.
	Digests objectio.DigestSelection
	// IsDryRun only checks the listing. The result's Manifest has the entries, without hashes.
	IsDryRun bool
	// Concurrency, Progress and OnWait are as in PublishOptions.
	Concurrency int
	Progress    func(Progress)
	OnWait      func()
}

// inPlacePublication is the state of one PublishInPlace call.
type inPlacePublication struct {
	// publisher has the steps that need no local files. Its scan holds the entries of the first listing.
	publisher *publication
	exclude   globSet
	// objects corresponds to the publisher's files, and directoryObjects holds the other objects of the first listing,
	// by path. No later try lists others, since a removal that has interrupted the first one leaves a part of the run.
	objects          []listedObject
	directoryObjects map[string]ManifestFile
}

// listedObject is what the entry of a file lacks of its object.
type listedObject struct {
	versionID   objectio.VersionID
	isMultipart bool
}

// PublishInPlace makes a run of the objects below PREFIX/, such as those of an S3 tool, and writes only the manifest.
// The run lists exactly the objects that the prefix has held during the call, and makes them immutable.
// It reads each multipart object, whose stored checksum is not that of its content. A create grant suffices.
// An empty object whose key ends with a slash becomes a directory. Repeating the call succeeds.
//
// It fails with ErrFileChanged if an object is added, replaced or deleted during the call, or if a multipart upload is
// unfinished. It fails with ErrUnavailable during a Publish to the same or an overlapping prefix, and for
// stage_timeout after an interrupted one. It fails with ErrPreconditionFailed if the prefix has a manifest of other
// files, and with ErrVersionChanged if a file was deleted beside the commit.
// It lists the keys that cannot be paths in a *RunError.
func (c *Client) PublishInPlace(
	ctx context.Context, bucket, prefix string, options PublishInPlaceOptions,
) (RunInfo, error) {
	ctx = admission.WithoutQueueBound(ctx)
	p := &inPlacePublication{publisher: &publication{client: c, bucket: bucket, prefix: prefix, isInPlace: true}}
	p.publisher.options = PublishOptions{
		Digests: options.Digests, Concurrency: options.Concurrency, Progress: options.Progress, OnWait: options.OnWait,
	}
	err := p.planRun(ctx, options.Exclude)
	if err != nil {
		return RunInfo{}, objectio.WrapError("publish", bucket, prefix, err)
	}
	run := newRunInfo(p.publisher.manifest, objectio.ObjectInfo{Bucket: bucket, Key: joinKey(prefix, ManifestName)})
	if options.IsDryRun {
		for index := range run.Manifest.Files {
			run.Manifest.Files[index].Checksum = objectio.Checksum{}
		}
		return run, nil
	}
	run, err = p.publishRun(ctx)
	if err != nil {
		return RunInfo{}, objectio.WrapError("publish", bucket, prefix, err)
	}
	return run, nil
}

func (p *inPlacePublication) publishRun(ctx context.Context) (run RunInfo, err error) {
	publisher := p.publisher
	err = publisher.checkFormatSupport(ctx)
	if err != nil {
		return RunInfo{}, err
	}
	// This refuses a foreign manifest.json or a removed run before hours of reads.
	_, _, err = p.findPublishedRun(ctx)
	if err != nil {
		return RunInfo{}, err
	}
	options := publisher.options
	err = processFiles(ctx, publisher.manifest.Files, options.Concurrency, options.Progress, p.hashObject)
	if err != nil {
		return RunInfo{}, err
	}
	// A writer that is still active is detected before any of its objects becomes immutable.
	err = p.checkUnchanged(ctx)
	if err != nil {
		return RunInfo{}, err
	}
	err = publisher.client.retryCommit(ctx, func() (err error) {
		run, err = p.commitRun(ctx)
		return err
	})
	if err != nil {
		return RunInfo{}, err
	}
	return run, publisher.finishCommittedRun(ctx, run.ManifestInfo)
}

// findPublishedRun fails if the manifest's key can never hold the run.
func (p *inPlacePublication) findPublishedRun(ctx context.Context) (_ RunInfo, isFound bool, _ error) {
	run, err := p.publisher.readPublishedRun(ctx)
	switch {
	case errors.Is(err, objectio.ErrNotFound):
		return RunInfo{}, false, p.publisher.checkNoRemovedRun(ctx)
	case errors.Is(err, objectio.ErrInvalidManifest) && !errors.Is(err, errLaterFormat):
		return RunInfo{}, false, fmt.Errorf("%w; if it is a file of the run, move it to the key %q",
			err, joinKey(p.publisher.prefix, escapedManifestName))
	}
	return run, err == nil, err
}

// getObject returns the listed object of one of the publisher's files.
func (p *inPlacePublication) getObject(file *ManifestFile) (_ objectio.ObjectInfo, isMultipart bool) {
	index, _ := p.publisher.scan.fileIndex.findEncodedPath(file.Path)
	info := objectio.ObjectInfo{
		Bucket: p.publisher.bucket, Key: joinKey(p.publisher.prefix, file.Path), Version: file.Version,
		VersionID: p.objects[index].versionID,
	}
	return info, p.objects[index].isMultipart
}

// hashObject completes the entry of a file. It reads the object unless the listing has all that the entry needs.
func (p *inPlacePublication) hashObject(ctx context.Context, file *ManifestFile, addBytes func(int64)) error {
	info, isMultipart := p.getObject(file)
	digests := p.publisher.options.Digests
	if !isMultipart && (digests == objectio.DigestSelection{}) {
		return nil
	}
	options := objectio.GetOptions{IfVersion: info.Version}
	reader, err := p.publisher.client.objects.Get(ctx, info.Bucket, info.Key, options)
	if errors.Is(err, objectio.ErrNotFound) || errors.Is(err, objectio.ErrPreconditionFailed) {
		return newObjectChangedError(info.Key, "replaced or deleted")
	}
	if err != nil {
		return err
	}
	defer reader.Close()
	hashes := newContentVerifier(*file, digests)
	_, err = reader.WriteTo(objectio.NewProgressWriter(hashes, addBytes))
	file.Checksum = hashes.hasher.Sum128().Bytes()
	file.Digests = hashes.digester.GetDigests()
	return err
}

// commitRun is one try to create the run, or to confirm the published one.
func (p *inPlacePublication) commitRun(ctx context.Context) (RunInfo, error) {
	publisher := p.publisher
	run, isPublished, err := p.findPublishedRun(ctx)
	if err != nil {
		return RunInfo{}, err
	}
	publisher.resetRecoveryView(ctx)
	if isPublished {
		return p.confirmRun(ctx, run)
	}
	createRun := func(condition objectio.Condition) error {
		_, err := publisher.waitForOverlappingRuns(ctx)
		if err == nil {
			err = p.protectObjects(ctx)
		}
		if err == nil {
			run, err = publisher.commitManifest(ctx, condition, skipCheck)
		}
		return err
	}
	key := joinKey(publisher.prefix, ManifestName)
	holderID := rand.Uint64() | 1
	publisher.hasLostRace = false
	err = publisher.client.runWithClaimedIntent(
		ctx, publisher.bucket, key, publisher.manifest.Files, protocol.InPlaceSourceID, holderID, createRun,
	)
	if publisher.hasLostRace || errors.Is(err, errEnclosingPrefixClaimed) || errors.Is(err, objectio.ErrFileChanged) {
		publisher.releaseClaim(ctx, holderID)
	}
	return run, err
}

// confirmRun accepts a manifest that lists exactly the objects, which may be a copy, and protects the run.
func (p *inPlacePublication) confirmRun(ctx context.Context, run RunInfo) (RunInfo, error) {
	var list problemList
	for _, listed := range run.Manifest.Files {
		stored, isStored := findFile(p.publisher.manifest.Files, listed.Path)
		if !isStored || !stored.hasSameContent(listed) {
			list.addProblem(listed.Path, errors.New("the manifest lists it, but it is absent, excluded or different"))
		}
	}
	for _, stored := range p.publisher.manifest.Files {
		_, isListed := findFile(run.Manifest.Files, stored.Path)
		if !isListed {
			list.addProblem(stored.Path, errors.New("the manifest does not list it"))
		}
	}
	const summary = "the prefix is already published, with other files"
	err := newRunError(objectio.ErrPreconditionFailed, summary, list.problems)
	if err == nil {
		err = p.publisher.checkPublishedDigests(run.Manifest)
	}
	if err == nil {
		err = p.protectObjects(ctx)
	}
	if err != nil {
		return RunInfo{}, err
	}
	return p.publisher.confirmManifest(ctx, run)
}

// protectObjects makes each listed version immutable and renews it, and then checks that the prefix holds no others.
func (p *inPlacePublication) protectObjects(ctx context.Context) error {
	protectWindow := func(window []ManifestFile) error { return p.protectWindow(ctx, window) }
	err := forEachWindow(p.publisher.manifest.Files, protectWindow)
	if err != nil {
		return err
	}
	return p.checkUnchanged(ctx)
}

func (p *inPlacePublication) protectWindow(ctx context.Context, files []ManifestFile) error {
	publisher := p.publisher
	checkFragments := func(ctx context.Context, file *ManifestFile) error {
		info, _ := p.getObject(file)
		isLost, err := publisher.isLostByRecovery(ctx, info)
		if isLost {
			return fmt.Errorf("%w: %q has lost its fragments in a recovery; upload it again",
				objectio.ErrUnreadable, info.Key)
		}
		return err
	}
	err := forEachFile(ctx, files, publisher.options.Concurrency, checkFragments)
	if err != nil {
		return err
	}
	renewals := make([]*protocol.RenewMember, len(files))
	for index, key := range publisher.listKeys(files) {
		_, isMultipart := p.getObject(&files[index])
		renewals[index] = NewFileRenewal(key, files[index].Version, isMultipart, &files[index])
		// A mount hides any other immutable object until a manifest lists it.
		renewals[index].ManifestWait = protocol.ManifestWait_MANIFEST_WAIT_BEGIN
	}
	isRenewed, err := publisher.client.objects.RenewBatch(ctx, publisher.bucket, renewals, true)
	if (err == nil) && slices.Contains(isRenewed, false) {
		return newObjectChangedError(renewals[slices.Index(isRenewed, false)].Key, "replaced or deleted")
	}
	return err
}
