"""Commands and refusals say what has really happened."""

import asyncio
import json
import os
import signal
import subprocess

from local_cluster import PROGRAM, Endpoint, make_vessel, run_cluster
from subspace import RequestError, messages as v1


def run_cluster_command(cluster, *words):
    command = [PROGRAM, "cluster", *words, "--json", "--cluster", cluster.directory]
    return json.loads(subprocess.check_output(command, timeout=150))


async def test_first_login_during_the_outage_of_a_shard_is_unavailable():
    with run_cluster(False, ["--nodes=6", "--setting=login_timeout_ms=5000"]) as cluster:
        lost_ids = run_cluster_command(cluster, "status")["groups"][0]["placement"]["nodes"][:2]
        endpoint = Endpoint(cluster, "tcp")
        for url, node in list(endpoint.nodes_by_url.items()):
            if node["id"] in lost_ids:
                os.kill(node["pid"], signal.SIGKILL)
                del endpoint.nodes_by_url[url]
        await asyncio.sleep(3)

        async def get_login_error(player_id):
            client = endpoint.make_player(player_id, request_timeout_s=8)
            try:
                await client.log_in()
            except RequestError as error:
                return error.code
            finally:
                client.close()

        assert set(await asyncio.gather(*map(get_login_error, range(1, 13)))) == {v1.UNAVAILABLE}


async def test_drain_returns_once_websocket_players_have_left():
    with run_cluster(False, ["--nodes=4"]) as cluster:
        endpoint = Endpoint(cluster, "ws")
        async with endpoint.make_player() as player:
            node_id = endpoint.nodes_by_url[player.address]["id"]
            status = await asyncio.to_thread(run_cluster_command, cluster, "drain", str(node_id))
            assert status["nodes"][node_id - 1]["report"]["player_count"] == "0"
            await player.launch(make_vessel())
            assert endpoint.nodes_by_url[player.address]["id"] != node_id
