"""A certificate for a host name, because Mono accepts none for an IP address."""

import subprocess


def create_certificate(directory, name, *arguments):
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
               "-noenc", "-days", "2", "-subj", f"/CN={name}", "-keyout", f"{name}.key",
               "-out", f"{name}.crt", *arguments]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return directory / f"{name}.crt"


def create_localhost_certificate(directory):
    """Returns the paths of a new authority's certificate, and of the one that it has issued."""
    return create_certificate(directory, "authority"), create_certificate(
        directory, "localhost", "-CA", "authority.crt", "-CAkey", "authority.key",
        "-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:false")
