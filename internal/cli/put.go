package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

type putCommand struct {
	*application
	options   client.PutOptions
	isExec    bool
	trustsEOF bool
}

func (a *application) newPutCommand() *cobra.Command {
	p := &putCommand{application: a}
	command := &cobra.Command{
		Use:   "put FILE|- BUCKET/KEY",
		Short: "Store a file, standard input or a command's output as an object",
		Long: "Store a file, standard input or a command's output as an object.\n" +
			"The end of a pipe does not show whether its producer failed, so a pipe needs --size or --trust-eof.\n" +
			"With --exec or --size, a failure commits nothing.",
		Example: "  cpstore put reads.bam runs/42/reads.bam --if-absent\n" +
			"  cpstore put --exec runs/42/sorted.bam -- samtools sort reads.bam",
		Args: p.validateArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if p.isExec {
				return a.runOnObject(0, p.putObject)(command, arguments)
			}
			err := cmp.Or(p.checkSourceDescriptor(arguments[0]), p.checkSourceEnd(arguments[0]))
			if err != nil {
				return err
			}
			return a.runOnObject(1, p.putObject)(command, arguments)
		},
	}
	addWriteFlags(command, &p.options.Identity, &p.options.Condition)
	a.tracing.addFlag(command)
	flags := command.Flags()
	flags.BoolVar(&p.options.IfAbsent, "if-absent", false, "succeed only if the key does not exist")
	flags.Func("metadata", "user metadata as `NAME=VALUE`; repeatable", p.addMetadata)
	flags.Func("size", "fail unless the input has exactly `N` bytes", p.setSize)
	flags.BoolVar(&p.isExec, "exec", false, "take BUCKET/KEY -- COMMAND..., and store its output if it exits with 0")
	flags.BoolVar(&p.trustsEOF, "trust-eof", false, "commit at the end of a pipe, even if its producer has failed")
	command.MarkFlagsMutuallyExclusive("if-absent", "if-version")
	return command
}

func (p *putCommand) validateArguments(command *cobra.Command, arguments []string) error {
	if !p.isExec {
		return cobra.ExactArgs(2)(command, arguments)
	}
	// Without the separator, cpstore would take COMMAND's flags for its own.
	if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
		return errors.New("--exec expects BUCKET/KEY -- COMMAND [ARGUMENT...]")
	}
	return nil
}

// checkSourceDescriptor refuses a descriptor that the Go runtime may have opened instead of the caller.
func (p *putCommand) checkSourceDescriptor(path string) error {
	if path == standardStreamPath {
		file, isFile := p.stdin.(*os.File)
		if !isFile {
			return nil
		}
		path = file.Name()
	}
	if !p.options.HasSize && localfile.MayBeClosedStream(path) {
		return newUsageError("the input %q is closed, or is %s opened for reading and writing: "+
			"to store an empty object, pass --size 0", path, os.DevNull)
	}
	return localfile.CheckInherited(path)
}

// checkSourceEnd refuses a source whose end does not show that the content is complete.
func (p *putCommand) checkSourceEnd(path string) error {
	if p.options.HasSize || p.trustsEOF || !p.isPipeOrSocket(path) {
		return nil
	}
	return newUsageError("the input %q is a pipe or socket, whose end does not show whether its producer failed: "+
		"declare its length with --size, run the producer with --exec, or accept partial output with --trust-eof", path)
}

// isPipeOrSocket does not open path, which would block on a FIFO. The put reports a source that cannot be read.
func (p *putCommand) isPipeOrSocket(path string) bool {
	var info fs.FileInfo
	var err error
	if path == standardStreamPath {
		file, isFile := p.stdin.(*os.File)
		if !isFile {
			return false
		}
		info, err = file.Stat()
	} else {
		info, err = os.Stat(path)
	}
	return (err == nil) && (info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0)
}

// addMetadata takes everything after the first "=" literally.
func (p *putCommand) addMetadata(text string) error {
	name, value, hasSeparator := strings.Cut(text, "=")
	if !hasSeparator || name == "" {
		return errors.New("expected NAME=VALUE")
	}
	if p.options.UserMetadata == nil {
		p.options.UserMetadata = map[string]string{}
	}
	p.options.UserMetadata[name] = value
	return nil
}

func (p *putCommand) setSize(text string) error {
	// The output of `wc -c` has leading spaces on some systems.
	size, err := strconv.ParseUint(strings.TrimSpace(text), 10, 63)
	if err != nil {
		return errors.New("expected a number of bytes")
	}
	p.options.Size = int64(size)
	p.options.HasSize = true
	return nil
}

func (p *putCommand) putObject(
	ctx context.Context, store *client.Client, bucket, key string, arguments []string,
) error {
	bar := p.newProgressBar("put")
	bar.set(0, p.options.Size)
	p.options.Progress = bar.add
	p.options.BeforeCommit = func(*client.StagedObject) error { return p.signals.checkInterrupted() }
	var info client.ObjectInfo
	var err error
	if p.isExec {
		info, err = p.putCommandOutput(ctx, store, bucket, key, arguments[1:])
	} else {
		info, err = p.putPath(ctx, store, bucket, key, arguments[0], bar)
	}
	bar.close()
	p.printTrace(err == nil)
	if err != nil {
		return err
	}
	if !p.options.WriteID.IsZero() && (len(info.UserMetadata) > 0) {
		// An earlier put with this write ID may have committed other metadata.
		info.UserMetadata, err = p.fetchStoredMetadata(ctx, store, info)
		if err != nil {
			fmt.Fprintf(p.stderr, "cpstore: warning: the put is committed, but its metadata is not shown: %v\n", err)
		}
	}
	return p.printObject(info)
}

// fetchStoredMetadata fails unless the version of info is current. It preserves the trace of the put.
func (p *putCommand) fetchStoredMetadata(
	ctx context.Context, store *client.Client, info client.ObjectInfo,
) (map[string]string, error) {
	putTrace := p.tracing.trace
	stored, err := store.Stat(ctx, info.Bucket, info.Key)
	p.tracing.trace = putTrace
	if (err == nil) && (stored.Version != info.Version) {
		return nil, fmt.Errorf("version %d has been replaced by version %d", info.Version, stored.Version)
	}
	return stored.UserMetadata, err
}

func (p *putCommand) putPath(
	ctx context.Context, store *client.Client, bucket, key, path string, bar progressBar,
) (client.ObjectInfo, error) {
	if path == standardStreamPath {
		p.signals.terminateOnSignal()
		localfile.EnlargePipe(p.stdin)
		return store.Put(ctx, bucket, key, p.stdin, p.options)
	}
	file, err := os.Stat(path)
	if err == nil && file.Mode().IsRegular() {
		bar.set(0, file.Size())
		// A signal cannot truncate a regular file.
		p.options.BeforeCommit = nil
	}
	return store.PutFile(ctx, bucket, key, path, p.options)
}

func (p *putCommand) putCommandOutput(
	ctx context.Context, store *client.Client, bucket, key string, commandLine []string,
) (client.ObjectInfo, error) {
	producer := exec.Command(commandLine[0], commandLine[1:]...)
	producer.Stdin = p.stdin
	producer.Stderr = p.stderr
	info, err := store.PutCommand(ctx, bucket, key, producer, p.options)
	_, hasProducerFailed := errors.AsType[*exec.ExitError](err)
	if hasProducerFailed {
		err = cmp.Or(p.signals.checkInterrupted(), err)
	}
	return info, err
}
