package mutants

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// typeChecker finds the substitutions that still match the source, but no longer compile.
type typeChecker struct {
	mutex    sync.Mutex
	fileSet  *token.FileSet
	importer types.Importer
	// fileNames holds the source files of each package by its absolute directory.
	fileNames map[string][]string
	// declarations holds unchanged files by absolute path, without their function bodies.
	declarations map[string]*ast.File
}

var getTypeChecker = sync.OnceValues(newTypeChecker)

func newTypeChecker() (*typeChecker, error) {
	command := exec.Command("go", "list", "-tags=assertions", "-deps", "-export",
		"-json=ImportPath,Dir,GoFiles,Export", "./cmd/cpstore")
	command.Dir = moduleRoot
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("list the packages: %w", err)
	}
	c := &typeChecker{
		fileSet: token.NewFileSet(), fileNames: map[string][]string{}, declarations: map[string]*ast.File{},
	}
	exportPaths := map[string]string{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed struct {
			ImportPath, Dir, Export string
			GoFiles                 []string
		}
		err := decoder.Decode(&listed)
		if err != nil {
			return nil, fmt.Errorf("decode the output of go list: %w", err)
		}
		exportPaths[listed.ImportPath] = listed.Export
		c.fileNames[listed.Dir] = listed.GoFiles
	}
	c.importer = importer.ForCompiler(c.fileSet, "gc", func(importPath string) (io.ReadCloser, error) {
		return os.Open(exportPaths[importPath])
	})
	return c, nil
}

// checkFile fails t if the file at path has a type error. mutatedSources holds the changed files by absolute path.
func (c *typeChecker) checkFile(t *testing.T, path string, mutatedSources map[string]string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	directory := filepath.Dir(path)
	require.Contains(t, c.fileNames[directory], filepath.Base(path), "%s is not part of cmd/cpstore", path)
	var files []*ast.File
	for _, name := range c.fileNames[directory] {
		files = append(files, c.parseFile(t, filepath.Join(directory, name), mutatedSources))
	}
	// The files without function bodies have errors too, such as unused imports.
	reportError := func(err error) {
		if c.fileSet.File(err.(types.Error).Pos).Name() == path { //nolint:errorlint // Check passes only this type.
			t.Errorf("a mutant does not compile: %v", err)
		}
	}
	config := types.Config{Importer: c.importer, Error: reportError}
	_, _ = config.Check(directory, c.fileSet, files, nil)
}

func (c *typeChecker) parseFile(t *testing.T, path string, mutatedSources map[string]string) *ast.File {
	source, isMutated := mutatedSources[path]
	if isMutated {
		file, err := parser.ParseFile(c.fileSet, path, source, parser.SkipObjectResolution)
		require.NoError(t, err)
		return file
	}
	if c.declarations[path] == nil {
		file, err := parser.ParseFile(c.fileSet, path, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for _, declaration := range file.Decls {
			function, isFunction := declaration.(*ast.FuncDecl)
			if isFunction {
				function.Body = nil
			}
		}
		c.declarations[path] = file
	}
	return c.declarations[path]
}
