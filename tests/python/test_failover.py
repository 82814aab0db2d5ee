"""A player keeps writing and chatting while their node fails."""

import asyncio
import os
import signal
import time

import pytest

from local_cluster import SCHEMES, TLS_SCHEMES, Endpoint, make_vessel, run_cluster
from subspace import messages as v1

ROUND_COUNT = 40
FAULTS = [(scheme, "SIGKILL") for scheme in SCHEMES] + [("tls", "SIGSTOP"), ("ws", "SIGSTOP")]


@pytest.mark.parametrize("scheme, signal_name", FAULTS)
async def test_each_request_takes_effect_once(scheme, signal_name):
    with run_cluster(has_tls=scheme in TLS_SCHEMES) as cluster:
        endpoint = Endpoint(cluster, scheme)
        async with endpoint.make_player() as player:
            vessel, channel = make_vessel(), v1.Channel(name="log")
            ship = await player.launch(vessel)
            await player.set_focus(v1.Focus(vessel_id=ship))
            await player.track([ship])
            await player.join_channel(channel)

            async def write_round(index):
                start_time = time.monotonic()
                chat = player.send(v1.SendChat(channel=channel, text=str(index)))
                await player.update(ship, vessel.state)
                update_wait_s = time.monotonic() - start_time
                await chat
                return update_wait_s

            failed_address = player.address
            pid = endpoint.nodes_by_url[failed_address]["pid"]
            rounds = []
            for index in range(ROUND_COUNT):
                rounds.append(asyncio.create_task(write_round(index)))
                await asyncio.sleep(0.001)
                if index == ROUND_COUNT // 2:
                    os.kill(pid, signal.Signals[signal_name])
            write_gap_s = max(await asyncio.gather(*rounds))
            print(f"{scheme} {signal_name}: write gap {write_gap_s:.2f} s")
            assert player.address != failed_address

            texts = [(await player.receive_chat()).text for _ in range(ROUND_COUNT)]
            assert texts == [str(index) for index in range(ROUND_COUNT)]
            assert (await player.read_chat(channel)).sequence == ROUND_COUNT
            newest = (await player.get_vessel(ship)).version
            assert newest.sequence == 1 + ROUND_COUNT
            view = player.view
            await player.wait_until(
                lambda: view.is_complete and view.vessels == view.tracked_vessels == {ship: newest})
            if signal_name == "SIGSTOP":
                os.kill(pid, signal.SIGCONT)
