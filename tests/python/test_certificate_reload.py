"""What SIGHUP does with certificates and CA files."""

import datetime
import os
import signal
import ssl

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from admin_api import wait_until
from local_cluster import run_cluster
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
