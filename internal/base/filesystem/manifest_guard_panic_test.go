package filesystem_test

import (
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// omitGuardVariable is set in the child process that is expected to panic.
const omitGuardVariable = "CPSTORE_TEST_OMIT_MANIFEST_GUARD"

// returningLogger returns from Fatalf, as the loggers of the index and of the metadata store do.
type returningLogger struct{}

func (returningLogger) Infof(string, ...any)  {}
func (returningLogger) Errorf(string, ...any) {}
func (returningLogger) Fatalf(string, ...any) {}

// runWithFailingManifest runs change on a database with the L0 tables [a, c] and [x, z], whose manifest cannot be
// written any more. It reports whether the guard has reported that.
func runWithFailingManifest(t *testing.T, isGuarded bool, change func(*pebble.DB)) bool {
	var isFailing, isReported atomic.Bool
	var fileSystem vfs.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && isManifestChange(operation) && (operation.Kind == errorfs.OpFileWrite) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	if isGuarded {
		fileSystem = filesystem.GuardManifest(fileSystem, func(error) { isReported.Store(true) })
	}
	db, err := pebble.Open("db", &pebble.Options{
		FS: fileSystem, Logger: returningLogger{}, DisableWAL: true, DisableAutomaticCompactions: true,
		FormatMajorVersion: pebble.FormatValueSeparation,
	})
	require.NoError(t, err)
	for _, keys := range []string{"abc", "xyz"} {
		for _, key := range []byte(keys) {
			require.NoError(t, db.Set([]byte{key}, nil, pebble.NoSync))
		}
		require.NoError(t, db.Flush())
	}
	isFailing.Store(true)
	change(db)
	require.NoError(t, db.Close())
	return isReported.Load()
}

// Pebble renumbers the L0 intervals of the table [x, z] before it writes the manifest, and keeps its old intervals if
// that write fails. The panic comes from one of Pebble's goroutines, so the run without the guard needs a process.
func TestManifestGuardPreventsPanicAfterFailedWrite(t *testing.T) {
	buildInfo, _ := debug.ReadBuildInfo()
	hasPebbleInvariants := slices.Contains(buildInfo.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	for name, test := range map[string]struct {
		change          func(*pebble.DB)
		needsInvariants bool
		expectedPanic   string
	}{
		// The table gets lower indexes, which only Pebble's invariant checks notice.
		"compaction": {
			change:          func(db *pebble.DB) { _ = db.Compact(t.Context(), []byte("a"), []byte("d"), false) },
			needsInvariants: true,
			expectedPanic:   `(?s)panic: .*out of sync with intervals.*InitCompactingFileInfo.*clearCompactingState`,
		},
		// An excision, as of a removed replica, splits [a, c]. The table gets indexes beyond the old intervals.
		"excision": {
			change: func(db *pebble.DB) {
				_ = db.Excise(t.Context(), pebble.KeyRange{Start: []byte("b"), End: []byte("c")})
				_ = db.Compact(t.Context(), []byte("x"), []byte("zz"), false)
			},
			expectedPanic: `(?s)panic: .*index out of range.*l0_sublevels\.go`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(omitGuardVariable) != "" {
				runWithFailingManifest(t, false, test.change)
				return
			}
			require.True(t, runWithFailingManifest(t, true, test.change))
			if test.needsInvariants && !hasPebbleInvariants {
				t.Skip("Pebble checks its invariants only with -race")
			}
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
			child.Env = append(os.Environ(), omitGuardVariable+"=1")
			output, err := child.CombinedOutput()
			require.Error(t, err, "%s", output)
			require.Regexp(t, test.expectedPanic, string(output))
		})
	}
}
