# SIGHUP did not reload the object store's CA file

**Found by** an independent test of the operator's tools.

**Symptom.** After a CA was appended to `object_store.ca_file` and the nodes had logged a reload, they refused the store's new certificate. A removed CA stayed trusted.

**Cause.** libcurl got the file's name, and caches its contents under that name for a day. The reload never read the file, so it also accepted an invalid one.

**Fix.** A start and a reload read and parse the file, and libcurl gets its contents. It reuses no connection that other contents have verified.

**Cost.** Each new connection parses the contents again, which matters only if `ca_file` is a whole system bundle ([about 30 ms](../decisions/object-store.md#bugs)). Without `ca_file`, that bundle
is still cached. A node whose `ca_file` is unreadable no longer starts.

**Test.** `test_reload_replaces_the_ca_file_of_the_object_store`.
