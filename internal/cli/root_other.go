//go:build !linux

package cli

import "github.com/spf13/cobra"

func (*application) addLinuxCommands(func(title string, commands ...*cobra.Command)) {}
