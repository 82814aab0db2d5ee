"""The backup drill's checks can fail."""

import sys

from paths import REPOSITORY

sys.path.append(str(REPOSITORY / "tools/drills"))
from backup import check_cut, check_pairs  # noqa: E402


def make_trade(given_quantity, received_quantity):
    def make_event(kind, quantity, partner_id, cluster_time):
        return {"write_kind": f"WRITE_KIND_{kind}", "partner_id": partner_id,
                "partner_sequence": "2", "cluster_time": cluster_time,
                "attributes": {"cargo": [{"good_id": 1, "quantity": quantity}]}}

    return {("a", "1"): make_event("LAUNCH", 10, "0", 1),
            ("a", "2"): make_event("TRADE", 10 - given_quantity, "b", 2),
            ("b", "1"): make_event("LAUNCH", 1, "0", 1),
            ("b", "2"): make_event("TRADE", 1 + received_quantity, "a", 2)}


def test_reports_only_an_unbalanced_trade():
    assert not list(check_pairs(make_trade(3, 3)))
    assert "does not conserve goods" in next(check_pairs(make_trade(3, 4)))


def test_reports_a_missing_version():
    original, restored = make_trade(3, 3), make_trade(3, 3)
    del restored["b", "2"]
    assert "lacks its other version" in next(check_pairs(restored))
    assert "is missing" in next(check_cut(original, restored, backup_time=2))
    assert not list(check_cut(original, restored, backup_time=1))
