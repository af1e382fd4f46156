#!/usr/bin/env python3
"""Prints the figures of loads of run_machine.py. RESULTS has each host's output directory under the host's name.

Usage: summarize.py RESULTS LAYOUT_JSON LABEL...

A label watch-NAME:LOAD selects the events of LOAD at those watchers, and usage:START:END the machines' counters
between two Unix times.
"""

import sys
from pathlib import Path

from load_summary import summarize_load
from results import Results
from usage_summary import print_usage
from watch_summary import summarize_watchers


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    results = Results(Path(sys.argv[1]), Path(sys.argv[2]))
    for label in sys.argv[3:]:
        if label.startswith("watch-"):
            summarize_watchers(results, *label.split(":"))
        elif label.startswith("usage:"):
            print(f"== {label}")
            print_usage(results, *map(float, label.split(":")[1:]))
        else:
            summarize_load(results, label)


if __name__ == "__main__":
    main()
