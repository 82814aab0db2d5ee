# A node whose disk hung never exited on SIGTERM

**Found by** a review of the code, and shown with syncs that hang.

**Cause.** The loop stopped after 19 s, but its destructor then joined the hung thread. An exit for a failed disk had the same wait.

**Fix.** A thread ends the process with status 1, 19.7 s after the signal or the failure. That equals a crash. A thread in an uninterruptible wait
of the kernel still delays the end, as it does after SIGKILL.

An independent test found two gaps: a disk that hangs while the node starts, and a blocked standard error. Only the loop started that thread, and the thread logged before it exited.
Now a thread watches for the pending signal from the start, and the last message gets 100 ms on a thread of its own.

**Cost.** A store that is still closing then replays more of the log at the next start. Each node has one more idle thread and descriptor.

**Tests.** `test_sigterm_ends_a_node_whose_*`.

**`recover` beside a hung disk breaks no promise.** With one survivor's syncs hanging, the command failed after 30 s for lack of leaders. Once that node had closed its
links, the command was refused and named it. When the disk responded, the node stored the fence and all groups got leaders.
