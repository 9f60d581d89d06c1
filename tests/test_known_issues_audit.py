"""An open bug of audits."""

from pathlib import Path

from known_issues import check_promise, mark_open_bug
from network import TIMEOUT_SECONDS, run_network, wait_until
from test_query_memory import SEGMENT_ROWS, load_lines


@mark_open_bug("audit-refused-for-memory")
def test_index_of_a_wide_table_can_be_audited(tmp_path: Path) -> None:
    flags = "--nodes-per-cluster=1", "--threads-per-node=1"
    with run_network(tmp_path / "network", *flags) as network:
        owner, names = network.owner, [f"m{index}" for index in range(12)]
        owner.run_sql(f"""
            CREATE TABLE boxes (port INTEGER, {", ".join(f"{name} INTEGER" for name in names)})
            WITH (dimensions = 'port', measures = '{", ".join(names)}')""")
        lines = (f"{index % 100}{',1' * len(names)}" for index in range(SEGMENT_ROWS))
        load_lines(owner, tmp_path / "boxes.csv", ",".join(["port", *names]), lines)

        def is_segment_audited() -> bool:
            sql = "AUDIT VIEW boxes_port_default_idx"
            with owner.start_command("sql", "--timeout", TIMEOUT_SECONDS, sql) as process:
                output, error = process.communicate()
            assert process.returncode == 0 or "memory_budget_mib" in error, error
            check_promise(process.returncode == 0, error)
            return str(SEGMENT_ROWS) in output

        wait_until(is_segment_audited)
