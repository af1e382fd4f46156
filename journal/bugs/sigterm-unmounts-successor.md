# SIGTERM to a detached mount unmounted its successor

Found by a tester (a model).

**Symptom.** A busy mount was detached with `umount --lazy`, and another was started on its directory. SIGTERM to the old process removed the new mount. Without one, it exited with 1.

**Cause.** The process unmounted by path.

**Fix.** It records the device and the ID of its mount, and detaches the directory only if that still shows them. Root unmounts through the descriptor that it has checked.
`fusermount3` accepts only a path, so for other users a mount that is replaced between the check and that call is still detached. Linux offers them no other call.

**Cost.** None.

**Test.** `TestMount/successor` fails without the fix.

**Review.** A model that had not written the change put a tmpfs in place of the mount and over it, and sent SIGINT beside a successor. Each stayed mounted. A mount that another one covers stays attached, without its process.
