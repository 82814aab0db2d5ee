"""What a backup reveals, and to whom."""

import stat
import subprocess

from local_cluster import PROGRAM, Endpoint
from subspace import messages as v1


def create_backup(cluster, directory):
    """Returns the contents of all its files."""
    command = [PROGRAM, "backup", "create", directory, "--cluster", cluster.directory]
    subprocess.run(command, check=True, timeout=120)
    return b"".join(path.read_bytes() for path in directory.iterdir())


async def test_backup_lacks_text_that_was_redacted_before_it(admin, tmp_path):
    endpoint = Endpoint(admin.cluster, "tcp")
    # Most of these channels are on other shards than the sender, so outboxes hold the text too.
    names = [f"channel{index}" for index in range(8)]
    async with endpoint.make_player() as player, endpoint.make_player() as erased_player:
        for name in names:
            await player.send_chat(v1.Channel(name=name), "redacted text")
            await player.send_chat(v1.Channel(name=name), "retained text")
            await erased_player.send_chat(v1.Channel(name=name), "sent text")
        await player.send_chat(v1.Channel(player_id=erased_player.player_id), "received text")
    earlier_backup = create_backup(admin.cluster, tmp_path / "earlier")

    for name in names:
        admin.call_operator("redact_chat", channel={"name": name}, sequence=1)
    admin.call_operator("erase_account", player_id=erased_player.player_id)
    later_backup = create_backup(admin.cluster, tmp_path / "later")

    assert b"retained text" in later_backup
    for text in [b"redacted text", b"sent text", b"received text"]:
        assert text in earlier_backup and text not in later_backup


def test_backup_in_an_existing_directory_is_private(admin, tmp_path):
    tmp_path.chmod(0o755)
    create_backup(admin.cluster, tmp_path)
    assert stat.S_IMODE(tmp_path.stat().st_mode) == 0o700
