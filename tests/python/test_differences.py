"""The Python SDK's decoder against the server's encoder."""

import subprocess

import pytest
from google.protobuf.message import DecodeError

from paths import BUILD_DIRECTORY
from subspace import Listener, messages as v1
from subspace.differences import DifferenceDecoder
from subspace.view import copy_version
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


@pytest.mark.parametrize("later_count", [255, 256])
def test_cut_view_keeps_a_base_for_256_departures(series, later_count):
    (base, expected, *_), records = series
    other_ids = range(1, later_count + 1)
    decoder = DifferenceDecoder()
    # The first departure's expiry must not take the base of the second.
    for _ in range(2):
        decoder.decode_update(v1.ViewUpdate(versions=[base], cut_distance_m=9))
        decoder.decode_update(v1.ViewUpdate(left_vessel_ids=[base.vessel_id], cut_distance_m=9))
    others = [v1.VesselVersion(vessel_id=vessel_id) for vessel_id in other_ids]
    decoder.decode_update(v1.ViewUpdate(versions=others, cut_distance_m=9))
    decoder.decode_update(v1.ViewUpdate(left_vessel_ids=other_ids, cut_distance_m=9))

    update = v1.ViewUpdate(versions=[v1.VesselVersion(difference=records[1], actor_id=7)])
    if later_count == 256:
        with pytest.raises(DecodeError, match="not in view"):
            decoder.decode_update(update)
        return
    decoder.decode_update(update)
    assert update.versions[0].actor_id == 7
    update.versions[0].ClearField("actor_id")
    assert update.versions[0] == expected


def test_cargo_replaces_that_of_the_last_attributes(series):
    (base, *_), records = series
    first = copy_version(base)
    first.attributes.CopyFrom(v1.VesselAttributes(name="dock", cargo=[v1.Goods(good_id=1)]))
    cargo = [v1.Goods(good_id=2, quantity=3)]
    trade = v1.ViewUpdate(versions=[v1.VesselVersion(
        difference=records[2], has_only_cargo=True, attributes=v1.VesselAttributes(cargo=cargo))])
    decoder = DifferenceDecoder()
    for update in v1.ViewUpdate(versions=[first]), v1.ViewUpdate(differences=records[1]), trade:
        decoder.decode_update(update)
    assert trade.versions[0].attributes == v1.VesselAttributes(name="dock", cargo=cargo)
    assert not trade.versions[0].has_only_cargo
