"""A search for an object on the status page is recorded as a `read` by the access key `node`, without the user who logged in.

Trigger: an administrator opens /?find=BUCKET/KEY for a bucket that audits its reads. CONTROL=1 runs `cpstore locate` instead.
Result: the page shows the object's location, and the only record has the access key `node` and the server's address. So the query
  "what did the key named operator do?" omits it. The page repeats the lookup at each reload. It shows every time.
Cause: internal/node/statuspage/search.go: runSearch calls admin.Status.LocateObject with the node's router, and that sets no
  LookupRequest.Caller.
"""

import base64
import glob
import json
import re
import time
import urllib.request
from pathlib import Path

import access_support as support
import cluster

STATUS_URL = f"http://127.0.0.1:{cluster.BASE_PORT + 199}"
OBJECT_PATH = "patients/reads.bam"


def run_scenario():
    site = support.TargetSite()
    site.require_cli("bucket", "create", "patients", "--audit-reads")
    Path("reads.bam").write_bytes(cluster.generate_content("reads", 100 * cluster.KIB))
    site.require_cli("put", "reads.bam", OBJECT_PATH)
    site.require_cli("key", "create", "operator", "--admin", "--output", "operator.toml")
    if support.IS_CONTROL:
        support.require_cli("--config", "operator.toml", "locate", OBJECT_PATH)
    else:
        credentials = dict(re.findall(r"""(\w+_key) = ["'](.*)["']""", Path("operator.toml").read_text()))
        token = base64.b64encode(f"{credentials['access_key']}:{credentials['secret_key']}".encode()).decode()
        request = urllib.request.Request(f"{STATUS_URL}/?find={OBJECT_PATH}", headers={"Authorization": f"Basic {token}"})
        urllib.request.urlopen(request).read()
    time.sleep(1)
    paths = glob.glob("target/data/metadata-*/audit/reads-*.jsonl")
    records = [json.loads(line) for path in paths for line in Path(path).read_text().splitlines()]
    names = {record.get("access_key_name", record["access_key"]) for record in records if record.get("key") == "reads.bam"}
    cluster.check_value("access keys in the records of the lookup", names, {"operator"})


cluster.run_test(run_scenario)
