"""Uploads beside slow ones that hold a node's input budget."""

import asyncio
import contextlib

import pytest

from local_cluster import make_vessel, run_cluster
from subspace import Client, Options


async def copy_stream(reader, writer, delay_s):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while chunk := await reader.read(8192):
            writer.write(chunk)
            await writer.drain()
            await asyncio.sleep(delay_s)


async def test_large_launch_succeeds_beside_slow_uploads():
    with run_cluster(False) as cluster:
        address = cluster.manifest["nodes"][0]["client_address"]

        async def relay_connection(client_reader, client_writer):
            reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
            await asyncio.gather(copy_stream(client_reader, writer, 0.12),
                                 copy_stream(reader, client_writer, 0))

        async def launch_large_vessel(node_address, request_timeout_s):
            options = Options(follows_redirects=False, uses_advertised_addresses=False,
                              request_timeout_s=request_timeout_s)
            async with Client([f"tcp://{node_address}"], cluster.sign_player_token(),
                              options) as player:
                await player.launch(make_vessel(definition=bytes(4 << 20)))

        async with await asyncio.start_server(relay_connection, "127.0.0.1", 0) as relay:
            relay_address = f"127.0.0.1:{relay.sockets[0].getsockname()[1]}"
            uploads = [asyncio.create_task(launch_large_vessel(relay_address, 120))
                       for _ in range(14)]
            try:
                await asyncio.sleep(5)
                await launch_large_vessel(address, 10)
            finally:
                for upload in uploads:
                    upload.cancel()
                await asyncio.gather(*uploads, return_exceptions=True)


@contextlib.asynccontextmanager
async def connect_slow_player(cluster, max_bytes=1 << 30):
    """The player's link carries 68 kB/s to the node, and discards all after `max_bytes`."""
    async def copy_upload(reader, writer):
        remaining_bytes = max_bytes
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while relay.is_serving() and (chunk := await reader.read(8192)):
                writer.write(chunk[:max(remaining_bytes, 0)])
                remaining_bytes -= len(chunk)
                await writer.drain()
                await asyncio.sleep(0.12)

    async def relay_connection(client_reader, client_writer):
        address = cluster.manifest["nodes"][0]["client_address"]
        reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
        await asyncio.gather(copy_upload(client_reader, writer),
                             copy_stream(reader, client_writer, 0))

    options = Options(follows_redirects=False, uses_advertised_addresses=False,
                      silence_timeout_s=30)
    async with (await asyncio.start_server(relay_connection, "127.0.0.1", 0) as relay,
                Client([f"tcp://127.0.0.1:{relay.sockets[0].getsockname()[1]}"],
                       cluster.sign_player_token(), options) as player):
        yield player


@contextlib.asynccontextmanager
async def run_upload(player, byte_count):
    upload = asyncio.create_task(player.launch(make_vessel(definition=bytes(byte_count))))
    try:
        yield upload
    finally:
        upload.cancel()
        await asyncio.gather(upload, return_exceptions=True)


@contextlib.asynccontextmanager
async def exhaust_input_budget(cluster):
    async with contextlib.AsyncExitStack() as stack:
        for _ in range(2):
            player = await stack.enter_async_context(connect_slow_player(cluster))
            await stack.enter_async_context(run_upload(player, (8 << 20) - 1000))
        await asyncio.sleep(1)
        yield


@pytest.fixture
def small_cluster():
    """Each node has an input budget of 16 MiB."""
    with run_cluster(False, ["--set=buffer_memory_mib=128"]) as cluster:
        yield cluster


@pytest.mark.parametrize("byte_count", [70_000, 2 << 20])
async def test_paused_upload_ends_the_warp_of_a_silent_client_only(small_cluster, byte_count):
    async with (connect_slow_player(small_cluster) as active,
                connect_slow_player(small_cluster, max_bytes=100_000) as silent,
                exhaust_input_budget(small_cluster)):
        await active.warp(2)
        await silent.warp(2)
        async with run_upload(active, byte_count), run_upload(silent, 2 << 20), asyncio.timeout(60):
            while silent.clock.is_warping:
                await asyncio.sleep(0.1)
            await asyncio.sleep(10)
            assert active.clock.is_warping


async def test_launch_succeeds_after_a_long_wait_for_the_input_budget(small_cluster):
    async with connect_slow_player(small_cluster) as player, contextlib.AsyncExitStack() as stack:
        async with exhaust_input_budget(small_cluster):
            upload = await stack.enter_async_context(run_upload(player, 150_000))
            await asyncio.sleep(14)
        await upload
