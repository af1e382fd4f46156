package cli

import "github.com/spf13/cobra"

// addLinuxCommands adds the mount, the mirror, the servers, the backup and the benchmark, which only Linux has.
func (a *application) addLinuxCommands(addGroup func(title string, commands ...*cobra.Command)) {
	addGroup("Runs", a.newMountCommand(), a.newMirrorCommand())
	addGroup("Administration", a.newBackupCommand(), a.newBenchCommand())
	addGroup("Servers", a.newNodeCommands()...)
	addGroup("Servers", a.newDevCommand(), a.newInitCommand(), a.newStartCommand(),
		a.newRecoverCommand(), a.newConfirmRecoveryCommand(), a.newForgetMountCommand())
}
