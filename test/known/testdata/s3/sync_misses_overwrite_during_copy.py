"""After a same-size overwrite during a multipart copy, every later `aws s3 sync` leaves the old content (S3-2).

The copy's LastModified is the time of its completion, which follows the overwrite. Needs the AWS CLI ($AWS).
CONTROL=1 overwrites the source after the first sync.
"""

import random
import time

import cluster
import s3_support as s3
from cluster import MIB

OLD_CONTENT, NEW_CONTENT = (random.Random(seed).randbytes(9 * MIB) for seed in (1, 2))


def overwrite_source():
    time.sleep(2)
    s3.put_content("source/reads.bam", NEW_CONTENT)
    time.sleep(2)


def run_scenario():
    s3.start_default_cluster()
    proxy = s3.ForwardingProxy(cluster.BASE_PORT + 40)
    s3.put_content("source/reads.bam", OLD_CONTENT)
    sync = [s3.find_program("AWS", "aws"), "--endpoint-url", proxy.url, "s3", "sync", "s3://runs/source", "s3://runs/mirror"]
    if not s3.IS_CONTROL:
        proxy.before_request = lambda method, target, _: (method == "POST") and ("uploadId" in target) and overwrite_source()
    s3.run_tool(sync, proxy.url).check_returncode()
    proxy.before_request = lambda *_: None
    if s3.IS_CONTROL:
        overwrite_source()
    if s3.get_content("source/reads.bam") != NEW_CONTENT:
        raise RuntimeError("the source was not overwritten")
    s3.run_tool(sync, proxy.url).check_returncode()
    cluster.check_value("the mirror has the new content after a second sync", s3.get_content("mirror/reads.bam") == NEW_CONTENT, True)


cluster.run_test(run_scenario)
