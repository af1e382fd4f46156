# The `recover` of v0.5.0 bypassed this release's refusals

Suspected by a tester (a model), and shown by a reviewer (a model) on real processes. Against servers of this release with object layout 2, that command restored
[an abandoned backup](recovery-hides-its-predecessor.md) and exited with 0. All 24 files of a run became unreadable.
With layout 3, it recovered the groups and then could not check the runs. Its error suggested `--skip-run-check`, which serves manifests that lack files.

**Cause.** The command makes its own plan, so the checks of the plan depend on its release. Servers refused its survey only beside a [half quorum](two-racks-lose-witness-quorum.md).

**Fix.** A server whose map is at revision 5 refuses that survey. A half quorum needs revision 5, so this replaces the earlier condition.

**Safety.** The change only adds a refusal. That command changes nothing while a storage server refuses `GET_CACHED_MAP`, so the refusal also holds if all metadata servers are empty.
The only other sender is a metadata server without disks in its map, and none of v0.5.0 can join at revision 5.

**Cost.** After the upgrade, `recover` must be of this release. While only metadata servers are upgraded, the earlier command omits their error, and refers to their log.

**Limit.** That command still runs, with the bugs of its release, before revision 5, or if no upgraded server with a map answers.

**Test.** `TestUpgradeEndsWithRefusalOfRevision4Survey`, which its author saw fail without the fix. On real processes, the command of v0.5.0 exited with 1 after the loss of all
metadata servers, and of two beside storage servers of v0.5.0. This release's command then restored the run. A second model has read the change, and found no defect.

**Review.** On real processes with two of three metadata servers upgraded, a reviewer (a model) rolled both back. In that state, the `recover` of either release also restored a run.
With all three upgraded, that of v0.5.0 exited with 1, and this release's succeeded.
