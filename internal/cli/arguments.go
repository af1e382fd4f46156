package cli

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curlew-genomics/cpstore/client"
)

// standardStreamPath stands for standard input or output.
const standardStreamPath = "-"

func parseObjectPath(path string) (bucket, key string, err error) {
	bucket, key, _ = strings.Cut(path, "/")
	if bucket == "" || key == "" {
		return "", "", newUsageError("invalid object %q, expected BUCKET/KEY", path)
	}
	return bucket, key, nil
}

// runOnObject adapts a command body whose argument at pathIndex is BUCKET/KEY.
func (a *application) runOnObject(
	pathIndex int, run func(ctx context.Context, store *client.Client, bucket, key string, arguments []string) error,
) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		bucket, key, err := parseObjectPath(arguments[pathIndex])
		if err != nil {
			return err
		}
		return a.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
			return run(ctx, store, bucket, key, arguments)
		})(command, arguments)
	}
}

// addWriteFlags adds the flags that put and rm share.
func addWriteFlags(command *cobra.Command, identity *client.Identity, condition *client.Condition) {
	command.Flags().Func("if-version", "succeed only if the current version is `N`", func(text string) (err error) {
		// Version 0 would silently mean "no condition".
		condition.IfVersion, err = strconv.ParseUint(text, 10, 64)
		if err != nil || condition.IfVersion == 0 {
			return errors.New("expected a positive version number")
		}
		return nil
	})
	command.Flags().Func("write-id",
		"a version 7 `UUID` (see 'cpstore write-id'); repeating the command with it commits at most once",
		func(text string) (err error) {
			identity.WriteID, err = client.ParseWriteID(text)
			return err
		})
}

// validateDurations refuses a negative duration, which would silently mean "no timeout" or "already expired".
func validateDurations(command *cobra.Command) error {
	var err error
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() == "duration" && strings.HasPrefix(flag.Value.String(), "-") {
			err = newUsageError("--%s is %s, expected a duration that is not negative", flag.Name, flag.Value)
		}
	})
	return err
}

// parseRange parses FIRST-LAST (inclusive), FIRST- or -SUFFIX_LENGTH.
func parseRange(text string) (*client.Range, error) {
	firstText, lastText, hasHyphen := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 63)
	last, lastErr := strconv.ParseUint(lastText, 10, 63)
	switch {
	case firstErr == nil && lastErr == nil && first <= last:
		return &client.Range{Offset: int64(first), Length: int64(min(last-first, client.MaxObjectBytes) + 1)}, nil
	case firstErr == nil && hasHyphen && lastText == "":
		return &client.Range{Offset: int64(first)}, nil
	case firstText == "" && lastErr == nil && last > 0:
		return &client.Range{Suffix: int64(last)}, nil
	default:
		return nil, errors.New("expected FIRST-LAST with FIRST <= LAST, FIRST- or -LENGTH")
	}
}
