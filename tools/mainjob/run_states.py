"""Derives from a machine's records what it has tried to do with each run."""

import json
from pathlib import Path
from typing import Literal, TypedDict

Progress = Literal["tried", "acknowledged"] | None


class RunState(TypedDict):
    shape: str
    publish: Progress
    remove: Progress


def read_run_states(output_directory: Path) -> dict[str, RunState]:
    """Return the state of each run by its path."""
    states: dict[str, RunState] = {}
    for path in output_directory.glob("*.jsonl"):
        if path.name == "machine.jsonl":
            continue
        for line in path.read_text().splitlines():
            record = json.loads(line)
            if record["operation"] not in ("publish", "remove"):
                continue
            operation: Literal["publish", "remove"] = record["operation"]
            state = states.setdefault(record["run"], {"shape": record["shape"], "publish": None, "remove": None})
            if state[operation] != "acknowledged":
                state[operation] = "acknowledged" if record["exit_code"] == 0 else "tried"
    return states
