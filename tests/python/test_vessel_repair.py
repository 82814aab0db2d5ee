"""Operators' repairs of vessels that have changed since the version in question."""

import base64

from admin_api import AdminApi, make_imported_vessel

GOODS = [{"good_id": 1, "quantity": 40}]


def import_vessels(admin: AdminApi, vessels: list[dict[str, object]]) -> list[str]:
    return admin.call_operator("create_vessels", vessels=vessels)["vessel_ids"]


def test_duplicates_include_copies_of_changed_and_escaping_vessels(admin: AdminApi) -> None:
    def make_flying_vessel(name: str, vy_um_s: int) -> dict[str, object]:
        motion = {"body_id": 4, "x_mm": 7_000_000_000, "vy_um_s": vy_um_s}
        vessel = {"name": name, "cargo": GOODS, "state": {"motion": motion}}
        return {"owner_id": 9, "vessel": vessel}

    vessels = [make_flying_vessel("changed", 7_546_053_000),
               make_flying_vessel("unchanged", 7_600_000_000),
               make_flying_vessel("escaping", 12_000_000_000),
               make_flying_vessel("removed", 7_700_000_000),
               make_flying_vessel("changed copy", 7_800_000_000)]
    original_ids = import_vessels(admin, vessels)
    admin.run_command("vessel", "take", original_ids[0], "--good", 1, "--quantity", 1)
    admin.run_command("vessel", "remove", original_ids[3])
    copy_ids = import_vessels(admin, vessels)
    admin.run_command("vessel", "take", copy_ids[4], "--good", 1, "--quantity", 1)

    listing = ("vessel", "list", "--duplicates", "--ids")
    assert admin.run_command(*listing, "--body", "Earth").split() == copy_ids[:3]
    assert admin.run_command(*listing, "--owner", 9).split() == copy_ids[:3]
    assert admin.run_command(*listing, "--body", "Sun") == ""


def test_version_is_relaunched_after_a_removal_with_its_stamp(admin: AdminApi) -> None:
    definition = base64.b64encode(b"parts" * 100).decode()
    [vessel_id] = import_vessels(admin, [make_imported_vessel(stamp=1000, definition=definition)])
    admin.run_command("vessel", "remove", vessel_id)
    [new_id] = admin.run_json_command("vessel", "relaunch", vessel_id, 1)["vessel_ids"]
    hashes = [admin.call_operator("list_versions", vessel_id=listed_id)
              ["versions"][0]["attributes"]["definition_hash"] for listed_id in (vessel_id, new_id)]
    assert hashes[0] and hashes[0] == hashes[1]
