"""The Python SDK's decoder against the server's encoder."""

import subprocess

import pytest
from google.protobuf.message import DecodeError

from paths import BUILD_DIRECTORY
from subspace import Listener, messages as v1
from subspace.differences import DifferenceDecoder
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


async def test_view_states_its_degradation():
    async with connect_to_script(accepts_degraded_views=True) as (cluster, client):
        session = cluster.sessions[-1]
        assert session.login.accepts_degraded_views
        session.send_frame(view=v1.ViewUpdate(degradation=v1.ViewDegradation(near_set_size=8)))
        await client.wait_until(lambda: client.view.degradation is not None)
        assert client.view.degradation.near_set_size == 8
        session.send_frame(view=v1.ViewUpdate())
        await client.wait_until(lambda: client.view.degradation is None)


def test_truncated_record_and_missing_base_are_errors(series):
    versions, records = series
    decoder = DifferenceDecoder()
    for base, record in zip(versions, records[1:20]):
        with pytest.raises(DecodeError, match="not in view"):
            decoder.decode_update(v1.ViewUpdate(differences=record))
        decoder.decode_update(v1.ViewUpdate(versions=[base]))
        for size in range(1, len(record)):
            with pytest.raises(DecodeError):
                decoder.decode_update(v1.ViewUpdate(differences=record[:size]))
        decoder.decode_update(v1.ViewUpdate(left_vessel_ids=[base.vessel_id]))
