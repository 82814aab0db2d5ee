"""The login ids of a restored universe."""

import subprocess

from admin_api import AdminApi
from local_cluster import PROGRAM, run_cluster


def test_restore_separates_login_ids(admin, tmp_path):
    backup = tmp_path / "backup"
    subprocess.run([PROGRAM, "backup", "create", backup, "--cluster", admin.cluster.directory],
                   check=True)
    with run_cluster(False, [f"--restore={backup}"]) as restored:
        assert AdminApi(restored).fetch_json("/v1/cluster/topology")["separates_login_ids"]
