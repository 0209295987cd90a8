"""Reads expected-failures.md, which says which checks are expected to object in which scenarios, and for which open bug."""

import re
from dataclasses import dataclass
from pathlib import Path

LIST = Path(__file__).resolve().parent / "expected-failures.md"


@dataclass
class Failure:
    scenario: str
    checks: list
    bug: str


def load():
    rows = [line.strip("|").split("|") for line in LIST.read_text().splitlines() if line.startswith("| `")]
    return [Failure(scenario.strip(" `"), re.findall(r"`(.+?)`", checks), bug.strip()) for scenario, checks, bug, _ in rows]


def covers(record, finding):
    """An expected failure covers only what happens within the scenario's `with s.open_bug()`."""
    return finding.excusable and any(span.t0 <= finding.t <= span.t1 for span in record["open-bug"])


def bugs_by_check(failures, scenario):
    """The checks that may object in this scenario, each with the bug that makes it. No other is excused."""
    return {check: failure.bug for failure in failures if failure.scenario == scenario for check in failure.checks}
