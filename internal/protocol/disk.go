package protocol

import "strings"

// FormatName returns the name of a class in configuration files, status and metrics.
func (c DiskClass) FormatName() string {
	return strings.ToLower(strings.TrimPrefix(c.String(), "DISK_CLASS_"))
}

// NeedsNewID reports whether the disk was removed only because another store had taken its path.
// If its store returns, it registers as a new disk. d may be nil.
func (d *Disk) NeedsNewID() bool { return d.GetIsReplaced() && d.State == State_STATE_REMOVED }

// IsReclamationHeld reports whether the disk must keep its dead fragments. That includes a lost or replaced disk,
// because its server opens it before the map records its return. d may be nil.
func (d *Disk) IsReclamationHeld() bool {
	return (d.GetState() == State_STATE_LOST) || d.GetIsReplaced() || d.GetIsReturned()
}
