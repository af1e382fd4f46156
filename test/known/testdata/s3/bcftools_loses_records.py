"""The range guard's 412 makes bcftools 1.16 omit records and exit with 0 (S3-2).

bcftools ignores a failed seek, whatever its cause. Needs bcftools on PATH. CONTROL=1 omits the overwrite.
"""

import random
from email.message import Message
from pathlib import Path

import cluster
import s3_support as s3

HEADER = "##fileformat=VCFv4.2\n##contig=<ID=c>\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n"
REGIONS = "c:100000-101000,c:900000-901000,c:1800000-1801000"
EXPECTED_RECORD_COUNT = 150


def create_variants(label: str) -> bytes:
    """Both labels give the same offsets, so one index fits both versions."""
    generator = random.Random(1)
    lines = [f"c\t{position}\t{label}{generator.getrandbits(200):050x}\tA\tC\t.\t.\t.\n" for position in range(1, 2000000, 20)]
    Path("calls.vcf").write_text(HEADER + "".join(lines))
    cluster.run_command("bcftools", "view", "--no-version", "-Oz", "-l", "0", "-o", "calls.vcf.gz", "calls.vcf")
    cluster.run_command("bcftools", "index", "--force", "--tbi", "calls.vcf.gz")
    return Path("calls.vcf.gz").read_bytes()


def run_scenario() -> None:
    s3.start_default_cluster()
    old_content, new_content = create_variants("old"), create_variants("new")
    s3.put_content("remote.vcf.gz", old_content)
    s3.put_content("remote.vcf.gz.tbi", Path("calls.vcf.gz.tbi").read_bytes())
    proxy, ranges = s3.ForwardingProxy(cluster.BASE_PORT + 40), []

    def overwrite_key(method: str, target: str, headers: Message) -> None:
        if "Range" in headers:
            ranges.append(headers["Range"])
            if (len(ranges) == 2) and not s3.IS_CONTROL:
                s3.put_content("remote.vcf.gz", new_content)

    proxy.before_request = overwrite_key
    command = ["bcftools", "view", "-H", "-r", REGIONS, "s3+http://runs/remote.vcf.gz"]
    result = s3.run_tool(command, proxy.url)
    if (len(ranges) < 2) or (s3.IS_CONTROL and (result.returncode != 0)):
        raise RuntimeError(f"{command} sent {ranges} and exited with {result.returncode}: {result.stderr}")
    record_count = len(result.stdout.splitlines())
    is_right = (result.returncode != 0) or (record_count == EXPECTED_RECORD_COUNT)
    actual = f"exit code {result.returncode}, {record_count} records"
    cluster.check_condition("query", is_right, f"{EXPECTED_RECORD_COUNT} records or an error", actual)


cluster.run_test(run_scenario)
