package runs

import (
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"
)

// pathIndex finds the entries of one list by local path. Only escaped entries need memory.
type pathIndex struct {
	entryCount int
	// getPath returns the Path of an entry. The paths ascend.
	getPath        func(index int) (encoded string, isEscaped bool)
	escapedIndexes map[string]int
	// slots is nil, or a hash table with linear probing. It holds each entry's index plus one, and has free slots.
	slots []uint32
}

func newPathIndex(entryCount int, getPath func(index int) (string, bool)) pathIndex {
	x := pathIndex{entryCount: entryCount, getPath: getPath, escapedIndexes: map[string]int{}}
	for index := range entryCount {
		encoded, isEscaped := getPath(index)
		if isEscaped {
			x.escapedIndexes[unescapeText(encoded, true)] = index
		}
	}
	return x
}

// addHashTable speeds up the lookups of a caller that finds each entry several times, for 8 bytes each.
func (x *pathIndex) addHashTable() {
	x.slots = make([]uint32, 2*x.entryCount+1)
	for index := range x.entryCount {
		encoded, _ := x.getPath(index)
		x.slots[x.findSlot(encoded)] = uint32(index) + 1
	}
}

// findSlot returns the slot that holds path, or else a free one.
func (x pathIndex) findSlot(path string) int {
	for slot := int(xxh3.HashString(path) % uint64(len(x.slots))); ; slot = (slot + 1) % len(x.slots) {
		if x.slots[slot] == 0 {
			return slot
		}
		encoded, _ := x.getPath(int(x.slots[slot]) - 1)
		if encoded == path {
			return slot
		}
	}
}

// findEncodedPath returns a meaningless index for an absent path.
func (x pathIndex) findEncodedPath(path string) (index int, isFound bool) {
	if x.slots != nil {
		index = int(x.slots[x.findSlot(path)]) - 1
		return max(index, 0), index >= 0
	}
	return sort.Find(x.entryCount, func(index int) int {
		encoded, _ := x.getPath(index)
		return strings.Compare(path, encoded)
	})
}

// findIndex prefers an entry that is not escaped, and otherwise the last one.
func (x pathIndex) findIndex(localPath string) (index int, isFound bool) {
	index, isFound = x.findEncodedPath(localPath)
	if isFound {
		_, isEscaped := x.getPath(index)
		if !isEscaped {
			return index, true
		}
	}
	index, isFound = x.escapedIndexes[localPath]
	return index, isFound
}

func (m Manifest) indexList(listType entryType) pathIndex {
	return newPathIndex(m.countList(listType), func(index int) (string, bool) { return m.getPath(listType, index) })
}

// shapeIndex finds the entries of all lists of a manifest by local path.
type shapeIndex struct {
	manifest Manifest
	// lists corresponds to listTypes.
	lists [len(listTypes)]pathIndex
}

func newShapeIndex(manifest Manifest) *shapeIndex {
	x := &shapeIndex{manifest: manifest}
	for listIndex, listType := range listTypes {
		x.lists[listIndex] = manifest.indexList(listType)
	}
	return x
}

// findShape returns the zero value for an absent path.
func (x *shapeIndex) findShape(localPath string) entryShape {
	for listIndex, listType := range listTypes {
		index, isFound := x.lists[listIndex].findIndex(localPath)
		switch {
		case !isFound:
		case listType == typeLink:
			return entryShape{entryType: typeLink, linkTarget: x.manifest.Links[index].GetLocalTarget()}
		default:
			return entryShape{entryType: listType}
		}
	}
	return entryShape{}
}

// getParentPath returns "" for an entry of the run's own directory.
func getParentPath(localPath string) string {
	return localPath[:max(strings.LastIndexByte(localPath, '/'), 0)]
}

// validateStructure requires ascending lists of valid entries. It fails if two have one local path, or if one is below
// a file or a link. Only a file, which needs an object, may have unlisted parents, so the entry limit bounds the
// directories that a manifest alone can create.
func (m Manifest) validateStructure() error {
	x := newShapeIndex(m)
	for listIndex, listType := range listTypes {
		checkedParent := ""
		for index := range m.countList(listType) {
			encoded, isEscaped := m.getPath(listType, index)
			localPath := unescapeText(encoded, isEscaped)
			if x.isRepeated(listIndex, index, localPath, isEscaped) {
				return newOrderError(encoded)
			}
			if getParentPath(localPath) == checkedParent {
				continue
			}
			checkedParent = getParentPath(localPath)
			err := x.validateParents(localPath, listType)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func newOrderError(encodedPath string) error {
	return fmt.Errorf("path %.200q is repeated or out of order", encodedPath)
}

// isRepeated is true for at least one of two entries with the same local path.
func (x *shapeIndex) isRepeated(listIndex, index int, localPath string, isEscaped bool) bool {
	for earlierIndex := range listIndex {
		_, isFound := x.lists[earlierIndex].findIndex(localPath)
		if isFound {
			return true
		}
	}
	if !isEscaped {
		return false
	}
	foundIndex, _ := x.lists[listIndex].findIndex(localPath)
	return foundIndex != index
}

func (x *shapeIndex) validateParents(localPath string, listType entryType) error {
	for parent := getParentPath(localPath); parent != ""; parent = getParentPath(parent) {
		parentType := x.findShape(parent).entryType
		switch {
		case parentType == typeDirectory:
			return nil
		case parentType != "":
			return fmt.Errorf("path %.200q is both a %s and a directory", parent, parentType)
		case listType != typeFile:
			return fmt.Errorf("the parent of path %.200q is not listed", localPath)
		}
	}
	return nil
}

// compareStructure returns a problem for each path whose shape in local differs from that in expected.
func compareStructure(local, expected Manifest) []RunProblem {
	return compareShapes(local, expected, expected.omitsDirectories())
}

// compareShapes is compareStructure for manifests that may lack the files that both have.
func compareShapes(local, expected Manifest, acceptsOtherDirectories bool) []RunProblem {
	hasSamePath := func(a, b ManifestFile) bool { return (a.Path == b.Path) && (a.IsEscaped == b.IsEscaped) }
	if slices.EqualFunc(local.Files, expected.Files, hasSamePath) {
		local.Files = nil
		expected.Files = nil
	}
	var problems []RunProblem
	addProblem := func(path string, localShape, expectedShape entryShape) {
		err := fmt.Errorf("it is %s in the local directory, but %s in the run", localShape, expectedShape)
		problems = append(problems, RunProblem{Path: path, Err: err})
	}
	localShapes := newShapeIndex(local)
	for path, shape := range expected.listEntries() {
		localShape := localShapes.findShape(path)
		if localShape != shape {
			addProblem(path, localShape, shape)
		}
	}
	expectedShapes := newShapeIndex(expected)
	for path, shape := range local.listEntries() {
		isAccepted := acceptsOtherDirectories && (shape.entryType == typeDirectory)
		if !isAccepted && (expectedShapes.findShape(path) == entryShape{}) {
			addProblem(path, shape, entryShape{})
		}
	}
	sortProblems(problems)
	return problems
}
