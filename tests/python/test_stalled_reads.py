"""More reads wait for the object store than can give up their share of the output budget."""

import asyncio
import contextlib
import signal

from local_cluster import make_vessel, run_cluster
from subspace import Client, Options
from test_object_store import make_arguments, run_local_store, sum_metric


async def test_new_definition_is_read_beside_many_stalled_reads(tmp_path):
    with (run_local_store(tmp_path) as store,
          run_cluster(False, make_arguments(store, "buffer_memory_mib=128")) as cluster):
        async with contextlib.AsyncExitStack() as stack:
            async def launch_large_vessel(index):
                player = await stack.enter_async_context(Client(
                    [f"tcp://{cluster.manifest['nodes'][0]['client_address']}"],
                    cluster.sign_player_token(),
                    Options(follows_redirects=False, uses_advertised_addresses=False)))
                definition = bytes([index]) * (4 << 20)
                return player, await player.launch(make_vessel(definition=definition))

            readers = [await launch_large_vessel(index) for index in range(40)]
            while sum_metric(cluster, "object_store_can_upload") < 3:
                await asyncio.sleep(0.5)
            await asyncio.sleep(10)
            store.process.send_signal(signal.SIGSTOP)
            stack.callback(store.process.send_signal, signal.SIGCONT)
            bystander, new_vessel_id = await launch_large_vessel(40)
            reads = asyncio.gather(
                *(player.get_definition(vessel_id) for player, vessel_id in readers),
                return_exceptions=True)
            stack.callback(reads.cancel)
            await asyncio.sleep(2)
            await asyncio.wait_for(bystander.get_definition(new_vessel_id), 6)
