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
			_, err := admin.UpdateSettings(ctx, router, func(current *protocol.Settings) {
				flagErr = loadUnderFlags(flags, func() error {
					settings = config.NewSettingsFromProto(current)
					return nil
				})
				if flagErr == nil {
					settings.CopyTo(current)
				}
			})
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
