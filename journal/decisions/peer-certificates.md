# Peer certificates are not bound to node ids

**Verdict:** this breaks no promise, and stays.

The promise is that a peer needs a certificate of the cluster's CA, and `docs/configuration.md` says that its holder is trusted as a node. Binding would not narrow that trust:

- Any node, also one that no topology lists yet, may send a topology, Raft messages and control requests. It needs no other node's id to do harm.
- A relayed link runs inside the relay's TLS session, so its far end shows no certificate.
- Each node directory also holds `token.key`, which signs operator tokens.

So the remedy for a machine that is no longer trusted is the documented one, to rotate the CA and the token key. Against mistakes, ids are checked otherwise: the file `node-id`, the
id that a dialed address must answer with, and the refusal of a second process with the node's own id. Binding would also lock out clusters that use one certificate per host, or their own CA's names.
