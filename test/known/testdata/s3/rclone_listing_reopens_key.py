"""`rclone --ignore-checksum` writes a file of two versions if a second job lists the directory (S3-15, S3-2, P2).

rclone sends no If-Match, and for an object with an MD5 as its ETag no HEAD, so only its listing opens the key. The sizes
scale down its download of files above 256 MiB. Needs rclone ($RCLONE). CONTROL=1 gives each job its own --user-agent.
"""

from pathlib import Path

import cluster
import s3_support as s3

SIZE = 36 * cluster.MIB
OLD_CONTENT, NEW_CONTENT = b"A" * SIZE, b"B" * SIZE


def run_rclone(job_name, url, *arguments):
    flags = ["--multi-thread-cutoff", "6M", "--multi-thread-chunk-size", "6M", "--ignore-checksum"]
    flags += ["--user-agent", f"rclone/{job_name}"] if s3.IS_CONTROL else []
    return s3.run_tool([s3.find_program("RCLONE", "rclone"), *flags, *arguments], url)


def run_scenario():
    s3.start_default_cluster()
    s3.put_content("run/reads", OLD_CONTENT)
    s3.put_content("run/notes", b"notes")
    proxy, ranges = s3.ForwardingProxy(cluster.BASE_PORT + 40), []

    def overwrite_key(method, target, headers):
        if "Range" in headers:
            ranges.append(headers["Range"])
            if len(ranges) == 5:
                s3.put_content("run/reads", NEW_CONTENT)
                run_rclone("job-2", f"http://{cluster.GATEWAY_ADDRESS}", "cat", "store:runs/run/notes").check_returncode()

    proxy.before_request = overwrite_key
    result = run_rclone("job-1", proxy.url, "copy", "store:runs/run", "output")
    if len(ranges) < 5:
        raise RuntimeError(f"rclone sent {len(ranges)} ranges, expected at least 5: {result.stderr}")
    content = Path("output/reads").read_bytes() if result.returncode == 0 else NEW_CONTENT
    actual = f"exit code {result.returncode}, {content.count(b'A')} of {SIZE} bytes from the old version"
    cluster.check_condition("download", content in (OLD_CONTENT, NEW_CONTENT), "a whole version or an error", actual)


cluster.run_test(run_scenario)
