import asyncio
import inspect

import pytest

from admin_api import AdminApi
from local_cluster import SCHEMES, TLS_SCHEMES, Endpoint, run_cluster


def pytest_pyfunc_call(pyfuncitem):
    """Runs each coroutine test on an event loop of its own."""
    if not inspect.iscoroutinefunction(pyfuncitem.obj):
        return None
    names = inspect.signature(pyfuncitem.obj).parameters
    test = pyfuncitem.obj(**{name: pyfuncitem.funcargs[name] for name in names})
    asyncio.run(asyncio.wait_for(test, 180))
    return True


@pytest.fixture(scope="session")
def plaintext_cluster():
    with run_cluster(has_tls=False) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def tls_cluster():
    with run_cluster(has_tls=True) as cluster:
        yield cluster


@pytest.fixture(params=SCHEMES)
def endpoint(request):
    fixture_name = "tls_cluster" if request.param in TLS_SCHEMES else "plaintext_cluster"
    return Endpoint(request.getfixturevalue(fixture_name), request.param)


@pytest.fixture(scope="module")
def admin():
    with run_cluster(has_tls=False) as cluster:
        yield AdminApi(cluster)
