# Tokens, keys and unmetered records

An outside review of the first release found these, all with default settings. `tests/python/test_access.py` has
each token case, signed by PyJWT and sent by the Python SDK to a real cluster.

| symptom | cause | fix |
|---|---|---|
| A token with `aud: "helpdesk"` logged in. | `aud` was read only if `tokens.audience` was set. | A node that has no audience refuses any, as RFC 7519 asks. |
| The account service could make operators. | One list of keys served every role. | `tokens.operator_key_files`, by default the secrets. |
| Setting an audience broke `cluster status` and `backup create`. | The tools signed without `aud`. | Below. |
| An operator's connection outlived its token. | Expiry was checked at login only. | A timer closes it; the SDKs then refresh the token. |
| A public key without its PEM armor became an HS256 secret, with which anybody could sign. | One line of base64 has no character that a secret may not have. | The text is decoded as base64 and as hexadecimal, and refused if OpenSSL finds a key, a certificate or a curve point in it, or if it has the markers of PEM, JWK, XML, OpenSSH or a URL. |
| `{"exp\u0000":1}` read out of bounds, without a valid signature. `typ: "at+jwt"` and an `nbf` 2 s ahead were refused, and `crit` was ignored. | cpp-jwt parses before it verifies, and has its own idea of a header. | Below. |
| 19,000 TLS key updates held the loop for 184 ms. | Rate limits counted only frames. | Below. |
| The Python SDK sent its token in plaintext for `host:port` with an `ssl_context`, and for `TLS://`. | It validated the parsed scheme, but chose TLS by the text's prefix. | The URL is normalized once, and only `tcp://` and `ws://` are plaintext. |

## The tools' audience

Reading it from the cluster directory's `node.toml` fails when only the deployed copy was edited, or with `--set`.
Accepting operator tokens without `aud` would admit another service's tokens under a shared secret. So the tools have
an audience of their own, which no other service uses, and which counts only from an operator key.

## Without a JWT library

We had already put three workarounds around cpp-jwt: a syntax check, a constant-time HMAC, and a range check on times.
The last of them caused the out-of-bounds read. What remained of the library was base64 and one OpenSSL call. Now each
key tries the signature under its own algorithm first, so no JSON from a stranger is parsed at all. A PEM key is also
parsed once, and no longer at each login.

## Records without data

One token bucket per connection pays for key updates, ignored alerts, empty records, pings, pongs and empty fragments,
and for long runs of very short fragments, which are the same attack with one byte each. Pausing the socket instead of
closing it would not do: one `recv` can hold 9,700 key updates. The bucket replaces the limit on unread pongs.

Beast skips an empty continuation frame without any callback. Those are counted from the bytes that it consumed and that
no data frame accounts for. Tests: `TlsSessionTest.Limits*` and `WebSocketTest.Limits*`.
