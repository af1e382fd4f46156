package cli

import "github.com/spf13/cobra"

// addLinuxCommands adds the mount, the servers, the backup and the benchmark, which build only for Linux.
func (a *application) addLinuxCommands(addGroup func(title string, commands ...*cobra.Command)) {
	addGroup("Runs", a.newMountCommand())
	addGroup("Administration", a.newBackupCommand(), a.newBenchCommand())
	addGroup("Servers", a.newNodeCommands()...)
	addGroup("Servers", a.newDevCommand(), a.newInitCommand(), a.newStartCommand(),
		a.newRecoverCommand(), a.newConfirmRecoveryCommand(), a.newForgetMountCommand())
}
