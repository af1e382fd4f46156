"""Beside metadata servers of v0.4.0, the new commands for re-coding exit with 0 without their checks or their effect.

Trigger: the new command runs 'bucket update --coding 6+3' and 'settings --recode' before the servers are upgraded.
Result: the first prints "updated bucket runs", and has no effect, also after the upgrade. The second stores the flag
without any check. After the upgrade, that flag makes 'settings --coding' fail until layout 2. It shows in every run.
Cause: a leader of v0.4.0 drops UpdateBucketRequest.recoding and keeps Settings.recodes_all_buckets as unknown fields.
UpdateSettingsWithForce (internal/cluster/admin/admin.go) checks the revision only for the object layout, and UpdateBucket
(internal/client/objectio/buckets.go) does not check it for a coding.
CONTROL=1 starts the servers on this release, with object layout 1.
It needs the path of the v0.4.0 program in $V4_BINARY.
"""

import cluster
import procedure_support as support


def run_scenario() -> None:
    support.add_nodes(metadata_count=3, storage_count=9)
    if support.IS_CONTROL:
        support.start_cluster(object_layout=1)
    else:
        if not support.V4_BINARY:
            raise RuntimeError("V4_BINARY is unset, expected the path of the v0.4.0 program")
        support.start_cluster(support.V4_BINARY)

    for arguments in [("bucket", "update", cluster.BUCKET, "--coding", "6+3"), ("settings", "--recode")]:
        result = support.run_cli(*arguments)
        cluster.check_condition(f"exit code of {' '.join(arguments)}", result.returncode != 0, "a refusal", result.returncode)
    support.log_step(support.require_cli("bucket", "list", "--json").strip())
    cluster.check_value("recode in the settings", cluster.query_cli("settings").get("recode", False), False)


cluster.run_test(run_scenario)
