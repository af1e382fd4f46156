# A get failed on a file system with `O_TMPFILE` and without `link`

A reviewer, a model, suspected it, and a FUSE file system in a test showed it. `get` wrote the whole file, and then failed with "link: operation not permitted". So did each save of a cursor file. v0.5.0 has the same code. `download` does not use it.

**Cause.** `createUnlinkedFile` took a successful `O_TMPFILE` as proof that the file can be linked. A FUSE daemon implements the two separately.

**Fix.** Unless the file system is a known local one, an empty file is linked and removed first. If that fails, the content goes to a named temporary file, as on NFS.

**Cost.** One `fstatfs` for each file. On such a file system also an open, a link and an unlink, between which a killed process leaves an empty `.cpstore-get-*` file.

**Test.** `TestWriteFileOnFileSystemWithoutLinks` failed without the fix.

A reviewer, a model, has read the fix, and found no defect.
