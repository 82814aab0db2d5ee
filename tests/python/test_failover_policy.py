"""The choice of the next address and of the backoff."""

from unittest.mock import Mock

from subspace import Options, messages as v1
from subspace.connection import NodeConnection
from subspace.failover import FailoverPolicy


def test_advertised_address_precedes_given_address_until_it_fails():
    policy = FailoverPolicy(["tcp://node1:1"])
    policy.record_addresses(["tcp://node2:1"])
    assert {policy.choose_address() for _ in range(50)} == {"tcp://node2:1"}
    policy.record_failure("tcp://node2:1")
    assert policy.choose_address() == "tcp://node1:1"


def test_standby_address_is_tried_once():
    policy = FailoverPolicy(["tcp://a:1", "tcp://b:1", "tcp://c:1"])
    policy.standby_address = "tcp://b:1"
    policy.record_failure("tcp://a:1")
    assert {policy.choose_address() for _ in range(50)} == {"tcp://b:1"}
    policy.record_failure("tcp://b:1")
    assert policy.choose_address() == "tcp://c:1"


def test_connection_age_counts_toward_backoff_except_under_overload():
    policy = FailoverPolicy(["tcp://node1:1"])
    for _ in range(30):
        policy.record_failure("tcp://node1:1")
    assert policy.choose_backoff_s(v1.Error(code=v1.UNAVAILABLE), 0) >= 0.5
    assert policy.choose_backoff_s(v1.Error(code=v1.UNAVAILABLE), 1) == 0
    assert policy.choose_backoff_s(v1.Error(code=v1.OVERLOADED), 60) >= 1.5


def test_advertised_address_is_retried_after_each_given_address():
    policy = FailoverPolicy(["tcp://node1:1", "tcp://node2:1"])
    policy.record_addresses(["tcp://node3:1"])
    policy.record_failure("tcp://node3:1")
    policy.record_failure("tcp://node1:1")
    assert policy.choose_address() == "tcp://node3:1"
    policy.record_failure("tcp://node3:1")
    assert policy.choose_address() == "tcp://node2:1"


def test_dns_name_is_tried_after_three_advertised_nodes_and_before_removed_ones():
    policy = FailoverPolicy(["tcp://removed:1", "tcp://name:1"])
    policy.record_addresses(["tcp://removed:1"])
    policy.record_addresses([f"tcp://node{index}:1" for index in range(16)])
    for _ in range(3):
        address = policy.choose_address()
        assert address.startswith("tcp://node")
        policy.record_failure(address)
    assert {policy.choose_address() for _ in range(20)} == {"tcp://name:1"}


def test_stated_retry_delay_replaces_the_backoff():
    policy = FailoverPolicy(["tcp://node1:1"])
    assert policy.choose_backoff_s(v1.Error(code=v1.OVERLOADED, retry_after_ms=40_000), 60) == 40


def test_late_frame_widens_the_timeout():
    policy = FailoverPolicy(["tcp://node1:1"])
    assert policy.get_timeout_factor() == 1
    policy.record_late_frame()
    assert policy.get_timeout_factor() == 4


async def test_frame_is_late_after_two_thirds_of_the_timeout():
    results = []
    owner = Mock(on_frame=lambda connection, frame: results.append(connection.was_frame_late))
    # It is closed before its task runs, so it never connects.
    connection = NodeConnection("tcp://127.0.0.1:1", 1, v1.Login(), Options(), owner)
    for silence_s in (0.6, 0.3):
        connection.add_silence(silence_s)
        connection.on_progress()
        connection.on_frame(b"")
    connection.close(v1.Error())
    assert results == [True, False]
