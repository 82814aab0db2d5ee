# A key rotation refused a valid token

**Symptom.** Just after the identity provider had rotated its keys, a valid token got `UNAUTHENTICATED`, which ends a client without `refresh_token`. With 30 keys and
three gateway loops it happened in 8 of 8 rotations, and with 2 keys in none.

**Cause.** A gateway loop tried a copy of the keys, and then asked whether the node's keys were current. The main loop had installed the new ones in between.

**Fix.** The question names the keys that were tried. If they have been replaced, the login gets `UNAVAILABLE`, and the client retries.
