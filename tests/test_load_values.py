"""Type inference and the flags for text keep the values of every format."""

import json
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.network import User


def write_numbers(path: Path, numbers: list[float]) -> Path:
    if path.suffix == ".parquet":
        pq.write_table(pa.table({"x": numbers}), path)
    else:
        path.write_text("".join(json.dumps({"x": x}).replace("e+", "e") + "\n" for x in numbers))
    return path


def test_code_with_the_letter_e_stays_text(owner: User) -> None:
    rows = "code,a,b\n12E3,1.2e3,1e+03\n4711,1,1e-1\n"
    owner.run_command("load", "--create", "codes", "-", stdin=rows)
    expected = [["12E3", 1200, "1000.0"], ["4711", 1, "0.1"]]
    assert owner.query_rows("SELECT * FROM codes ORDER BY 1") == expected


def test_exponent_among_numbers_is_a_number(owner: User) -> None:
    rows = "a,b\n1e5,1E5\n7,2.5\n"
    owner.run_command("load", "--create", "exponents", "-", stdin=rows)
    expected = [[7, "2.5"], [100_000, "100000.0"]]
    assert owner.query_rows("SELECT * FROM exponents ORDER BY 1") == expected


def test_json_keys_with_other_symbols_are_not_merged(owner: User) -> None:
    command = ["load", "--create", "--dry-run", "prices", "-"]
    result = owner.run_command(*command, stdin='{"price $":1}\n{"price €":2}\n', expected_code=2)
    assert '"price $" and "price €"' in result.stderr
    owner.run_command(*command, stdin='{"Weight (kg)":1}\n{"weight_kg":2}\n')


@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
def test_decimal_comma_does_not_apply_to_numbers(owner: User, tmp_path: Path, suffix: str) -> None:
    path, table = write_numbers(tmp_path / f"rows.{suffix}", [1.234, 1e16]), f"comma_{suffix}"
    owner.run_command("load", "--create", "--decimal-separator=,", "--round", table, path)
    assert owner.query_rows(f"SELECT x FROM {table} ORDER BY 1") == [["1.234"], [f"{10**16}.000"]]


@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
def test_null_flag_applies_to_numbers(owner: User, tmp_path: Path, suffix: str) -> None:
    path, table = write_numbers(tmp_path / f"rows.{suffix}", [-999, 1.5]), f"null_{suffix}"
    owner.run_command("load", "--create", "--null=-999", table, path)
    assert owner.query_rows(f"SELECT x FROM {table} ORDER BY 1") == [["1.5"], [None]]


@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
@pytest.mark.parametrize("null_text", ["-999", "-999.00"])
def test_null_flag_matches_numbers_by_value(
    owner: User, tmp_path: Path, suffix: str, null_text: str
) -> None:
    path = write_numbers(tmp_path / f"rows.{suffix}", [-999, -999.0, -999.5])
    table = f"null_by_value_{suffix}_{len(null_text)}"
    owner.run_command("load", "--create", f"--null={null_text}", table, path)
    assert owner.query_rows(f"SELECT x FROM {table} ORDER BY 1") == [["-999.5"], [None], [None]]


@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
def test_null_code_does_not_match_a_number(owner: User, tmp_path: Path, suffix: str) -> None:
    path, table = write_numbers(tmp_path / f"rows.{suffix}", [0, 99, 1000]), f"null_codes_{suffix}"
    flags = [f"--null={text}" for text in ("00000000", "0.0", "-0", "099", "+99", "1E3")]
    owner.run_command("load", "--create", *flags, table, path)
    assert owner.query_rows(f"SELECT x FROM {table} ORDER BY 1") == [[0], [99], [1000]]


def test_epoch_times_need_their_unit_and_equal_their_texts(owner: User, tmp_path: Path) -> None:
    owner.run_sql("CREATE TABLE epochs (at TIMESTAMP, day DATE)")
    for unit, text in [
        ("s", "at,day\n1700000000.2500001,20231114\n-0.5,-86400\n"),
        ("ms", '{"at": 1700000000250, "day": 1699920000000}\n'),
        ("us", '{"at": "1.70000000025e15", "day": "2023-11-14"}\n'),
    ]:
        result = owner.run_command("load", "epochs", "-", stdin=text, expected_code=2)
        assert "--epoch-unit" in result.stderr
        owner.run_command("load", "--epoch-unit", unit, "epochs", "-", stdin=text)
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table({"at": [1700000000249999501], "day": [1699920000e9]}), path)
    assert "--epoch-unit" in owner.run_command("load", "epochs", path, expected_code=2).stderr
    owner.run_command("load", "--epoch-unit=ns", "epochs", path)
    for row, message in [
        ("20231114,", "may be a date"),
        (",1700000000", "has a time of day"),
        ("1700000000250,", "out of range"),
    ]:
        arguments = ("load", "--epoch-unit=s", "epochs", "-")
        result = owner.run_command(*arguments, stdin=f"at,day\n{row}\n", expected_code=2)
        assert message in result.stderr
    assert sorted(owner.query_rows("SELECT at::text, day FROM epochs")) == [
        ["1969-12-31 23:59:59.5", "1969-12-31"],
        *[["2023-11-14 22:13:20.25", "2023-11-14"]] * 4,
    ]
