//go:build model

// Package model checks Promela models of the protocols with Spin. It requires spin and gcc.
//
// Each model has a test that passes its variants to checkVariants. If the macro PROPERTY is defined, a model must
// assert only the property that it names; otherwise it asserts all of them. With -v, the tests print the number of
// states or the counterexample.
package model

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// variant is one configuration of a model, and its expected verdict.
type variant struct {
	// macros are the preprocessor definitions, each NAME or NAME=VALUE, separated by spaces.
	macros string
	// violatedProperty is the property that must have a counterexample. If it is empty, an exhaustive search must
	// find no violation and no deadlock.
	violatedProperty string
}

var (
	// Spin reports "errors: 0" for a truncated search too.
	truncatedSearchPattern = regexp.MustCompile(`Search not completed|max search depth too small|MEMLIM|out of memory`)
	stateCountPattern      = regexp.MustCompile(`\S+ states, stored`)
)

// checkVariants verifies the variants of the model at modelPath in parallel.
func checkVariants(t *testing.T, modelPath string, variants []variant) {
	for _, variant := range variants {
		t.Run(cmp.Or(variant.macros, "default"), func(t *testing.T) {
			t.Parallel()
			checkVariant(t, modelPath, variant)
		})
	}
}

func checkVariant(t *testing.T, modelPath string, variant variant) {
	source, err := os.ReadFile(modelPath)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "model.pml"), source, 0o600))

	spinArguments := []string{"spin"}
	for macro := range strings.FieldsSeq(variant.macros) {
		name, _, _ := strings.Cut(macro, "=")
		requireIdentifier(t, source, name)
		spinArguments = append(spinArguments, "-D"+macro)
	}
	// A breadth-first search finds the shortest counterexample.
	searchFlags := []string{"-O0", "-DBFS"}
	if variant.violatedProperty == "" {
		searchFlags = []string{"-O1"}
	} else {
		requireIdentifier(t, source, variant.violatedProperty)
		spinArguments = append(spinArguments, "-DPROPERTY="+variant.violatedProperty)
	}
	runProgram(t, directory, append(spinArguments, "-a", "model.pml")...)
	compilerArguments := []string{"gcc", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=4000", "-o", "pan", "pan.c"}
	runProgram(t, directory, append(compilerArguments, searchFlags...)...)
	report := runProgram(t, directory, "./pan", "-n", "-m100000", "-w24")

	if variant.violatedProperty == "" {
		require.Contains(t, report, "errors: 0")
		require.NotRegexp(t, truncatedSearchPattern, report)
		t.Log(stateCountPattern.FindString(report))
		return
	}
	require.Contains(t, report, "assertion violated")
	// Spin reports an index out of range as a violated assertion too.
	require.NotContains(t, report, "invalid array index")
	t.Log(runProgram(t, directory, append(spinArguments, "-T", "-B", "-t", "model.pml")...))
}

// requireIdentifier detects a misspelled macro, which the preprocessor would ignore.
func requireIdentifier(t *testing.T, source []byte, name string) {
	t.Helper()
	require.True(t, regexp.MustCompile(`\b`+name+`\b`).Match(source), "the model has no identifier %s", name)
}

// runProgram returns the output of a program that must succeed.
func runProgram(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%q: %s", arguments, output)
	return string(output)
}
