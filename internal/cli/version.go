package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func (a *application) newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			// The go command derives the version from the module or from the checkout.
			build, _ := debug.ReadBuildInfo()
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return a.printResult(map[string]string{"version": build.Main.Version, "go_version": build.GoVersion, "platform": platform},
				"cpstore %s %s %s", build.Main.Version, build.GoVersion, platform)
		},
	}
}
