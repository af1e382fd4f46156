"""A multipart copy gets InvalidPart if its source was stored again with the same bytes in other parts (S3-2).

A change of metadata does that to a multipart source. CONTROL=1 stores the source with one PutObject.
"""

import cluster
import s3_support as s3

PART_SIZE = 5 * cluster.MIB
PART = b"A" * PART_SIZE


def run_scenario():
    s3.start_default_cluster()
    if s3.IS_CONTROL:
        s3.put_content("source", PART + PART)
    else:
        upload_id = cluster.create_upload("source")
        etags = [cluster.upload_part("source", upload_id, part_number, PART) for part_number in (1, 2)]
        s3.require_status(cluster.complete_upload("source", upload_id, etags), 200)
    upload_id = cluster.create_upload("copy")
    first_etag = s3.copy_part("copy", upload_id, 1, "runs/source", range(PART_SIZE))
    headers = {"x-amz-copy-source": "runs/source", "x-amz-metadata-directive": "REPLACE", "user-agent": "writer/1"}
    s3.require_status(s3.send_request("PUT", "source", headers=headers), 200)
    second_etag = s3.copy_part("copy", upload_id, 2, "runs/source", range(PART_SIZE, 2 * PART_SIZE))
    response = s3.require_status(cluster.complete_upload("copy", upload_id, [first_etag, second_etag]), 200, 400)
    cluster.check_value("status of the completion", response.status, 200)


cluster.run_test(run_scenario)
