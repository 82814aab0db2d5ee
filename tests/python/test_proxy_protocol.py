"""Clients behind a mock proxy, on a node with several gateway loops."""

import asyncio
import contextlib
import ipaddress
import ssl
import struct
from typing import AsyncIterator, Iterator

import pytest

from admin_api import wait_until
from local_cluster import LocalCluster, make_vessel, run_cluster
from subspace import Client, Options

PROXY_HOST = "127.0.0.77"
MAX_CONNECTION_COUNT = 2


def encode_header(version: int, host: str) -> bytes:
    source = ipaddress.ip_address(host)
    if version == 1:
        return f"PROXY TCP{source.version} {host} {host} 5000 7400\r\n".encode()
    # It ends with an extension of the type NOOP.
    body = source.packed * 2 + struct.pack(">HHBH3x", 5000, 7400, 4, 3)
    return b"\r\n\r\n\0\r\nQUIT\n" + struct.pack(
        ">BBH", 0x21, 0x11 if source.version == 4 else 0x21, len(body)) + body


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with run_cluster(True, [
            "--nodes=1", "--set=gateway_loop_count=3", "--set=log_level=debug",
            f'--set=client.proxy_protocol_from=["{PROXY_HOST}/32"]',
            f"--set=client.max_connections_per_address={MAX_CONNECTION_COUNT}"]) as cluster:
        yield cluster


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while chunk := await reader.read(8192):
            writer.write(chunk)


@contextlib.asynccontextmanager
async def run_proxy(cluster: LocalCluster, header: bytes, key: str = "client_address",
                    source_host: str = PROXY_HOST) -> AsyncIterator[int]:
    """The header arrives in two parts, and the second shares a segment with the client's bytes."""
    async def relay_connection(client_reader: asyncio.StreamReader,
                               client_writer: asyncio.StreamWriter) -> None:
        reader, writer = await asyncio.open_connection(
            *cluster.manifest["nodes"][0][key].split(":"), local_addr=(source_host, 0))
        writer.write(header[:9])
        await asyncio.sleep(0.02)
        writer.write(header[9:] + await client_reader.read(8192))
        await asyncio.gather(copy_stream(client_reader, writer), copy_stream(reader, client_writer))

    async with await asyncio.start_server(relay_connection, "127.0.0.1", 0) as server:
        yield server.sockets[0].getsockname()[1]


def make_ssl_context(cluster: LocalCluster) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=cluster.manifest["ca_certificate_file"])


async def open_tls(cluster: LocalCluster, port: int) -> asyncio.StreamWriter | None:
    try:
        return (await asyncio.open_connection("127.0.0.1", port, ssl=make_ssl_context(cluster)))[1]
    except OSError:
        return None


@pytest.mark.parametrize("scheme, key", [("tls", "client_address"), ("wss", "websocket_address")])
@pytest.mark.parametrize("version", [1, 2])
async def test_login_is_logged_with_the_stated_address(cluster: LocalCluster, version: int,
                                                       scheme: str, key: str) -> None:
    # Most of these logins move to another loop.
    for number in range(1, 9):
        host = f"2001:db8:{version}:{number}::1" if number % 2 else f"192.0.2.{version}{number}"
        options = Options(ssl_context=make_ssl_context(cluster), uses_advertised_addresses=False)
        async with (run_proxy(cluster, encode_header(version, host), key) as port,
                    Client([f"{scheme}://127.0.0.1:{port}"], cluster.sign_player_token(),
                           options) as player):
            await player.launch(make_vessel())
            prefix = f"login: player {player.player_id},"
        wait_until(lambda: any(prefix in line and line.endswith(f"address {host}") for line in
                               (cluster.directory / "node1/node.log").read_text().splitlines()))


async def test_limit_counts_the_stated_address(cluster: LocalCluster) -> None:
    async with (run_proxy(cluster, encode_header(2, "2001:db8::1")) as port,
                run_proxy(cluster, encode_header(1, "2001:db8::2")) as same_subnet_port,
                run_proxy(cluster, encode_header(2, "198.51.100.1")) as other_port):
        writers = [await open_tls(cluster, port) for _ in range(MAX_CONNECTION_COUNT)]
        assert None not in writers
        assert await open_tls(cluster, same_subnet_port) is None
        assert await open_tls(cluster, other_port) is not None
        for writer in filter(None, writers):
            writer.close()
        async with asyncio.timeout(30):
            while await open_tls(cluster, same_subnet_port) is None:
                await asyncio.sleep(0.1)


@pytest.mark.parametrize("source_host, header, is_accepted", [
    (PROXY_HOST, b"", False),
    (PROXY_HOST, b"PROXY TCP4 300.1.1.1 192.0.2.1 1 2\r\n", False),
    (PROXY_HOST, b"PROXY UNKNOWN\r\n", True),
    ("127.0.0.78", encode_header(1, "192.0.2.200"), False),
    ("127.0.0.78", encode_header(2, "192.0.2.200"), False),
    ("127.0.0.78", b"", True)])
async def test_exactly_the_proxies_send_a_header(cluster: LocalCluster, source_host: str,
                                                 header: bytes, is_accepted: bool) -> None:
    async with run_proxy(cluster, header, source_host=source_host) as port:
        assert (await open_tls(cluster, port) is not None) == is_accepted
