# SIGHUP replaced a working certificate with an expired one

**Found by** an independent test of the operator's tools.

**Symptom.** The node logged a reload and stayed ready, but every new TLS connection failed.

**Cause.** Nothing checked the validity period of a node's own files.

**Fix.** A reload is refused if a changed certificate file holds a certificate outside its validity period, or a changed CA file holds only such ones. For
an unchanged file it logs a warning, so that a token key can still be revoked. So does a start, because the node's other endpoints may work.

**Cost.** A certificate cannot be loaded before its period starts.

**Test.** `test_reload_refuses_a_certificate_outside_its_validity_period`.
