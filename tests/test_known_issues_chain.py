"""An open bug of the chain's timeouts."""

from pathlib import Path

from known_issues import check_promise, mark_open_bug, poll_condition
from validators import ValidatorNetwork, create_validators

MAX_GAP_SECONDS = 5


def check_next_header(network: ValidatorNetwork) -> None:
    def read_height() -> float:
        height = network.read_metric(0, "chain_height")
        assert height is not None
        return height

    first_height = read_height()
    has_header = poll_condition(lambda: read_height() > first_height, MAX_GAP_SECONDS)
    check_promise(has_header, f"no header came for {MAX_GAP_SECONDS} s")


@mark_open_bug("long-gaps-under-pressure", is_deterministic=False)
def test_headers_continue_when_views_become_slower_than_their_timeout(tmp_path: Path) -> None:
    with create_validators(tmp_path) as network, network.run_latency_proxy():
        network.start_nodes(network.clusters)
        network.wait_until_voting()
        network.wait_for_blocks(0, 5)
        network.latency_seconds = 0.6
        for _ in range(5):
            check_next_header(network)
