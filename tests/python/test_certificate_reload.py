"""What SIGHUP does with certificates and CA files."""

import datetime
import os
import shutil
import signal
import ssl
import subprocess

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from admin_api import wait_until
from deployed_hosts import deploy_hosts
from local_cluster import PROGRAM, run_cluster
from test_object_store import make_arguments, run_local_store, sum_metric
from test_operator_access import read_logs, reload_nodes

REFUSAL = "the reload changed nothing"


def expect_refused_reload(cluster, cause):
    expected_count = read_logs(cluster).count(REFUSAL) + 1
    os.kill(cluster.manifest["nodes"][0]["pid"], signal.SIGHUP)
    wait_until(lambda: read_logs(cluster).count(REFUSAL) == expected_count)
    assert cause in read_logs(cluster).rpartition(REFUSAL)[2].splitlines()[0]


def set_validity_period(cluster, path, first_day, last_day):
    original = x509.load_pem_x509_certificate(path.read_bytes())
    ca_key = serialization.load_pem_private_key((cluster.directory / "ca.key").read_bytes(), None)
    now = datetime.datetime.utcnow()
    certificate = x509.CertificateBuilder(
        original.issuer, original.subject, original.public_key(), x509.random_serial_number(),
        now + datetime.timedelta(first_day), now + datetime.timedelta(last_day),
        list(original.extensions)).sign(ca_key, hashes.SHA256())
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


@pytest.mark.parametrize("first_day, last_day", [(-2, -1), (1, 2)])
def test_reload_refuses_a_certificate_outside_its_validity_period(first_day, last_day):
    with run_cluster(has_tls=True) as cluster:
        host, port = cluster.manifest["nodes"][0]["client_address"].split(":")
        served_certificate = ssl.get_server_certificate((host, int(port)))
        for name, key in (("node.crt", "certificate_file"), ("ca.crt", "peer.ca_file")):
            path = min(cluster.directory.glob(f"node*/{name}"))
            set_validity_period(cluster, path, first_day, last_day)
            expect_refused_reload(cluster, f"{key} holds a certificate that has expired")
            assert ssl.get_server_certificate((host, int(port))) == served_certificate
            set_validity_period(cluster, path, -1, 1)
        reload_nodes(cluster)
        assert ssl.get_server_certificate((host, int(port))) != served_certificate


def configure_foreign_node(directory):
    subprocess.run([PROGRAM, "cluster", "configure", "127.0.0.1", "127.0.0.2", "127.0.0.3",
                    "--cluster", directory], check=True, capture_output=True)
    return directory / "node1"


def test_reload_refuses_a_peer_certificate_of_another_ca(tmp_path):
    foreign_directory = configure_foreign_node(tmp_path)
    with run_cluster(has_tls=True) as cluster:
        node_directory = cluster.directory / "node1"
        ca_file = node_directory / "ca.crt"
        old_ca, new_ca = ca_file.read_text(), (foreign_directory / "ca.crt").read_text()
        ca_file.write_text(new_ca)
        expect_refused_reload(cluster, "is not valid under peer.ca_file")

        ca_file.write_text(old_ca)
        for name in ("node.crt", "node.key"):
            shutil.copy(foreign_directory / name, node_directory)
        expect_refused_reload(cluster, "is not valid under peer.ca_file")

        for trusted_certificates in (old_ca + new_ca, new_ca):
            ca_file.write_text(trusted_certificates)
            reload_nodes(cluster)


def test_node_does_not_start_with_a_peer_certificate_of_another_ca(tmp_path):
    foreign_directory = configure_foreign_node(tmp_path / "foreign")
    with deploy_hosts(tmp_path / "cluster") as hosts:
        nodes = hosts.manifest["nodes"][:1]
        hosts.kill_nodes(nodes)
        for name in ("node.crt", "node.key"):
            shutil.copy(foreign_directory / name, hosts.directory / "node1")
        hosts.start_nodes(nodes)
        assert hosts.processes[1].wait(timeout=30) == 1
        assert "is not valid under peer.ca_file" in (hosts.directory / "node1.log").read_text()


def test_reload_replaces_the_ca_file_of_the_object_store(tmp_path):
    ca_file = tmp_path / "store-ca.crt"
    with run_local_store(tmp_path / "store", has_tls=True) as store:
        store_certificate = (tmp_path / "store/certificates/public.crt").read_text()
        ca_file.write_text(store_certificate)
        with run_cluster(True, make_arguments(store, f"object_store.ca_file={ca_file}")) as cluster:
            wait_until(lambda: sum_metric(cluster, "object_store_can_upload") == 3)
            ca_file.write_text("no certificate")
            expect_refused_reload(cluster, ca_file.name)

            ca_file.write_text((cluster.directory / "ca.crt").read_text())
            reload_nodes(cluster)
            wait_until(lambda: sum_metric(cluster, "object_store_can_upload") == 0)

            ca_file.write_text(ca_file.read_text() + store_certificate)
            reload_nodes(cluster)
            wait_until(lambda: sum_metric(cluster, "object_store_can_upload") == 3)
