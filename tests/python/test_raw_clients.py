"""What a client that is written from docs/protocol.md gets from a real node."""

import asyncio
import http.client
import os
import socket
import ssl

import pytest
import websockets

from admin_api import wait_until
from deployed_hosts import deploy_hosts
from local_cluster import Endpoint, make_vessel, run_cluster
from subspace import Client, Options, messages as v1
from subspace.orbit import load_solar_system

LOGIN_TIMEOUT_MS = 3000


@pytest.fixture(scope="module")
def cluster():
    arguments = ["--setting", f"login_timeout_ms={LOGIN_TIMEOUT_MS}",
                 "--set", "gateway_loop_count=3"]
    with run_cluster(has_tls=True, arguments=arguments) as cluster:
        yield cluster


def make_context(cluster, tls12_cipher=None):
    context = ssl.create_default_context(cafile=cluster.manifest["ca_certificate_file"])
    if tls12_cipher:
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers(tls12_cipher)
    return context


def get_address(cluster, key):
    host, port = cluster.manifest["nodes"][0][key].split("//")[-1].rsplit(":", 1)
    return host, int(port)


async def log_in(cluster, **login_fields):
    host, port = get_address(cluster, "websocket_address")
    connection = await websockets.connect(
        f"wss://{host}:{port}", ssl=make_context(cluster), ping_interval=None)
    login = v1.Login(protocol_version=1, token=cluster.sign_player_token(), client_id=1,
                     declines_redirect=True, **login_fields)
    await connection.send(v1.ClientFrame(login=login).SerializeToString())
    while not (frame := v1.ServerFrame.FromString(await connection.recv())).HasField("welcome"):
        pass
    return connection, frame.welcome


@pytest.mark.parametrize("scheme", ["tls", "wss"])
@pytest.mark.parametrize("cipher", ["ECDHE-ECDSA-AES128-GCM-SHA256", "ECDHE+CHACHA20",
                                    "ECDHE-ECDSA-AES256-GCM-SHA384"])
async def test_tls12_carries_frames_of_many_records(cluster, scheme, cipher):
    options = Options(ssl_context=make_context(cluster, cipher))
    urls = Endpoint(cluster, scheme).nodes_by_url
    async with Client(urls, cluster.sign_player_token(), options) as client:
        definition = os.urandom(200_000)
        vessel_id = await client.launch(make_vessel(definition=definition))
        assert (await client.get_definition(vessel_id)).content == definition


def expect_refused_tls12(cluster, key, cipher):
    address = get_address(cluster, key)
    with socket.create_connection(address) as stream, pytest.raises(ssl.SSLError, match="ALERT"):
        make_context(cluster, cipher).wrap_socket(stream, server_hostname=address[0])


def test_http_listener_accepts_tls12_without_cbc(tmp_path):
    with deploy_hosts(tmp_path) as hosts:
        hosts.found_cluster()
        hosts.restart_with_https()
        wait_until(hosts.is_healthy)
        connection = http.client.HTTPSConnection(
            *get_address(hosts, "admin_url"), context=make_context(hosts, "ECDHE+AESGCM"))
        connection.request("GET", "/healthz")
        assert connection.sock.version() == "TLSv1.2"
        assert connection.getresponse().status == 200
        expect_refused_tls12(hosts, "admin_url", "ECDHE-ECDSA-AES256-SHA384")


def test_tls12_is_refused_with_cbc_and_between_nodes(cluster):
    expect_refused_tls12(cluster, "client_address", "ECDHE-ECDSA-AES128-SHA256")
    expect_refused_tls12(cluster, "peer_address", "ECDHE+AESGCM")


async def test_pongs_keep_the_login_of_a_silent_websocket_client(cluster):
    connection, _ = await log_in(cluster)
    end_time = asyncio.get_running_loop().time() + 2.5 * LOGIN_TIMEOUT_MS / 1000
    while asyncio.get_running_loop().time() < end_time:
        assert not v1.ServerFrame.FromString(await connection.recv()).HasField("disconnect")
    await connection.close()


async def test_websocket_client_without_pongs_times_out(cluster):
    connection, _ = await log_in(cluster)
    connection.pong = lambda data: asyncio.sleep(0)
    while not (frame := v1.ServerFrame.FromString(await connection.recv())).HasField("disconnect"):
        pass
    assert frame.disconnect.code == v1.LOGIN_TIMED_OUT


async def test_login_that_moves_to_another_loop_gets_the_bodies(cluster):
    async with Endpoint(cluster, "tls").make_player() as owner:
        for _ in range(12):
            focus = v1.Focus(vessel_id=await owner.launch(make_vessel()))
            connection, welcome = await log_in(cluster, requests_bodies=True, focus=focus)
            await connection.close()
            assert welcome.bodies


async def test_welcome_states_every_setting_and_the_bodies(cluster):
    connection, welcome = await log_in(cluster, requests_bodies=True)
    await connection.close()
    assert [field.name for field in v1.Settings.DESCRIPTOR.fields
            if field.has_default_value and not welcome.settings.HasField(field.name)] == []
    assert welcome.settings.login_timeout_ms == LOGIN_TIMEOUT_MS
    expected_bodies = load_solar_system().bodies_by_name
    assert [(body.body_id, body.name, body.mu) for body in welcome.bodies] == [
        (body.body_id, name, body.mu) for name, body in expected_bodies.items()]
    earth = welcome.bodies[3]
    assert (earth.orbit.body_id, earth.rotation_period_s) == (1, 86164)

    connection, welcome = await log_in(cluster)
    await connection.close()
    assert not welcome.bodies
