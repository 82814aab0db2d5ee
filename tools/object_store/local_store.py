#!/usr/bin/env python3
"""Runs a command beside a MinIO server on loopback, which it installs into build/minio first.

local_store.py --delay-ms 30 -- subspace-bench run scenarios/sleeper_cold.toml
local_store.py --config-flag=--set -- subspace cluster up --data-directory cluster

The command gets the store's node configuration as further arguments, and DIRECTORY/store.toml has
it too. Without a command, the server runs until standard input ends.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import fcntl
import http.client
import json
import secrets
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

HOST = "127.0.0.1"
BUCKET = "history"
ACCESS_KEY_ID = "subspace"
INSTALL_DIRECTORY = Path(__file__).resolve().parents[2] / "build/minio"
START_TIMEOUT_S = 120


@dataclasses.dataclass
class LocalStore:
    process: subprocess.Popen
    bucket_directory: Path
    # Each has the form "object_store.<key>=<value>".
    node_config: list[str]


def install_minio() -> Path:
    program = INSTALL_DIRECTORY / "bin/minio"
    INSTALL_DIRECTORY.parent.mkdir(exist_ok=True)
    with INSTALL_DIRECTORY.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not program.exists():
            subprocess.run(["micromamba", "create", "-q", "-y", "-p", str(INSTALL_DIRECTORY),
                            "-c", "conda-forge", "minio-server"], check=True, stdout=sys.stderr)
    return program


def find_free_port() -> int:
    with socket.create_server((HOST, 0)) as listener:
        return listener.getsockname()[1]


def create_certificate(directory: Path) -> Path:
    """Returns a self-signed certificate, under the name that MinIO expects."""
    directory.mkdir(exist_ok=True)
    subprocess.run(["openssl", "req", "-x509", "-newkey=ec", "-pkeyopt=ec_paramgen_curve:P-256",
                    "-noenc", "-subj=/CN=local-store", f"-addext=subjectAltName=IP:{HOST}",
                    "-keyout=private.key", "-out=public.crt"],
                   cwd=directory, check=True, capture_output=True)
    return directory / "public.crt"


def wait_until_ready(process: subprocess.Popen, connection: http.client.HTTPConnection,
                     log_file: Path) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while process.poll() is None and time.monotonic() < deadline:
        with contextlib.suppress(OSError), contextlib.closing(connection):
            connection.request("GET", "/minio/health/cluster")
            if connection.getresponse().status == http.HTTPStatus.OK:
                return
        time.sleep(0.1)
    raise RuntimeError(f"MinIO is not ready on port {connection.port}: {log_file.read_text()}")


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                      delay_s: float) -> None:
    """Delays each byte by `delay_s`, without limiting the throughput."""
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(delay_s, writer.write, data)
    loop.call_later(delay_s, writer.close)


def start_delay_proxy(server_port: int, delay_s: float) -> int:
    """Returns the port of a proxy that adds `delay_s` to each request, until this process ends."""
    listener = socket.create_server((HOST, 0))

    async def forward_connection(reader: asyncio.StreamReader,
                                 writer: asyncio.StreamWriter) -> None:
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        server_reader, server_writer = await asyncio.open_connection(HOST, server_port)
        await asyncio.gather(copy_stream(reader, server_writer, delay_s),
                             copy_stream(server_reader, writer, 0))

    async def serve_connections() -> None:
        await (await asyncio.start_server(forward_connection, sock=listener)).serve_forever()

    threading.Thread(target=asyncio.run, args=[serve_connections()], daemon=True).start()
    return listener.getsockname()[1]


@contextlib.contextmanager
def run_local_store(directory: Path, delay_ms: float = 0,
                    has_tls: bool = False) -> Iterator[LocalStore]:
    """Serves one bucket from `directory`, with any objects that an earlier run left there."""
    directory = directory.resolve()
    bucket_directory = directory / "data" / BUCKET
    bucket_directory.mkdir(parents=True, exist_ok=True)
    secret_key_file = directory / "secret-key"
    secret_key_file.touch(mode=0o600)
    secret_key_file.write_text(secrets.token_hex(20))
    port = find_free_port()
    environment = {"MINIO_ROOT_USER": ACCESS_KEY_ID, "HOME": str(directory),
                   "MINIO_ROOT_PASSWORD": secret_key_file.read_text(),
                   "MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CALLHOME_ENABLE": "off"}
    command = [str(install_minio()), "server", "--quiet", "--address", f"{HOST}:{port}",
               str(bucket_directory.parent)]
    values = {"access_key_id": ACCESS_KEY_ID, "secret_key_file": str(secret_key_file)}
    connection = http.client.HTTPConnection(HOST, port, timeout=5)
    if has_tls:
        certificate_file = create_certificate(directory / "certificates")
        command += ["--certs-dir", str(certificate_file.parent)]
        values["ca_file"] = str(certificate_file)
        connection = http.client.HTTPSConnection(
            HOST, port, timeout=5, context=ssl.create_default_context(cafile=certificate_file))
    log_file = directory / "minio.log"
    with log_file.open("w") as log, subprocess.Popen(
            command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log) as process:
        try:
            wait_until_ready(process, connection, log_file)
            if delay_ms > 0:
                port = start_delay_proxy(port, delay_ms / 1000)
            values["url"] = f"{'https' if has_tls else 'http'}://{HOST}:{port}/{BUCKET}"
            yield LocalStore(process, bucket_directory, [
                f"object_store.{key}={json.dumps(value)}" for key, value in values.items()])
        finally:
            process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, help="for the objects; by default temporary")
    parser.add_argument("--delay-ms", type=float, default=0, help="added to each request")
    parser.add_argument("--tls", action="store_true", help="serve HTTPS, with a new certificate")
    parser.add_argument("--config-flag", default="--node-config",
                        help="the command's option for node configuration")
    parser.add_argument("command", nargs="*")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda number, _frame: sys.exit(128 + number))
    with contextlib.ExitStack() as stack:
        directory = arguments.directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        store = stack.enter_context(run_local_store(directory, arguments.delay_ms, arguments.tls))
        (directory / "store.new").write_text("".join(f"{line}\n" for line in store.node_config))
        (directory / "store.new").rename(directory / "store.toml")
        if not arguments.command:
            sys.stdin.read()
            return
        flags = [f"{arguments.config_flag}={value}" for value in store.node_config]
        sys.exit(subprocess.run(arguments.command + flags).returncode)


if __name__ == "__main__":
    main()
