# Group chat ended after a readmission

**Found by** an independent test of access control.

**Symptom.** A player who was removed from a group and added again got no further message, and no error.

**Cause.** The removal dropped the connection's cursor, while the client still counted the channel as joined.

**Fix.** The cursor is suspended instead, and continues without a gap. That includes the messages in between, which a member can read anyway.
A suspended channel does not count toward `max_joined_channels`. Released clients need no change, which a notice of the removal would have needed.

**Cost.** The node keeps its subscription until the client leaves the channel or disconnects.

**Test.** `ChatDeliveryTest.DeliveryContinuesWithoutAGapAfterReadmission`.
