package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (a *application) newSettingsCommand() *cobra.Command {
	settings := config.NewFleetSettings()
	flags := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	addSettingsFlags(flags, &settings)
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show the cluster's settings, or change those given as flags",
		Args:  cobra.NoArgs,
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, _ []string) error {
			var flagErr error
			applyFlags := func(current *protocol.Settings) {
				flagErr = loadUnderFlags(flags, func() error {
					settings = config.NewSettingsFromProto(current)
					settings.ObjectLayout = current.GetEffectiveObjectLayout()
					return nil
				})
				if flagErr == nil {
					settings.CopyTo(current)
				}
			}
			err := readOrUpdateSettings(ctx, router, flags, applyFlags)
			if err != nil || flagErr != nil {
				return errors.Join(err, flagErr)
			}
			text, err := toml.Marshal(settings)
			if err != nil {
				return err
			}
			return a.printResult(settings, "%s", strings.TrimSpace(string(text)))
		}),
	}
	command.Flags().AddFlagSet(flags)
	return command
}

// readOrUpdateSettings passes a copy of the settings to applyFlags, and stores the result if any of flags is given.
func readOrUpdateSettings(
	ctx context.Context, router *routing.Router, flags *pflag.FlagSet, applyFlags func(*protocol.Settings),
) error {
	isUpdate := false
	flags.VisitAll(func(flag *pflag.Flag) { isUpdate = isUpdate || flag.Changed })
	if isUpdate {
		_, err := admin.UpdateSettings(ctx, router, applyFlags)
		return err
	}
	view, err := router.Refresh(ctx)
	if err != nil {
		return err
	}
	applyFlags(view.Settings().CloneVT())
	return nil
}

// addSettingsFlags adds a flag for each setting that can change on a running cluster.
func addSettingsFlags(flags *pflag.FlagSet, settings *config.Settings) {
	flags.DurationVar(
		&settings.StageTimeout.Duration, "stage-timeout", settings.StageTimeout.Duration,
		"how long staged fragments wait for their commit",
	)
	flags.DurationVar(
		&settings.MultipartTimeout.Duration, "multipart-timeout", settings.MultipartTimeout.Duration,
		"how long an S3 multipart upload may be idle",
	)
	flags.DurationVar(
		&settings.RepairDelay.Duration, "repair-delay", settings.RepairDelay.Duration,
		"how long a server may be silent before its contents are rebuilt",
	)
	flags.Var(&settings.InlineLimit, "inline-limit", "largest object that is stored in its metadata entry")
	flags.Var(
		&settings.MinFragmentSize, "min-fragment-size", "small objects get fewer data fragments, of at least this size",
	)
	flags.Var(&settings.RepairRate, "repair-rate", "bytes per second that each storage server may rebuild")
	flags.Var(&settings.ScrubRate, "scrub-rate", "bytes per second that each disk may scrub")
	flags.Uint32Var(
		&settings.ObjectLayout, "object-layout", settings.ObjectLayout,
		"2 encrypts new objects, for good; clients before v0.5.0 cannot read them",
	)
}

// loadUnderFlags calls load, which overwrites the flags' variables, and then restores the flags that the user gave.
func loadUnderFlags(flags *pflag.FlagSet, load func() error) error {
	givenValues := map[*pflag.Flag]string{}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			givenValues[flag] = flag.Value.String()
		}
	})
	err := load()
	for flag, value := range givenValues {
		err = errors.Join(err, flag.Value.Set(value))
	}
	return err
}
