# Refused operator requests were not logged

**Found by** an independent reading of the operator service, as a lead.

**Symptom.** An invalid write left no line in the log, nor did a moderator's attempt at an operator's HTTP route.

**Cause.** Both were refused before the logging step.

**Fix.** Logging precedes validation, with the request cut to 64 KiB, and the route table logs a moderator's refused `POST`. A body that is not a request,
and a caller without an operator's or moderator's token, are still not logged: anybody could fill the log with them.

**Cost.** None.

**Test.** `test_refused_requests_are_logged` in `tests/python/test_operator_access.py`.
