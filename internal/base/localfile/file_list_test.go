package localfile

import "slices"

// testFile is an element of testFiles.
type testFile struct {
	path       string
	attributes Attributes
}

// testFiles is a FileList.
type testFiles []testFile

func (f testFiles) CountFiles() int                    { return len(f) }
func (f testFiles) GetPath(index int) string           { return f[index].path }
func (f testFiles) GetAttributes(index int) Attributes { return f[index].attributes }

func (f testFiles) FindFile(filePath string) (int, bool) {
	index := slices.IndexFunc(f, func(file testFile) bool { return file.path == filePath })
	return index, index >= 0
}
