#!/usr/bin/env python3
"""Read with curl just the bytes that the settlement needs of a night, and print the time as JSON.

Run it through `isolated.sh`. Of a Parquet file those are the chunks of the columns that the
pipeline names, and of any other all. The footers are read from the folder, and are not timed.
"""

import argparse
import json
import os
import re
import subprocess
import time
from pathlib import Path

import pyarrow.parquet as pq
from drive import list_once

PIPELINE = Path(__file__).resolve().parents[2] / "examples/settlement/settlement.sql"
REQUEST_BYTES = 8 << 20
AT_ONCE = 64


def needed(file: Path, names: set[str]) -> list[tuple[int, int]]:
    """Starts and ends, with neighbours joined."""
    if file.suffix != ".parquet":
        return [(0, file.stat().st_size)]
    footer = pq.read_metadata(file)
    ranges: list[tuple[int, int]] = []
    for group in range(footer.num_row_groups):
        for chunk in map(footer.row_group(group).column, range(footer.num_columns)):
            if chunk.path_in_schema in names:
                start = chunk.dictionary_page_offset or chunk.data_page_offset
                end = start + chunk.total_compressed_size
                # Some writers put a copy of the chunk's metadata between two chunks.
                joins = ranges and 0 <= start - ranges[-1][1] < 1024
                ranges.append((ranges.pop()[0] if joins else start, end))
    return ranges


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("night", help="its name in s3://direct")
    night = parser.parse_args().night
    data = Path(os.environ["STORE_LOG"]).parent.parent
    names = set(re.findall(r"\w+", re.sub(r"--.*", "", PIPELINE.read_text())))
    requests = [
        f'url = "{os.environ["AWS_ENDPOINT_URL"]}/direct/{file.relative_to(data)}"\n'
        f"range = {at}-{min(end, at + REQUEST_BYTES) - 1}\n"
        'insecure\nfail\nretry = 9\nnoproxy = "*"\noutput = /dev/null\n'
        'write-out = "%{size_download}\\n"\n'
        for file in sorted((data / night / "events").iterdir())
        for start, end in needed(file, names)
        for at in range(start, end, REQUEST_BYTES)
    ]
    list_once(f"s3://direct/{night}")
    curl = ["curl", "--no-progress-meter", "--fail-early", "--parallel", "--parallel-immediate"]
    began = time.time()
    sizes = subprocess.check_output(
        [*curl, "--parallel-max", str(AT_ONCE), "-K", "-"], input="next\n".join(requests), text=True
    )
    wall = round(time.time() - began, 2)
    print(json.dumps({"wall": wall, "fetched_mb": round(sum(map(int, sizes.split())) / 1e6)}))


if __name__ == "__main__":
    main()
