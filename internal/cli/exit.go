package cli

import (
	"errors"
	"fmt"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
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

func getExitCode(err error) int {
	_, isUsageError := errors.AsType[usageError](err)
	// Administrative commands return the router's errors.
	routingError, isRoutingError := errors.AsType[*protocol.Error](err)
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
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrUnreadable), errors.Is(err, client.ErrAttemptExpired):
		return exitUnavailable
	case isRoutingError && routingError.Code == protocol.Code_UNAVAILABLE:
		return exitUnavailable
	default:
		return exitFailure
	}
}

// reportError prints err with the next step, if there is one, and returns the exit code.
func (a *application) reportError(command *cobra.Command, err error) int {
	fmt.Fprintf(a.stderr, "cpstore: %v\n", err)
	exitCode := getExitCode(err)
	if exitCode == exitUsage {
		fmt.Fprintf(a.stderr, "Usage: %s\nRun '%s --help' for details.\n", command.UseLine(), command.CommandPath())
	}
	if failure, ok := errors.AsType[*client.Error](err); ok && errors.Is(err, client.ErrOutcomeUnknown) && !failure.WriteID.IsZero() {
		fmt.Fprintf(a.stderr, "To settle the write, run: %s\n",
			shellescape.QuoteCommand([]string{"cpstore", "resolve", failure.Bucket + "/" + failure.Key, failure.WriteID.String()}))
	}
	return exitCode
}
