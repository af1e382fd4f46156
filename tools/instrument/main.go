// Command instrument writes a run directory as a sequencer does, and then its marker.
// See docs/internals/benchmarking.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
)

func main() {
	err := writeRun()
	if err != nil {
		fmt.Fprintln(os.Stderr, "instrument:", err)
		os.Exit(1)
	}
}

func writeRun() error {
	var options instrument.Options
	size := pflag.String("size", "1GB", "size of the base calls and the metrics")
	pflag.Uint64Var(&options.Seed, "seed", 1, "selects the content")
	pflag.IntVar(&options.CycleCount, "cycles", 300, "number of cycles")
	pflag.IntVar(&options.LaneCount, "lanes", 2, "base-call files in each cycle")
	pflag.IntVar(&options.ThumbnailCount, "thumbnails", 10, "small files in each cycle")
	pflag.DurationVar(&options.CycleInterval, "cycle-interval", 100*time.Millisecond, "minimum duration of a cycle")
	pflag.Parse()
	if pflag.NArg() != 1 {
		return errors.New("usage: instrument [flags] DIR")
	}
	sizeBytes, err := humanize.ParseBytes(*size)
	if err != nil {
		return fmt.Errorf("--size %q: %w", *size, err)
	}
	options.SizeBytes = int64(sizeBytes)
	sequencer, err := instrument.New(pflag.Arg(0), options)
	if err != nil {
		return err
	}
	err = sequencer.WriteCycles(context.Background())
	if err != nil {
		return err
	}
	err = sequencer.Finish()
	if err != nil {
		return err
	}
	fmt.Printf("wrote %d bytes, and then %s\n", sequencer.GetWrittenBytes(), instrument.MarkerName)
	return nil
}
