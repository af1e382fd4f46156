package namespace

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
)

// maxConcurrentProbes bounds the subdirectories of one listing whose visibility is being checked.
const maxConcurrentProbes = 32

// List returns the entries of a directory, as LookUp resolves them, except for the manifests of runs.
func (n *Namespace) List(directory Entry) ([]Entry, error) {
	entries, err := n.listEntries(directory, requirePresentState())
	if errors.Is(err, ErrStale) {
		// A run was replaced between the lookup of its manifest and the read.
		entries, err = n.listEntries(directory, requirePresentState())
	}
	if (err == nil) && slices.ContainsFunc(entries, func(entry Entry) bool { return !entry.IsPermanent }) {
		err = n.pinOwnRun(directory)
	}
	for index := 0; (err == nil) && (index < len(entries)); index++ {
		err = n.assignView(directory, &entries[index])
	}
	return entries, err
}

func (n *Namespace) listEntries(directory Entry, required freshness) ([]Entry, error) {
	layers, err := n.loadExclusiveLayer(directory, directory.ID.Path, 0)
	isExclusive := len(layers) > 0
	if (err == nil) && !isExclusive {
		layers, err = n.loadLayers(directory, required)
	}
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for index, l := range layers {
		entries = slices.Grow(entries, len(l.directory.children))
		for _, child := range l.directory.children {
			if !isOwnedName(layers[:index], strings.TrimSuffix(child.name, "/")) {
				entry := l.newEntry(child)
				entry.IsPermanent = (index == 0) && (directory.run != nil)
				entries = append(entries, entry)
			}
		}
	}
	if isExclusive || !isValidKey(directory.ID.Path) {
		return entries, nil
	}
	others, hasOmissions, err := n.listOtherEntries(directory.ID.Path, layers, required)
	if (err != nil) || !hasOmissions {
		return append(entries, others...), err
	}
	// The objects of a PublishInPlace are no longer plain once its manifest is committed.
	currentRuns, err := n.findEnclosingRuns(directory.ID.Path, getMinNestedLength(directory), requirePresentState())
	isNew := func(run *runs.StoredRun) bool { return !hasLayer(layers, run) }
	if (err == nil) && slices.ContainsFunc(currentRuns, isNew) {
		return n.listEntries(directory, requirePresentState())
	}
	return append(entries, others...), err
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
	hasHiddenObject := false
	for listed, err := range n.objects.List(n.ctx, n.bucket, objectio.ListOptions{Prefix: prefix, Delimiter: "/"}) {
		if err != nil {
			return nil, false, err
		}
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
