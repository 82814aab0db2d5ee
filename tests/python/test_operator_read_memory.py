"""A node's memory while an operator requests many full pages at once."""

import asyncio
import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from admin_api import AdminApi
from local_cluster import Endpoint, run_cluster
from subspace import Client, Options, messages as v1

CHANNEL = v1.Channel(name="traffic")
MESSAGE_COUNT = 1000
READ_COUNT = 240
# Twice the default of buffer_memory_mib.
MAX_GROWTH_MIB = 768


def measure_peak_mib(cluster):
    statuses = [Path(f"/proc/{node['pid']}/status").read_text()
                for node in cluster.manifest["nodes"]]
    return max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10 for status in statuses)


async def read_pages_with_sdk(cluster):
    options = Options(request_timeout_s=240, silence_timeout_s=240)
    async with Client([f"tcp://{cluster.manifest['nodes'][0]['client_address']}"],
                      cluster.sign_token("--moderator"), options) as moderator:
        async def count_messages():
            reply = await moderator.send(v1.OperatorRequest(read_chat=v1.ReadChat(channel=CHANNEL)))
            return len(reply.operator_result.chat.messages)

        return await asyncio.gather(*(count_messages() for _ in range(READ_COUNT)))


async def read_pages_with_http(cluster):
    admin = AdminApi(cluster)
    with ThreadPoolExecutor(READ_COUNT) as executor:
        responses = [executor.submit(admin.send_request, "/v1/operator/read_chat",
                                     {"channel": {"name": CHANNEL.name}})
                     for _ in range(READ_COUNT)]
    results = [response.result() for response in responses]
    # On a busy machine, a read can wait for request_timeout_ms.
    assert {status for status, _ in results} <= {200, 503}
    return [len(json.loads(text)["chat"]["messages"]) for status, text in results if status == 200]


@pytest.mark.parametrize("read_pages", [read_pages_with_sdk, read_pages_with_http])
async def test_concurrent_pages_take_bounded_memory(read_pages):
    with run_cluster(False) as cluster:
        for _ in range(4):
            async with Endpoint(cluster, "tcp").make_player() as sender:
                await asyncio.gather(
                    *(sender.send_chat(CHANNEL, "x" * 2000) for _ in range(MESSAGE_COUNT // 4)))
        initial_mib = measure_peak_mib(cluster)
        assert set(await read_pages(cluster)) == {MESSAGE_COUNT}
        assert measure_peak_mib(cluster) - initial_mib < MAX_GROWTH_MIB
