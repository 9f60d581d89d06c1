"""A saved answer in a time zone whose rules changed after its release."""

import tarfile
from pathlib import Path

from format_corpus import FIXTURE_DIRECTORY
from network import run_command


def test_answer_verifies_if_the_rules_of_its_days_are_unchanged(tmp_path: Path) -> None:
    """Release 0.1.0 saved a count of one row of 2026-02-01 by day in America/Vancouver."""
    with tarfile.open(FIXTURE_DIRECTORY / "changed-zone-answer.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    flags = ["--genesis", tmp_path / "genesis.json", "--format=csv"]
    output = run_command("verify", *flags, tmp_path / "answer").stdout
    assert output == "timezone,count\n2026-02-01,1\n"
