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

const objectLayoutFlag = "object-layout"

// clusterSettings adds the settings that no inventory has.
type clusterSettings struct {
	config.Settings
	RecodesAllBuckets bool `toml:"recode,omitempty" json:"recode,omitempty"`
}

func (a *application) newSettingsCommand() *cobra.Command {
	settings := clusterSettings{Settings: config.NewFleetSettings()}
	var isForced bool
	flags := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	addSettingsFlags(flags, &settings.Settings)
	addRedundancyFlags(flags, &settings)
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show the cluster's settings, or change those given as flags",
		Args:  cobra.NoArgs,
		RunE: a.runAdminRequest(func(ctx context.Context, router *routing.Router, _ []string) error {
			var flagErr error
			applyFlags := func(current *protocol.Settings) {
				flagErr = loadUnderFlags(flags, func() error {
					settings.Settings = config.NewSettingsFromProto(current)
					settings.RecodesAllBuckets = current.RecodesAllBuckets
					settings.ObjectLayout = current.GetEffectiveObjectLayout()
					return nil
				})
				if flagErr == nil {
					settings.CopyTo(current)
					current.RecodesAllBuckets = settings.RecodesAllBuckets
				}
			}
			err := readOrUpdateSettings(ctx, router, flags, isForced, applyFlags)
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
	command.Flags().BoolVar(&isForced, "force", false,
		"skip the checks of free space, survival and maintenance, and allow --replica-count 1")
	return command
}

func addRedundancyFlags(flags *pflag.FlagSet, settings *clusterSettings) {
	flags.Var(codingValue{&settings.DataFragments, &settings.ParityFragments}, codingFlag,
		"data and parity fragments of new stripes; existing ones follow with --recode")
	flags.BoolVar(&settings.RecodesAllBuckets, "recode", false,
		"re-code all buckets to the cluster's coding in the background; --recode=false stops that")
	flags.Uint32Var(&settings.ReplicaCount, "replica-count", settings.ReplicaCount,
		"replicas of each metadata shard: 1, 3 or 5")
	flags.Uint32Var(&settings.MaxFragmentsPerRack, "max-fragments-per-rack", settings.MaxFragmentsPerRack,
		"fragments of a stripe that one rack may hold, or 0 for any number; existing stripes move in the background")
}

// readOrUpdateSettings passes a copy of the settings to applyFlags, and stores the result if any of flags is given.
func readOrUpdateSettings(
	ctx context.Context, router *routing.Router, flags *pflag.FlagSet, isForced bool,
	applyFlags func(*protocol.Settings),
) error {
	isUpdate := false
	flags.VisitAll(func(flag *pflag.Flag) { isUpdate = isUpdate || flag.Changed })
	if isUpdate {
		settings, err := admin.UpdateSettingsWithForce(ctx, router, isForced, applyFlags)
		if err != nil {
			return err
		}
		// A node with an earlier layout accepts plaintext. The other settings must be changeable during an outage.
		if flags.Changed(objectLayoutFlag) && (settings.ObjectLayout >= protocol.ObjectLayout2) {
			return admin.WaitForObjectLayout(ctx, router)
		}
		return admin.WaitForSettings(ctx, router)
	}
	view, err := router.Refresh(ctx)
	if err != nil {
		return err
	}
	applyFlags(view.Settings().CloneVT())
	return nil
}

// addSettingsFlags adds a flag for each setting that both settings and dev can change.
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
		&settings.ObjectLayout, objectLayoutFlag, settings.ObjectLayout,
		"for good: 2 encrypts new objects (clients need v0.5.0); 3 also groups numbered files in new buckets (v0.6.0)",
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
