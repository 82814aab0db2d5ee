"""The limits of the HTTP API, at each value and just over it, on a node with a memory cap."""

import contextlib
import http.client
import resource
import select

import pytest

from admin_api import wait_until

MEMORY_CAP_BYTES = 1 << 30
MAX_BODY_BYTES = 32 << 20
MAX_HEADER_BYTES = 8 << 10
MAX_OBJECT_COUNT = 1_000_000
MAX_CONNECTION_COUNT = 256


@pytest.fixture(autouse=True)
def cap_node_memory(admin):
    process_id = admin.cluster.manifest["nodes"][0]["pid"]
    resource.prlimit(process_id, resource.RLIMIT_DATA, (MEMORY_CAP_BYTES, MEMORY_CAP_BYTES))
    yield
    wait_until(lambda: is_served(open_connection(admin)))


def open_connection(admin):
    return http.client.HTTPConnection(admin.url.removeprefix("http://"), timeout=60)


def is_served(connection):
    try:
        connection.request("GET", "/healthz")
        return connection.getresponse().read() == b"ok\n"
    except ConnectionError:
        return False


def test_body_size(admin):
    path = "/v1/operator/get_universe_status"
    assert admin.send_request(path, b"{}".ljust(MAX_BODY_BYTES))[0] == 200
    status, text = admin.send_request(path, b"", headers={"Content-Length": MAX_BODY_BYTES + 1})
    assert status == 413 and str(MAX_BODY_BYTES) in text


def test_header_size(admin):
    for size, expected_status in [(MAX_HEADER_BYTES - 512, 200), (MAX_HEADER_BYTES + 1, 400)]:
        assert admin.send_request("/healthz", headers={"Padding": "x" * size})[0] == expected_status


def read_status_code(connection):
    with connection.sock.makefile("rb") as response:
        return int(response.readline().split()[1])


def test_header_size_counts_every_packet(admin):
    with contextlib.closing(open_connection(admin)) as connection:
        connection.send(b"GET /healthz HTTP/1.1\r\n")
        for _ in range(3):
            select.select([connection.sock], [], [], 0.1)
            connection.send(b"Padding: " + b"x" * (MAX_HEADER_BYTES // 3) + b"\r\nX")
        connection.send(b": x\r\n\r\n")
        assert read_status_code(connection) == 400


def test_chunk_header_size(admin):
    with contextlib.closing(open_connection(admin)) as connection:
        connection.send(
            "POST /v1/operator/get_universe_status HTTP/1.1\r\nTransfer-Encoding: chunked\r\n"
            f"Authorization: Bearer {admin.token}\r\n\r\n2;{'x' * MAX_HEADER_BYTES}".encode())
        assert read_status_code(connection) == 400


def test_head_response_has_no_body(admin):
    with contextlib.closing(open_connection(admin)) as connection:
        connection.send(b"HEAD /healthz HTTP/1.1\r\nConnection: close\r\n\r\n")
        with connection.sock.makefile("rb") as response:
            text = response.read()
    assert text.startswith(b"HTTP/1.1 200") and text.endswith(b"Content-Length: 3\r\n\r\n")


@pytest.mark.parametrize("object_count, expected_text", [
    (MAX_OBJECT_COUNT, "999999 exceeds"),
    (MAX_OBJECT_COUNT + 1, "object count 1000001"),
    (MAX_BODY_BYTES // 3 - 10, "object count"),
])
def test_object_count(admin, object_count, expected_text):
    body = b'{"vessels":[' + b"{}," * (object_count - 2) + b"{}]}"
    status, text = admin.send_request("/v1/operator/create_vessels", body)
    assert status == 413 and expected_text in text


@pytest.mark.parametrize("element, count, expected_text", [
    (b"1,", MAX_OBJECT_COUNT - 1, "group"),
    (b"1,", 8 << 20, "element count 1000001"),
])
def test_array_element_count(admin, element, count, expected_text):
    body = b'{"player_id":1,"add_group_ids":[' + element * count + b"1]}"
    status, text = admin.send_request("/v1/operator/change_account", body)
    assert status == 413 and expected_text in text


@pytest.mark.parametrize("depth", [1, 8 << 20])
def test_array_inside_an_array_is_refused(admin, depth):
    body = b'{"player_id":1,"add_group_ids":[1,' + b"[" * depth + b"2]]}"
    status, text = admin.send_request("/v1/operator/change_account", body)
    assert status == 400 and "an array is an element of an array" in text


def test_braces_in_a_string_are_not_objects(admin):
    body = {"name": '"' + "{" * MAX_OBJECT_COUNT, "time": 0}
    assert "max_name_bytes" in admin.send_request("/v1/operator/set_event", body)[1]


def test_connection_count(admin):
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_CONNECTION_COUNT):
            connection = stack.enter_context(contextlib.closing(open_connection(admin)))
            assert is_served(connection)
        assert not is_served(open_connection(admin))
