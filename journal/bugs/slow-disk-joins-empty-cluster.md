# A storage server with a slow disk joined a cluster that had formed again

`TestStorageServersRefuseAClusterThatFormedAgain` failed on a starved machine. A storage server without its state files needed 3.9 s to open its disk, and joined the empty cluster.
Its disk was then refused, so no fragment was lost, but the server had cached the wrong cluster's map.

**Cause.** Only a disk with fragments shows that such a server belongs elsewhere. After 3 s, the server registered without the disks that were still opening.

**Fix.** A server that its map does not list waits for its disks' first attempts, for up to the 30 s during which it is not ready anyway. A known server still registers after 3 s. The change only delays a registration.

**Limit.** A disk that counts as hung is still omitted. The cluster refuses it when it responds.

**Test.** `TestStorageServerWithSlowDiskDoesNotJoinEmptyCluster`.
