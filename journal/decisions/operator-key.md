# A key pair for operators

**Problem.** `cluster configure` wrote one HS256 secret, and copied it to every node. It signed players' and operators' tokens alike, so the
account service and each public gateway could erase accounts. `iss` was never checked.

**Choice.** The cluster directory has a P-256 pair. Nodes get the public half, and commands sign with the private one. `cluster upgrade`
adds it to a released directory.

| for a configuration without `tokens.operator_key_files` | verdict |
|---|---|
| Keep the shared secret, and warn | Leaves every released and every hand-written configuration as it was. |
| Refuse to start | A missed upgrade step would lock players out. |
| Accept no operator token | Right for a deployment, but `subspace node --token-key-file` on a laptop could not even run `init`. |
| The same, unless all addresses are loopback and no proxy is declared | Chosen. The same line decides whether a listener needs TLS. |

`iss` follows the rule of `aud`: a claim that the configuration does not name is refused. That applies only under a public key. A
provider may sign for all its tenants with one key and one audience, whereas a secret has one holder, whose tokens keep working.

**Cost.** Nodes cannot sign operator, moderator or monitor tokens any more. `admin token` signs those with the directory's key, and
`POST /v1/tokens` answers 409. A player's HS256 signature has the wrong length for the operator key, so trying it costs no curve operation.

**Changed tests.** Those that rotated or spoiled `token.key` to revoke an operator now do so with `operator.key`. The audit log's line for
`/v1/tokens` is checked with a player's token.
