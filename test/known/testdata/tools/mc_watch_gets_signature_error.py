"""`mc mirror --watch` from the gateway copies nothing and retries without end, because it gets "check the secret key" instead of 501.

Trigger: `mc mirror --watch` or `mc watch` with valid credentials. Its request repeats the parameter `events`, and mc signs
the values in the order in which it sends them, which MinIO accepts. CONTROL=1 runs `mc watch --events put`, which has one value.

Result: 403 SignatureDoesNotMatch. `mc mirror --watch` then restarts about once a second, and cancels its copy of the
existing objects each time. It shows in every run.

Cause: internal/base/awssign sorts equal parameters by their values, as Signature Version 4 specifies, and the signature is
checked before the unsupported parameter. The deviation is mc's.

It needs $MC.
"""

import os
import subprocess

import cluster
from workflow_support import IS_CONTROL, require_success, start_default_cluster


def run_scenario():
    start_default_cluster()
    require_success(cluster.put_object("existing", 100))
    os.mkdir("copy")
    access_key, secret_key = cluster.credentials["access_key"], cluster.credentials["secret_key"]
    environment = os.environ | {"MC_HOST_store": f"http://{access_key}:{secret_key}@{cluster.GATEWAY_ADDRESS}"}
    arguments = ["watch", "--events", "put", "store/runs"] if IS_CONTROL else ["mirror", "--watch", "store/runs", "copy"]
    command = ["timeout", "8", os.environ["MC"], "--config-dir", "mc-config", *arguments]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    output = result.stdout + result.stderr
    print(f"exit code {result.returncode}; copied {os.listdir('copy')}; output: {output[:300]}")
    cluster.check_value("errors that blame the signature", output.count("signature does not match"), 0)


cluster.run_test(run_scenario)
