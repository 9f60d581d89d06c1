"""Open bugs of `consume`."""

import json
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from kafka_mock import FETCH_API, MockCluster, run_mock_cluster
from known_issues import (
    attempt_command,
    check_promise,
    mark_open_bug,
    poll_condition,
    run_small_network,
)
from network import TIMEOUT_SECONDS, Network, Result, User, wait_until
from test_kafka_faults import Topic
from validators import ValidatorNetwork, create_validators

NOT_LEADER_OR_FOLLOWER = 6
# A consumer saves the mark of an idle partition within two intervals of 5 s.
MARK_DELAY_SECONDS = 11
TIMEOUT_FLAG = f"--timeout={TIMEOUT_SECONDS}"
DELETION_ERROR = "but this feed has only reached"
REPLACEMENT_ERROR = "use another name with --feed"


def start_nodes_with_format(network: ValidatorNetwork, version: int) -> None:
    """Start nodes that support formats up to `version`, and wait until the chain has it."""
    network.environments = {x: {"TALLYHOUSE_TEST_FORMAT": str(version)} for x in network.clusters}
    network.start_nodes(network.clusters)
    network.wait_until_voting()

    def has_format() -> bool:
        status = network.owner.start_command("status").communicate()[0]
        return f"runs format {version}\n" in status and status.count("runs format") == 1

    wait_until(has_format)


@contextmanager
def run_format_4_network(directory: Path) -> Iterator[ValidatorNetwork]:
    with create_validators(directory) as network:
        path = network.directory / "genesis.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"version": 4}))
        start_nodes_with_format(network, 4)
        yield network


@pytest.fixture(scope="module")
def format_4_owner(tmp_path_factory: pytest.TempPathFactory) -> Iterator[User]:
    with run_format_4_network(tmp_path_factory.mktemp("format-4")) as network:
        yield network.owner


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    with run_small_network(tmp_path_factory.mktemp("kafka")) as small_network:
        yield small_network


@pytest.fixture
def cluster() -> Iterator[MockCluster]:
    with run_mock_cluster() as running_cluster:
        yield running_cluster


def attempt_consume(topic: Topic, *flags: str, allowed_error: str) -> Result:
    """Consume to the end, which must succeed or fail with a message that has `allowed_error`."""
    arguments = (*topic.list_arguments(), "--until-end", *flags)
    result = attempt_command(topic.owner, *arguments, timeout_seconds=TIMEOUT_SECONDS)
    assert result.returncode == 0 or allowed_error in result.stderr, result.stderr
    return result


def replace_topic(topic: Topic) -> None:
    topic.cluster.call_function("topic_delete", topic.name)
    topic.cluster.create_topic(topic.name)


@mark_open_bug("consumer-across-upgrade-saves-no-marks", is_deterministic=False)
def test_consumer_records_its_topic_after_an_upgrade(tmp_path: Path, cluster: MockCluster) -> None:
    with run_format_4_network(tmp_path) as network:
        topic = Topic(network.owner, cluster, "upgraded")
        topic.send_numbers([0])
        with topic.run_consumer(TIMEOUT_FLAG) as process:
            wait_until(lambda: topic.read_numbers() == [0])
            network.kill_nodes(network.clusters)
            start_nodes_with_format(network, 5)
            topic.send_numbers([1, 2])
            wait_until(lambda: topic.read_numbers() == [0, 1, 2])
            time.sleep(MARK_DELAY_SECONDS)
            process.send_signal(signal.SIGINT)
            process.communicate(timeout=TIMEOUT_SECONDS)
        replace_topic(topic)
        topic.send_numbers([100, 101, 2, 103])
        result = attempt_consume(topic, allowed_error=REPLACEMENT_ERROR)
        check_promise(result.returncode != 0, f"the table has {topic.read_numbers()}")


@mark_open_bug("deletion-flag-accepts-replaced-topic")
def test_deletion_flag_does_not_accept_a_replaced_topic(
    format_4_owner: User, cluster: MockCluster
) -> None:
    topic = Topic(format_4_owner, cluster, "replaced")
    topic.send_numbers([0, 1])
    topic.consume_messages(TIMEOUT_FLAG)
    replace_topic(topic)
    # The commit marker takes the last saved offset.
    topic.send_numbers([100], has_marker=True)
    topic.send_numbers([102])
    result = attempt_consume(topic, "--allow-deleted-messages", allowed_error=REPLACEMENT_ERROR)
    check_promise(result.returncode != 0, f"the table has {topic.read_numbers()}")


@mark_open_bug("old-deletion-stops-format-4-feed")
def test_deletion_before_the_first_run_is_no_error_in_format_4(
    format_4_owner: User, cluster: MockCluster
) -> None:
    topic = Topic(format_4_owner, cluster, "continued", 2)
    topic.send_numbers([50], partition=1)
    cluster.delete_records(topic.name, 1, 1)
    topic.send_numbers([0])
    topic.consume_messages(TIMEOUT_FLAG)
    result = attempt_consume(topic, allowed_error=DELETION_ERROR)
    check_promise(result.returncode == 0, result.stderr)


@mark_open_bug("format-4-feed-without-rows-misses-deletion")
def test_deletion_in_a_feed_without_rows_is_an_error_in_format_4(
    format_4_owner: User, cluster: MockCluster
) -> None:
    topic = Topic(format_4_owner, cluster, "rowless")
    topic.consume_messages(TIMEOUT_FLAG)
    for n in range(2):
        topic.send_numbers([n])
    cluster.delete_records(topic.name, 0, 1)
    result = attempt_consume(topic, allowed_error=DELETION_ERROR)
    check_promise(result.returncode != 0, f"the table has {topic.read_numbers()}")


@mark_open_bug("consume-ignores-timeout-of-fetch", is_deterministic=False)
def test_until_end_times_out_if_every_fetch_fails(owner: User, cluster: MockCluster) -> None:
    topic = Topic(owner, cluster, "unfetchable")
    topic.send_numbers([0])
    cluster.fail_requests(FETCH_API, NOT_LEADER_OR_FOLLOWER, 10_000)
    with topic.run_consumer("--until-end", "--timeout=3") as process:
        has_exited = poll_condition(lambda: process.poll() is not None, 12)
        check_promise(has_exited, "consume --timeout=3 still runs after 12 s")
        assert process.returncode != 0


@mark_open_bug("stopped-consumer-loses-marks", is_deterministic=False)
def test_tombstone_before_an_invalid_message_counts_as_read(
    owner: User, cluster: MockCluster
) -> None:
    topic = Topic(owner, cluster, "stopped")
    topic.send_numbers([0, None])
    # This value is out of range for INT.
    topic.send_numbers([2**40])
    assert "--skip-messages 0:2" in topic.consume_messages(TIMEOUT_FLAG, expected_code=2)
    cluster.delete_records(topic.name, 0, 2)
    result = attempt_consume(topic, "--skip-messages=0:2", allowed_error=DELETION_ERROR)
    check_promise(result.returncode == 0, result.stderr)
