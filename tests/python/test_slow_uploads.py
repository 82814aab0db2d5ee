"""A fast upload beside slow ones that hold a node's input budget."""

import asyncio
import contextlib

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
