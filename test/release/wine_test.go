//go:build release && wine

package release

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
)

// createWinePrefix adds the one function that the Go runtime needs and Wine 8 lacks, as an alias of RtlGenRandom.
func (w *workspace) createWinePrefix() {
	w.environment = append(w.environment,
		"WINEPREFIX="+filepath.Join(w.directory, "wine"), "WINEDEBUG=-all", "LC_ALL=C.UTF-8")
	w.run("wine", "wineboot")
	w.t.Cleanup(func() { w.run("wineserver", "--wait") })
	const definition = "LIBRARY bcryptprimitives\nEXPORTS\nProcessPrng = advapi32.SystemFunction036\n"
	require.NoError(w.t, os.WriteFile(filepath.Join(w.directory, "random.def"), []byte(definition), 0o600))
	w.run("x86_64-w64-mingw32-as", "-o", "empty.o", os.DevNull)
	w.run("x86_64-w64-mingw32-ld", "--shared", "--entry=0", "random.def", "empty.o",
		"-o", "wine/drive_c/windows/system32/bcryptprimitives.dll")
}

const windowsClient = "cpstore-windows-amd64/cpstore.exe"

// startWindowsWorkspace returns a workspace with a cluster, the directory "run" and both clients.
func startWindowsWorkspace(t *testing.T) (_ *workspace, linuxClient string) {
	w := newWorkspace(t)
	linuxClient = filepath.Join(w.unpackArchive(runtime.GOARCH), "cpstore")
	w.runMainJob(linuxClient)
	w.run("tar", "-xzf", filepath.Join(w.checkout, "dist", "cpstore-windows-amd64.tar.gz"))
	w.createWinePrefix()
	return w, linuxClient
}

func TestWindowsClientDetectsARestoredTimeBeforeTheMarker(t *testing.T) {
	w, linuxClient := startWindowsWorkspace(t)
	w.run("cp", "--recursive", "run", "growing")
	w.run("dd", "if=/dev/urandom", "of=growing/large", "bs=1M", "count=2")
	publisher := w.newCommand("wine", windowsClient, "publish", "growing", "runs/until", "--until", "done")
	var warnings strings.Builder
	publisher.Stderr = &warnings
	require.NoError(t, publisher.Start())
	for !strings.Contains(w.run(linuxClient, "uploads", "list"), "2.0 MiB") {
		time.Sleep(100 * time.Millisecond)
	}
	w.run("touch", "--reference=growing/large", "earlier")
	w.run("dd", "if=/dev/urandom", "of=growing/large", "count=1", "conv=notrunc")
	w.run("touch", "--reference=earlier", "growing/large", "growing/done")
	require.NoError(t, publisher.Wait(), &warnings)
	require.Empty(t, warnings.String(), "the file system was not recognized as local NTFS")
	w.run(linuxClient, "verify", "runs/until", "growing")
}

func TestWindowsClientExchangesRunsWithLinux(t *testing.T) {
	w, linuxClient := startWindowsWorkspace(t)
	w.run("mkdir", "run/Prüfung", "existing")
	w.run("touch", "--date=@1000000000", "run/summary.txt")
	w.run("wine", windowsClient, "publish", `.\run\`, "runs/windows", "--md5")
	w.run("wine", windowsClient, "verify", "runs/windows", "run")
	w.run(linuxClient, "download", "runs/windows", "linux")
	w.run("wine", windowsClient, "download", "runs/windows", `parent\absent`)
	w.run("wine", windowsClient, "download", "runs/windows", "existing")
	for _, directory := range []string{"linux", "parent/absent", "existing"} {
		w.run("diff", "--recursive", "run", directory)
		require.Equal(t, "1000000000\n", w.run("stat", "--format=%Y", directory+"/summary.txt"))
	}

	w.run("wine", windowsClient, "put", `run\reads\b.bam`, "runs/object")
	w.run("wine", windowsClient, "get", "runs/object", `existing\summary.txt`)
	w.run("cmp", "run/reads/b.bam", "existing/summary.txt")
	require.Contains(t, w.run("wine", windowsClient, "rm", "runs/windows", "--recursive"), "4 objects")

	invalidNames := []string{`..\outside`, "stream:name", "NUL", "dot.", "what?"}
	for _, name := range invalidNames {
		w.run("touch", "run/"+name)
	}
	w.run(linuxClient, "publish", "run", "runs/linux")
	output := testcluster.RunCommand(t, w.newCommand("wine", windowsClient, "download", "runs/linux", "subset"))
	require.Equal(t, 1, output.ExitCode)
	require.Equal(t, len(invalidNames), strings.Count(output.Stderr, "not a valid path on windows"), output.Stderr)
	w.run("wine", windowsClient, "download", "runs/linux", "subset", "--include", "reads")
	w.run("diff", "--recursive", "run/reads", "subset/reads")
}
