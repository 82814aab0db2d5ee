"""What the Python SDK reports of the server's differences."""

import subprocess

import pytest

from paths import BUILD_DIRECTORY
from subspace import Listener, messages as v1
from test_recovery import connect_to_script


@pytest.fixture(scope="module")
def series():
    """Versions of one vessel, and the difference of each from the previous one."""
    output = subprocess.check_output([BUILD_DIRECTORY / "test/print_differences"], text=True)
    fields = [bytes.fromhex(field) for field in output.split()]
    return [v1.VesselVersion.FromString(field) for field in fields[::2]], fields[1::2]


class VersionRecorder(Listener):
    def __init__(self):
        self.versions = []

    def on_view_update(self, update):
        self.versions.extend(update.versions)


async def test_listener_gets_exact_versions(series):
    versions, records = series
    recorder = VersionRecorder()
    async with connect_to_script(listener=recorder) as (cluster, client):
        session = cluster.sessions[-1]
        assert session.login.accepts_differences and not session.login.accepts_degraded_views
        session.send_frame(view=v1.ViewUpdate(versions=versions[:1]))
        for index, record in enumerate(records[1:]):
            session.send_frame(view=v1.ViewUpdate(differences=record, is_landing=index % 10 == 0))
        await client.wait_until(lambda: len(recorder.versions) == len(versions), 120)
        assert recorder.versions == versions


async def test_listener_may_decline_plain_updates(series):
    (base, expected, *_), records = series
    first = v1.VesselVersion.FromString(base.SerializeToString())
    first.attributes.name = "Ship"
    recorder = VersionRecorder()
    options = {"listener": recorder, "reports_plain_updates": False}
    async with connect_to_script(**options) as (cluster, client):
        for update in v1.ViewUpdate(versions=[first]), v1.ViewUpdate(differences=records[1]):
            cluster.sessions[-1].send_frame(view=update)
        await client.wait_until(
            lambda: [version.state for version in client.view.vessels.values()] == [expected.state])
    assert recorder.versions == [first]


async def test_view_states_its_degradation():
    async with connect_to_script(accepts_degraded_views=True) as (cluster, client):
        session = cluster.sessions[-1]
        assert session.login.accepts_degraded_views
        session.send_frame(view=v1.ViewUpdate(degradation=v1.ViewDegradation(near_set_size=8)))
        await client.wait_until(lambda: client.view.degradation is not None)
        assert client.view.degradation.near_set_size == 8
        session.send_frame(view=v1.ViewUpdate())
        await client.wait_until(lambda: client.view.degradation is None)


async def test_cargo_replaces_that_of_the_last_attributes(series):
    (base, *_), records = series
    first = v1.VesselVersion.FromString(base.SerializeToString())
    first.attributes.CopyFrom(v1.VesselAttributes(name="dock", cargo=[v1.Goods(good_id=1)]))
    cargo = [v1.Goods(good_id=2, quantity=3)]
    trade = v1.ViewUpdate(versions=[v1.VesselVersion(
        difference=records[2], has_only_cargo=True, attributes=v1.VesselAttributes(cargo=cargo))])
    recorder = VersionRecorder()
    async with connect_to_script(listener=recorder) as (cluster, client):
        for update in v1.ViewUpdate(versions=[first]), v1.ViewUpdate(differences=records[1]), trade:
            cluster.sessions[-1].send_frame(view=update)
        await client.wait_until(lambda: len(recorder.versions) == 3)
    assert recorder.versions[2].attributes == v1.VesselAttributes(name="dock", cargo=cargo)
    assert not recorder.versions[2].has_only_cargo
