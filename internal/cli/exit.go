package cli

import (
	"errors"
	"fmt"
	"strconv"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	exitSuccess            = 0
	exitFailure            = 1
	exitUsage              = 2
	exitNotFound           = 3
	exitPreconditionFailed = 4
	exitOutcomeUnknown     = 5
	exitUnavailable        = 6
	exitInterrupted        = 130
)

var errInterrupted = errors.New("interrupted")

// usageError is a mistake in the command line.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// adminError is the error of an administrative command. Those return the router's errors, not the client's sentinels.
type adminError struct {
	error
	exitCode int
}

func (e adminError) Unwrap() error { return e.error }

func classifyAdminError(err error) error {
	if errors.Is(err, admin.ErrOutcomeUnknown) || errors.Is(err, admin.ErrRevocationUnconfirmed) {
		return adminError{err, exitOutcomeUnknown}
	}
	switch protocol.GetCode(err) {
	case protocol.Code_NOT_FOUND, protocol.Code_BUCKET_NOT_FOUND:
		return adminError{err, exitNotFound}
	case protocol.Code_PRECONDITION_FAILED:
		return adminError{err, exitPreconditionFailed}
	case protocol.Code_UNAVAILABLE, protocol.Code_NOT_LEADER, protocol.Code_OVERLOADED, protocol.Code_STALE_MAP:
		return adminError{err, exitUnavailable}
	case protocol.Code_OUTCOME_UNKNOWN:
		// Without admin.ErrOutcomeUnknown, the unanswered request was a read.
		return adminError{err, exitUnavailable}
	default:
		return err
	}
}

func getExitCode(err error) int {
	_, isUsageError := errors.AsType[usageError](err)
	adminFailure, isAdminError := errors.AsType[adminError](err)
	switch {
	case isUsageError:
		return exitUsage
	case errors.Is(err, client.ErrOutcomeUnknown), errors.Is(err, client.ErrWriteIDExpired):
		return exitOutcomeUnknown
	case errors.Is(err, errInterrupted):
		return exitInterrupted
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrBucketNotFound):
		return exitNotFound
	case errors.Is(err, client.ErrPreconditionFailed):
		return exitPreconditionFailed
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrUnreadable),
		errors.Is(err, client.ErrAttemptExpired):
		return exitUnavailable
	case isAdminError:
		return adminFailure.exitCode
	default:
		return exitFailure
	}
}

// reportError prints err with the next step, if there is one, and returns the exit code.
func (a *application) reportError(command *cobra.Command, err error) int {
	fmt.Fprintf(a.stderr, "cpstore: %v\n", err)
	a.printRunProblems(err)
	exitCode := getExitCode(err)
	if exitCode == exitUsage {
		fmt.Fprintf(a.stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
	}
	failure, isClientError := errors.AsType[*client.Error](err)
	if !isClientError {
		return exitCode
	}
	if errors.Is(err, client.ErrOutcomeUnknown) && !failure.WriteID.IsZero() {
		commandLine := a.formatCommandLine("resolve", failure.Bucket+"/"+failure.Key, failure.WriteID.String())
		fmt.Fprintf(a.stderr, "To resolve the write, run: %s\n", commandLine)
	}
	conflict, isConflict := errors.AsType[*client.PublishConflictError](err)
	if isConflict {
		fmt.Fprintln(a.stderr, "To delete them, run:")
		for _, object := range conflict.Objects {
			version := strconv.FormatUint(object.Version, 10)
			fmt.Fprintln(a.stderr, a.formatCommandLine("rm", failure.Bucket+"/"+object.Key, "--if-version", version))
		}
	}
	return exitCode
}

// formatCommandLine returns a shell command for the same cluster, which may differ from that of the environment.
func (a *application) formatCommandLine(arguments ...string) string {
	commandLine := append([]string{"cpstore"}, arguments...)
	if a.configPath != "" {
		commandLine = append(commandLine, "--config", a.configPath)
	}
	return shellescape.QuoteCommand(commandLine)
}
