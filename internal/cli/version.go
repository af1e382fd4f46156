package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/internal/base/buildinfo"
)

func (a *application) newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return a.printResult(map[string]string{
				"version": buildinfo.GetVersion(), "go_version": runtime.Version(), "platform": platform,
			},
				"cpstore %s %s %s", buildinfo.GetVersion(), runtime.Version(), platform)
		},
	}
}
