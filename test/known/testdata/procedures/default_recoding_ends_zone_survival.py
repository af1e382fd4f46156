"""'bucket update --coding default' re-codes large stripes to a coding that does not survive the loss of a zone.

Trigger: 8+4 in three zones, then 'settings --coding 4+2', which both survive the loss of a zone. 'settings --recode' and
'bucket update --coding 4+2' are refused, since full stripes would become 6+2. The operator then runs
'bucket update --coding default', which means the same. With VARIANT=age, the bucket has '--recode-after' before the
change of the settings, so 'settings --coding 4+2' alone starts the re-coding.
Result: the command exits with 0. The full stripes become 6+2, 'status --wait' never passes, and the loss of a zone makes
objects unreadable that survived it before. It shows in every run.
Cause: changeRecodePolicy and checkCoding (internal/metadata/control/recode.go) return before any check if the policy has
no coding of its own, and checkRecodedStripesSpread (redundancy_check.go) runs only under RecodesAllBuckets.
CONTROL=1 gives the bucket no policy.
"""

import os
from pathlib import Path

import cluster
import procedure_support as support

HAS_EARLIER_POLICY = os.environ.get("VARIANT") == "age" and not support.IS_CONTROL


def run_update(*arguments: str) -> bool:
    result = support.run_cli(*arguments)
    support.log_step(f"{' '.join(arguments)} exited with {result.returncode}: {result.stderr.strip()}")
    return result.returncode == 0


def run_scenario() -> None:
    support.add_nodes(metadata_count=3, storage_count=12, zone_count=3)
    support.start_cluster(data_fragments=8, parity_fragments=4, read_lease="2s", stage_timeout="10s", repair_delay="10m")
    Path("large").write_bytes(cluster.generate_content("large", 32 * cluster.MIB))
    for index in range(8):
        support.require_cli("put", "large", f"{cluster.BUCKET}/large-{index}")
    if HAS_EARLIER_POLICY:
        support.require_cli("bucket", "update", cluster.BUCKET, "--recode-after", "1s")
        is_recoding = run_update("settings", "--coding", "4+2")
    else:
        support.require_cli("settings", "--coding", "4+2")
        run_update("settings", "--recode")
        run_update("bucket", "update", cluster.BUCKET, "--coding", "4+2")
        is_recoding = not support.IS_CONTROL and run_update("bucket", "update", cluster.BUCKET, "--coding", "default")
    if is_recoding:
        support.wait_for_recoding(60)
    cluster.check_health("after the update", 30)
    support.log_step(support.get_zone_survival())
    support.log_step(support.require_cli("locate", f"{cluster.BUCKET}/large-0"))

    support.kill_nodes(support.list_nodes("storage", "zone-1"))
    cluster.check_value("unreadable objects without zone-1", len(support.list_unreadable()), 0)


cluster.run_test(run_scenario)
