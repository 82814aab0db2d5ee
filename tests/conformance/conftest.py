import asyncio
import contextlib
import inspect
import shlex

import pytest

from certificates import create_localhost_certificate
from driver import Driver
from local_cluster import run_cluster
from sdks import SDKS, Sdk, make_launcher

LOOP = asyncio.new_event_loop()
asyncio.set_event_loop(LOOP)


def pytest_addoption(parser):
    parser.addoption("--sdk", action="append", choices=[sdk.name for sdk in SDKS],
                     help="test only this SDK; may be repeated")
    parser.addoption("--driver", help="test only the SDK of this driver command")
    parser.addoption("--driver-schemes", default="tcp,tls",
                     choices=["tcp", "tcp,tls", "ws", "ws,wss"])


def pytest_pyfunc_call(pyfuncitem):
    """Runs each coroutine test on the event loop of the drivers."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    LOOP.run_until_complete(pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names}))
    return True


def select_sdks(option):
    if option.driver:
        return [Sdk("custom", make_launcher(*shlex.split(option.driver)), is_exact=False,
                    uses_websocket="ws" in option.driver_schemes,
                    has_tls="," in option.driver_schemes)]
    return [sdk for sdk in SDKS if not option.sdk or sdk.name in option.sdk]


@pytest.fixture(scope="module")
def drivers(pytestconfig):
    stack = contextlib.AsyncExitStack()
    try:
        yield [LOOP.run_until_complete(stack.enter_async_context(Driver(sdk).run_process()))
               for sdk in select_sdks(pytestconfig.option)]
    finally:
        LOOP.run_until_complete(stack.aclose())


@pytest.fixture(scope="module")
def cluster():
    with run_cluster(has_tls=False) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory):
    authority, certificate = create_localhost_certificate(tmp_path_factory.mktemp("tls"))
    arguments = ["--set", f"client.certificate_file={certificate}",
                 "--set", f"client.private_key_file={certificate.with_suffix('.key')}"]
    with run_cluster(has_tls=True, arguments=arguments) as cluster:
        cluster.authority = authority.read_bytes()
        yield cluster
