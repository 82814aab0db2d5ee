# One reader's moved backlog stopped the chat of others

**Found by** reading the [shared read of missed messages](leader-change-multiplies-chat-reads.md).

**Symptom.** The object store failed while one reader of a channel lacked messages that had moved there. Another reader of the same gateway loop, who lacked only a recent message, got no chat while that read was pending.
A failing store must not affect the delivery of chat that it does not hold.

**Cause.** A feed has one load, and every reader waited for it, wherever it began. After a failure, the reader that was woken first started the next.

**Fix.** A reader whose backlog begins later replaces the running load by its own. Readers of older messages wait for that, and then extend it.

**Cost.** Readers that arrive in ascending order of their sequences cause one read for each distinct sequence, each of which is charged to its reader. After a change of leader they have the same one.

**Test.** `StoreOutageTest.BacklogOfMovedChatDoesNotDelayThatOfAnotherReader`.
