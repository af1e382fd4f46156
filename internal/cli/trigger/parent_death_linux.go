package trigger

import "syscall"

// setParentDeathSignal keeps the command of a killed watch from running beside its repetition by the next one.
func setParentDeathSignal(attributes *syscall.SysProcAttr) { attributes.Pdeathsig = syscall.SIGTERM }
