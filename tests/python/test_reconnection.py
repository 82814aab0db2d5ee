"""What the SDK reports and restores around a lost connection. Nothing here opens a socket."""

import itertools
from unittest.mock import Mock

from subspace import Options, link, messages as v1, subscriptions


async def test_loss_is_reported_once_both_connections_of_a_move_have_failed(monkeypatch):
    old, new = (Mock(address="tcp://127.0.0.1:1", was_frame_late=False) for _ in range(2))
    monkeypatch.setattr(link, "NodeConnection", Mock(side_effect=[old, new]))
    owner = Mock(prepare_login_focus=v1.Focus)
    cluster_link = link.ClusterLink([old.address], "token", Options(), owner)
    cluster_link.start()
    cluster_link.on_frame(old, v1.ServerFrame(welcome=v1.Welcome(), redirect_address="127.0.0.1:2"))
    cluster_link.on_failure(old, v1.Error(code=v1.UNAVAILABLE))
    owner.on_connection_lost.assert_not_called()
    cluster_link.on_failure(new, v1.Error(code=v1.UNAVAILABLE))
    cluster_link.close()
    owner.on_connection_lost.assert_called_once()


def test_retried_restoration_does_not_undo_a_newer_request(monkeypatch):
    monkeypatch.setattr(subscriptions, "_RETRY_DELAY_S", 0)
    state = subscriptions.Subscriptions(v1.Focus())
    state.tracking = v1.Track(vessel_ids=[4])
    request_ids = itertools.count(1)
    state.start_restoration()
    [first] = state.take_restoration_requests(request_ids)
    state.accept_restoration_reply(
        v1.Reply(request_id=first.request_id, error=v1.Error(code=v1.RATE_LIMITED)))
    newer = v1.Request(request_id=next(request_ids), track=v1.Track(vessel_ids=[5]))
    state.record_request(newer)
    assert not list(state.take_restoration_requests(request_ids))
    state.record_reply(newer, v1.Reply(request_id=newer.request_id))
    [retry] = state.take_restoration_requests(request_ids)
    assert retry.track == newer.track
