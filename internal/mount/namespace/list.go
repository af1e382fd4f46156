package namespace

import (
	"errors"
	"io/fs"
	"iter"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// maxConcurrentProbes bounds the subdirectories of one listing whose visibility is being checked.
const maxConcurrentProbes = 32

// Listing holds the entries of a directory, as LookUp resolves them, except for the manifests of runs.
// Its directories have no view, so they cannot be passed to LookUp or List.
type Listing struct {
	RunEntries   RunListing
	OtherEntries []Entry
}

// RunListing is the part of a Listing that manifests hold. It refers to their trees, and copies nothing.
type RunListing struct {
	layers []layer
	// hasOwnLayer means that the first layer is that of the directory's own run.
	hasOwnLayer bool
}

// CountIndexes returns an upper bound of the indexes of IterateFrom.
func (r RunListing) CountIndexes() (indexCount int) {
	for _, l := range r.layers {
		indexCount += len(l.directory.children)
	}
	return indexCount
}

// IterateFrom yields the entries from startIndex on. The index of a name that an earlier layer owns is skipped.
func (r RunListing) IterateFrom(startIndex int) iter.Seq2[int, Entry] {
	return func(yield func(int, Entry) bool) {
		firstIndex := 0
		for layerIndex, l := range r.layers {
			children := l.directory.children
			for index := max(startIndex-firstIndex, 0); index < len(children); index++ {
				if isOwnedName(r.layers[:layerIndex], strings.TrimSuffix(children[index].name, "/")) {
					continue
				}
				entry := l.newEntry(children[index])
				entry.IsPermanent = (layerIndex == 0) && r.hasOwnLayer
				if !yield(firstIndex+index, entry) {
					return
				}
			}
			firstIndex += len(children)
		}
	}
}

// isPermanent reports whether the own run of the directory lists every entry.
func (l Listing) isPermanent() bool {
	ownCount := 0
	if l.RunEntries.hasOwnLayer {
		ownCount = len(l.RunEntries.layers[0].directory.children)
	}
	for range l.RunEntries.IterateFrom(ownCount) {
		return false
	}
	return len(l.OtherEntries) == 0
}

// List returns the present entries of a directory.
func (n *Namespace) List(directory Entry) (Listing, error) {
	listing, err := n.listEntries(directory, requirePresentState())
	if errors.Is(err, ErrStale) {
		// A run was replaced between the lookup of its manifest and the read.
		listing, err = n.listEntries(directory, requirePresentState())
	}
	if (err == nil) && !listing.isPermanent() {
		err = n.pinOwnRun(directory)
	}
	return listing, err
}

// CountKeys returns the number of the keys and prefixes in a directory, or limit if there may be more.
// It takes one request, where List may take a lookup for each of them.
func (n *Namespace) CountKeys(directory Entry, limit int) (int, error) {
	options := objectio.ListOptions{Prefix: directory.ID.Path, Delimiter: "/", Limit: limit}
	page, err := n.objects.ListPage(n.ctx, n.bucket, options)
	if page.IsTruncated {
		return limit, err
	}
	return len(page.Entries), err
}

func (n *Namespace) listEntries(directory Entry, required freshness) (Listing, error) {
	layers, err := n.loadExclusiveLayer(directory, directory.ID.Path, 0)
	isExclusive := len(layers) > 0
	if (err == nil) && !isExclusive {
		layers, err = n.loadLayers(directory, required)
	}
	if err != nil {
		return Listing{}, err
	}
	listing := Listing{RunEntries: RunListing{layers: layers, hasOwnLayer: directory.run != nil}}
	if isExclusive || !isValidKey(directory.ID.Path) {
		return listing, nil
	}
	others, hasOmissions, err := n.listOtherEntries(directory.ID.Path, layers, required)
	listing.OtherEntries = others
	if (err != nil) || !hasOmissions {
		return listing, err
	}
	// The objects of a PublishInPlace are no longer plain once its manifest is committed.
	currentRuns, err := n.findEnclosingRuns(directory.ID.Path, getMinNestedLength(directory), requirePresentState())
	isNew := func(run *runs.StoredRun) bool { return !hasLayer(layers, run) }
	if (err == nil) && slices.ContainsFunc(currentRuns, isNew) {
		return n.listEntries(directory, requirePresentState())
	}
	return listing, err
}

func hasLayer(layers []layer, run *runs.StoredRun) bool {
	return slices.ContainsFunc(layers, func(l layer) bool { return getRunID(l.tree.run) == getRunID(run) })
}

func isOwnedName(layers []layer, name string) bool {
	return slices.ContainsFunc(layers, func(l layer) bool { return l.ownsName(name) })
}

// listOtherEntries returns the subdirectories and the plain objects of prefix that belong to none of layers.
// hasOmissions means that rule 1 may have hidden a name.
func (n *Namespace) listOtherEntries(
	prefix string, layers []layer, required freshness,
) (_ []Entry, hasOmissions bool, _ error) {
	var files []Entry
	var subdirectoryPrefixes []string
	hasHiddenObject, keyCount, startTime := false, 0, time.Now()
	for listed, err := range n.objects.List(n.ctx, n.bucket, objectio.ListOptions{Prefix: prefix, Delimiter: "/"}) {
		if err != nil {
			return nil, false, err
		}
		keyCount++
		name := strings.TrimSuffix(listed.Key[len(prefix):], "/")
		switch {
		case listed.Key == prefix:
			// S3 tools create this key for an empty directory.
		case isOwnedName(layers, name):
		case !listed.IsPrefix && !isPlainObject(listed.ObjectInfo):
			hasHiddenObject = true
		case !isValidName(name):
			n.logger.Warn("omitting a key that is no valid path", "key", listed.Key)
		case listed.IsPrefix:
			subdirectoryPrefixes = append(subdirectoryPrefixes, listed.Key)
		default:
			files = append(files, newPlainFile(listed.ObjectInfo))
		}
	}
	n.segmentCost.recordListing(keyCount, time.Since(startTime))
	if hasHiddenObject {
		err := n.confirmHidden(prefix, required)
		if err != nil {
			return nil, false, err
		}
	}
	entries, err := n.lookUpDirectories(subdirectoryPrefixes, required)
	if err != nil {
		return nil, false, err
	}
	directories := entries
	for _, file := range files {
		_, isShadowed := slices.BinarySearchFunc(directories, file.ID.Path+"/",
			func(directory Entry, path string) int { return strings.Compare(directory.ID.Path, path) })
		n.unshadowedKeys.setHint(file.ID.Path, !isShadowed)
		if isShadowed {
			n.logger.Warn("omitting an object that has the name of a directory", "key", file.ID.Path)
		} else {
			entries = append(entries, file)
		}
	}
	return entries, hasHiddenObject || (len(directories) < len(subdirectoryPrefixes)), nil
}

// lookUpDirectories returns the visible ones of prefixes, in the same order.
func (n *Namespace) lookUpDirectories(prefixes []string, required freshness) ([]Entry, error) {
	entries := make([]Entry, len(prefixes))
	group, ctx := errgroup.WithContext(n.ctx)
	group.SetLimit(maxConcurrentProbes)
	for index, prefix := range prefixes {
		group.Go(func() error {
			err := ctx.Err()
			if err == nil {
				entries[index], err = n.lookUpDirectory(prefix, true, required)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(entries, func(entry Entry) bool { return !entry.Mode.IsDir() }), err
}

func isValidName(name string) bool {
	return (name != "") && (name != ".") && (name != "..") && !strings.ContainsRune(name, 0)
}
