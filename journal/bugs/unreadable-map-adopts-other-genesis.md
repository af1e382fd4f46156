# An unreadable map was replaced by that of a cluster that had formed again

The tester of disks, a model, started all nodes without their mounts, and then one storage server with its own directory and EIO on `cluster-map`.
It saved the empty cluster's map, and could not rejoin the original. This was a regression of [that replacement](unreadable-sector-stops-start.md), and was never released.

**Cause.** The node recognized its cluster by finding its own name in the map.

**Fix.** The map must also list a metadata store whose sync count is in the node's `witness` file.

**Safety.** Store IDs are random. Sync counts come from heartbeats, which start after a registration, and another genesis refuses that.

**Cost.** A node that has witnessed none of the present stores exits and names the remedy.

**Test.** `TestUnreadableCachedMapIsNotReplacedByMapOfOtherGenesis`.
