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
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return a.printResult(map[string]string{"version": getVersion(), "go_version": runtime.Version(), "platform": platform},
				"cpstore %s %s %s", getVersion(), runtime.Version(), platform)
		},
	}
}

// getVersion returns what the go command derived from the module or from the checkout.
func getVersion() string {
	build, _ := debug.ReadBuildInfo()
	return build.Main.Version
}
