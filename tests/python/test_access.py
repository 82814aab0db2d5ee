"""Tokens of an account service, signed by PyJWT, against a cluster that has its public key."""

import asyncio
import base64
import json
import re
import ssl
import subprocess
import time
from pathlib import Path

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from admin_api import AdminApi
from local_cluster import PROGRAM, Endpoint, run_cluster
from subspace import Client, Listener, Options, RequestError, messages as v1

KEYS = {"ES256": ec.generate_private_key(ec.SECP256R1()),
        "RS256": rsa.generate_private_key(65537, 2048)}


def encode_public_key(algorithm, encoding=Encoding.PEM, form=PublicFormat.SubjectPublicKeyInfo):
    return KEYS[algorithm].public_key().public_bytes(encoding, form)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("keys")
    key_files = [str(directory / "cluster/token.key")]
    for algorithm in KEYS:
        (directory / algorithm).write_bytes(encode_public_key(algorithm).replace(b"\n", b"\r\n"))
        key_files.append(str(directory / algorithm))
    arguments = ["--set", f"tokens.key_files={json.dumps(key_files)}",
                 "--set", 'tokens.audience="game"']
    with run_cluster(True, arguments, directory / "cluster") as cluster:
        yield cluster


def sign_token(algorithm="ES256", headers=None, secret=None, **claims):
    claims = {"sub": "1", "aud": "game", "exp": time.time() + 3600, **claims}
    claims = {name: value for name, value in claims.items() if value is not None}
    return jwt.encode(claims, secret or KEYS[algorithm], algorithm, headers)


def sign_operator_token(cluster, **claims):
    private_key = Path(cluster.manifest["operator_key_file"]).read_text()
    return sign_token("ES256", secret=private_key, role="operator", **claims)


async def get_refusal(cluster, token, scheme="tls"):
    """Returns None if the login succeeds."""
    try:
        async with Endpoint(cluster, scheme).make_client(token):
            return None
    except RequestError as error:
        assert error.code == v1.UNAUTHENTICATED
        return str(error)


@pytest.mark.parametrize("algorithm", KEYS)
async def test_valid_tokens_are_accepted(cluster, algorithm):
    for options in [{"headers": {"typ": "at+jwt", "kid": "1"}}, {"headers": {"typ": None}},
                    {"nbf": time.time() + 30}, {"aud": ["forum", "game"]}, {"exp\0": 1}]:
        assert await get_refusal(cluster, sign_token(algorithm, **options)) is None, options


@pytest.mark.parametrize("options, cause", [
    ({"aud": "helpdesk"}, "aud"), ({"aud": None}, "aud"), ({"aud": "urn:subspace:tools"}, "aud"),
    ({"role": "operator"}, "operator_key_files"), ({"nbf": 4e9}, "nbf"),
    ({"iss": "https://another-tenant.example"}, "tokens.issuer"),
    ({"exp": None, "exp\0": 1}, "exp"), ({"headers": {"typ": "logout+jwt"}}, "typ"),
    ({"headers": {"crit": ["extension"], "extension": 1}}, "crit")])
async def test_invalid_tokens_are_refused(cluster, options, cause):
    assert cause in await get_refusal(cluster, sign_token(**options))


async def test_cluster_without_an_audience_refuses_tokens_that_name_one(plaintext_cluster):
    token = sign_operator_token(plaintext_cluster, aud="helpdesk")
    assert "tokens.audience" in await get_refusal(plaintext_cluster, token, "tcp")


def test_account_service_cannot_reach_the_http_api(cluster):
    admin = AdminApi(cluster)
    assert admin.send_request("/metrics", token=sign_operator_token(cluster))[0] == 200
    for role in ["operator", "monitor"]:
        assert admin.send_request("/metrics", token=sign_token(role=role))[0] == 401


def test_no_file_of_a_node_signs_an_operator_token(cluster):
    key_files = list(cluster.directory.glob("node1/*.key"))
    assert len(key_files) == 2
    for key_file in key_files:
        token = subprocess.check_output(
            [PROGRAM, "token", "--operator", "--audience=game", "--key-file", key_file], text=True)
        assert AdminApi(cluster).send_request("/metrics", token=token.strip())[0] == 401


async def test_configured_issuer_is_required_of_players():
    with run_cluster(False, ["--set", 'tokens.issuer="accounts"']) as cluster:
        secret = Path(cluster.manifest["token_key_file"]).read_text().strip()
        for issuer, is_valid in [("accounts", True), ("forum", False), (None, False)]:
            token = sign_token("HS256", secret=secret, aud=None, iss=issuer)
            assert (await get_refusal(cluster, token, "tcp") is None) == is_valid
        issued_token = AdminApi(cluster).run_command("token", "--player=2").strip()
        assert await get_refusal(cluster, issued_token, "tcp") is None


def test_upgrade_separates_the_keys_of_a_released_directory(tmp_path):
    with run_cluster(False, ["--nodes=1"], tmp_path):
        pass
    for path in tmp_path.rglob("operator.*"):
        path.unlink()
    config_file = tmp_path / "node1/node.toml"
    config_file.write_text(re.sub("operator_key_files.*\n", "", config_file.read_text()))
    with run_cluster(False, ["--nodes=1"], tmp_path) as cluster:
        released_admin = AdminApi(cluster)
        assert released_admin.send_request("/metrics")[0] == 200
    subprocess.run([PROGRAM, "cluster", "upgrade", "--cluster", tmp_path], check=True)
    with run_cluster(False, ["--nodes=1"], tmp_path) as cluster:
        assert AdminApi(cluster).send_request("/metrics")[0] == 200
        assert released_admin.send_request("/metrics")[0] == 401


def test_commands_work_with_an_audience(cluster, tmp_path):
    for command in [["cluster", "status"], ["backup", "create", tmp_path]]:
        subprocess.run([PROGRAM, *command, "--cluster", cluster.directory], check=True, timeout=120)


async def test_operator_connection_ends_when_its_token_expires(cluster):
    reasons = asyncio.Queue()
    listener = Listener()
    listener.on_connection_lost = reasons.put_nowait

    async def refresh_token():
        return sign_operator_token(cluster)

    expiry_time = time.time() + 8
    async with Endpoint(cluster, "tls").make_client(
        sign_operator_token(cluster, exp=expiry_time), listener=listener,
        refresh_token=refresh_token, silence_timeout_s=60
    ) as operator:
        assert (await reasons.get()).code == v1.UNAUTHENTICATED
        assert time.time() > expiry_time - 1
        await operator.send(v1.GetUniverseStatus())


@pytest.mark.parametrize("algorithm", KEYS)
def test_public_key_without_pem_armor_is_no_secret(algorithm, tmp_path):
    der = encode_public_key(algorithm, Encoding.DER)
    lines = encode_public_key(algorithm).splitlines()[1:-1]
    raw = encode_public_key(algorithm, *{"ES256": (Encoding.X962, PublicFormat.UncompressedPoint),
                                         "RS256": (Encoding.DER, PublicFormat.PKCS1)}[algorithm])
    for text in [der, der.hex().encode(), base64.urlsafe_b64encode(der).rstrip(b"="),
                 b"".join(lines), b"\n".join(lines), b"\\n".join(lines), base64.b64encode(raw),
                 base64.b64encode(encode_public_key(algorithm)),
                 encode_public_key(algorithm, Encoding.OpenSSH, PublicFormat.OpenSSH).split()[1]]:
        (tmp_path / "key").write_bytes(text)
        command = [PROGRAM, "token", "--operator", "--key-file", tmp_path / "key"]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode != 0 and "BEGIN and END" in result.stderr, text


@pytest.mark.parametrize("prefix, has_context", [("", True), ("TLS://", False), ("WSS://", False)])
async def test_sdk_starts_with_a_tls_handshake(prefix, has_context):
    first_bytes = asyncio.Queue()

    async def serve_connection(reader, writer):
        first_bytes.put_nowait(await reader.read(1))
        writer.close()

    async with await asyncio.start_server(serve_connection, "127.0.0.1", 0) as server:
        client = Client(prefix + "%s:%d" % server.sockets[0].getsockname(), "token",
                        Options(ssl_context=ssl.create_default_context() if has_context else None))
        await client.wait_until(lambda: True)
        assert await first_bytes.get() == b"\x16"
        client.close()
