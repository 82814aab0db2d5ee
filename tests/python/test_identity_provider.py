"""Players whose tokens come from a mock identity provider with a JWKS URL."""

import asyncio
import hashlib
import http.server
import json
import threading
import time

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric import ec, rsa

from local_cluster import Endpoint, make_vessel, run_cluster
from subspace import RequestError, messages as v1

ISSUER = "https://accounts.example"


class Provider(http.server.ThreadingHTTPServer):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps({"keys": self.server.published_keys}).encode()
            self.send_response(self.server.status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.status = 200
        self.rotate_key("RS256", rsa.generate_private_key(65537, 2048))
        self.arguments = [
            "--nodes=1", '--set=tokens.audience="game"', f'--set=tokens.issuer="{ISSUER}"',
            f'--set=tokens.jwks_url="http://127.0.0.1:{self.server_port}/keys@example?p=1"']

    def rotate_key(self, algorithm, key):
        self.algorithm, self.key = algorithm, key
        public_key = jwt.algorithms.get_default_algorithms()[algorithm].to_jwk(key.public_key())
        self.published_keys = [dict(json.loads(public_key), kid=algorithm, use="sig")]

    def sign_token(self, subject, **claims):
        claims = {"sub": subject, "iss": ISSUER, "aud": "game", "exp": time.time() + 600, **claims}
        return jwt.encode(claims, self.key, self.algorithm, {"kid": self.algorithm})


@pytest.fixture
def provider():
    with Provider() as provider:
        threading.Thread(target=provider.serve_forever).start()
        yield provider
        provider.shutdown()


async def log_in(cluster, token):
    """Returns the player id."""
    async with Endpoint(cluster, "tcp").make_client(token) as player:
        return player.player_id


def hash_subject(subject):
    return int.from_bytes(hashlib.sha256(subject.encode()).digest()[:8], "big") | 1 << 63


async def test_any_subject_has_one_player_id(provider):
    with run_cluster(False, provider.arguments) as cluster:
        assert await log_in(cluster, provider.sign_token("7")) == 7
        for subject in ("auth0|5f7c8ec7", "007", "110169484474386276334", "Zoë", str(2**63 + 1)):
            assert await log_in(cluster, provider.sign_token(subject)) == hash_subject(subject)
        for claims in ({"iss": "https://other.example"}, {"aud": "forum"}, {"role": "operator"}):
            with pytest.raises(RequestError) as refusal:
                await log_in(cluster, provider.sign_token("7", **claims))
            assert refusal.value.code == v1.UNAUTHENTICATED


async def test_key_file_signs_any_subject_of_the_issuer():
    with run_cluster(False, ["--nodes=1", f'--set=tokens.issuer="{ISSUER}"']) as cluster:
        secret = (cluster.directory / "token.key").read_text().strip()
        for subject, player_id in (("auth0|5f7c", hash_subject("auth0|5f7c")), ("007", 7)):
            claims = {"sub": subject, "iss": ISSUER, "exp": time.time() + 600}
            assert await log_in(cluster, jwt.encode(claims, secret)) == player_id


async def test_kid_selects_the_key(provider):
    with run_cluster(False, provider.arguments) as cluster:
        claims = jwt.decode(provider.sign_token("7"), options={"verify_signature": False})
        assert await log_in(cluster, jwt.encode(claims, provider.key, "RS256")) == 7
        with pytest.raises(RequestError) as refusal:
            await log_in(cluster, jwt.encode(claims, provider.key, "RS256", {"kid": "another"}))
        assert refusal.value.code == v1.UNAUTHENTICATED


async def test_rotation_admits_the_new_key_and_withdraws_the_old(provider):
    with run_cluster(False, provider.arguments) as cluster:
        old_token = provider.sign_token("1")
        async with Endpoint(cluster, "tcp").make_client(old_token) as player:
            # Its coordinates have no leading zero byte, which this PyJWT would omit.
            provider.rotate_key("ES256", ec.derive_private_key(2, ec.SECP256R1()))
            await asyncio.sleep(6)
            assert await log_in(cluster, provider.sign_token("2")) == 2
            await player.launch(make_vessel())
        with pytest.raises(RequestError) as refusal:
            await log_in(cluster, old_token)
        assert refusal.value.code == v1.UNAUTHENTICATED


async def test_known_keys_outlast_an_outage_and_a_restart(provider, tmp_path):
    with run_cluster(False, provider.arguments, tmp_path) as cluster:
        assert await log_in(cluster, provider.sign_token("1")) == 1
    provider.status = 503
    with run_cluster(False, provider.arguments, tmp_path) as cluster:
        assert await log_in(cluster, provider.sign_token("2")) == 2
