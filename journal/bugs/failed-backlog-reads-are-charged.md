# Failed reads of a chat backlog are charged

A review asked whether these charges can spend an account's CPU budget during an outage of the object store. By calculation, they break no promise.

A channel retries once a second, for at most 1.05 ms of the 20 ms that the account gets. From 20 such channels on, its other reads are slowed, as the limits state.
The retries wait at three quarters of the burst, so they never refuse a landing, and writes and live chat need no such budget.
