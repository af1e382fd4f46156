package mount

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestWaitingJobsCanBeKilled(t *testing.T) {
	f := newFixture(t, startCluster(t, nil), "runs")
	f.putObject("opened", testutil.GenerateBytes(3<<20))
	waiting := f.startMount("", t.TempDir(), "--request-timeout", "1h")
	file, err := os.OpenFile(waiting.joinPath("opened"), os.O_RDONLY|syscall.O_DIRECT, 0)
	require.NoError(t, err)
	defer file.Close()
	f.cluster.Stop()

	reading := exec.Command("dd", "bs=128k")
	reading.Stdin = file
	// Each job is killed while the earlier ones wait for the same name.
	jobs := []*exec.Cmd{reading}
	for range 3 {
		jobs = append(jobs, exec.Command("cat", waiting.joinPath("unopened")))
	}
	for _, job := range jobs {
		require.NoError(t, job.Start())
		time.Sleep(200 * time.Millisecond)
	}
	for index := len(jobs) - 1; index >= 0; index-- {
		require.NoError(t, jobs[index].Process.Kill())
		result := make(chan error, 1)
		go func() { result <- jobs[index].Wait() }()
		select {
		case err := <-result:
			require.ErrorContains(t, err, "killed")
		case <-time.After(waitTimeout):
			require.FailNow(t, "the job has survived SIGKILL", "job %d", index)
		}
	}
}
