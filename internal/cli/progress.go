package cli

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/curlew-genomics/cpstore/client"
)

// progressDelay keeps a short command from drawing over the output of its pipeline.
const progressDelay = 500 * time.Millisecond

// delayedWriter discards what is written before startTime.
type delayedWriter struct {
	output    io.Writer
	startTime time.Time
}

func (w delayedWriter) Write(data []byte) (int, error) {
	if time.Now().Before(w.startTime) {
		return len(data), nil
	}
	return w.output.Write(data)
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// progressBar shows transferred bytes, on a terminal only. It ignores display
// errors, which must not fail a transfer.
type progressBar struct{ bar *progressbar.ProgressBar }

// newProgressBar returns a bar whose total is unknown until set is called.
func (a *application) newProgressBar(description string) progressBar {
	return a.newBar(description, true)
}

// newCountProgressBar returns a bar that counts items instead of bytes.
func (a *application) newCountProgressBar(description string) progressBar {
	return a.newBar(description, false)
}

func (a *application) newBar(description string, showsBytes bool) progressBar {
	output := io.Discard
	if isTerminal(a.stderr) {
		output = delayedWriter{output: a.stderr, startTime: time.Now().Add(progressDelay)}
	}
	return progressBar{progressbar.NewOptions64(-1,
		progressbar.OptionSetWriter(output),
		progressbar.OptionSetDescription(description),
		progressbar.OptionShowBytes(showsBytes),
		progressbar.OptionUseIECUnits(true),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionClearOnFinish(),
	)}
}

func (p progressBar) add(byteCount int64) { _ = p.bar.Add64(byteCount) }

func (p progressBar) set(doneBytes, totalBytes int64) {
	if totalBytes > 0 && totalBytes != p.bar.GetMax64() {
		p.bar.ChangeMax64(totalBytes)
	}
	_ = p.bar.Set64(doneBytes)
}

func (p progressBar) setRunProgress(progress client.Progress) {
	p.set(progress.DoneBytes, progress.TotalBytes)
}

func (p progressBar) close() { _, _ = p.bar.Finish(), p.bar.Clear() }
