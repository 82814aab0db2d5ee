# SIGHUP accepted a peer certificate that the CA had not signed

**Found by** an independent test of the operator's tools.

**Symptom.** The node logged a reload and kept its links, although peers would refuse its next one. It also started with such a certificate.

**Cause.** Each file was checked by itself.

**Fix.** A start and a reload verify `peer.certificate_file` under `peer.ca_file`, as a client's and as a server's certificate. Validity periods
count only in a reload that changes one of the two, [as before](reload-accepts-expired-certificate.md).

**Cost.** A node must trust its own CA, as it does in each step of the documented rotation.

**Tests.** `test_*_a_peer_certificate_of_another_ca`.
