# An independent check of the poller, the event loop and joined frames

An independent check examined the changes of [wait-once.md](../wait-once.md), found eight bugs, and made a fix for each.
In the worst of them, a client could receive another request's outcome. The check found no lost wake-up, deadlock or
data race.

The poller, the WebSocket reader, the event loop without a goroutine of its own, and the transport's inline writes had
come with almost no tests. The check read that code, wrote tests, and planted 42 bugs in order to see each test fail.
One planted bug, in which the last answer stays in a connection's backlog of unsent bytes, survived at first and got a
test of its own.

## What it found

| bug | effect | fix |
| --- | --- | --- |
| An answer to joined frames assumed that requests expire in the order sent. After a lost answer, deferred requests are sent again before older ones. | A client could get another request's outcome. | A frame's requests expire only once those of all earlier frames have. |
| TLS answers a request for new keys from within `Read`, and a write to a polled connection never waits. | A client that does not read could grow the backlog without bound. | A backlog holds 64 KiB at most. |
| The backlog took copies of 128 KiB. | That was more than a connection's own allowance of memory. | The backlog takes 32 KiB at a time. |
| One TLS read can hold 16 renewals of keys, and the poller made 16 reads of a connection in one poll round. | Uncharged work on the poller's thread. | The poller makes four reads. [The rest is not defended.](../../docs/security.md#not-defended) |
| The 30 s for a large message ran on while its calls waited for capacity. | A client that had sent everything was cut off. | The timer stops when the message is whole. |
| A call without a reply kept its socket's unfinished message in memory, after the socket had ended. | Tens of MiB that were charged to no client. | Large input is never handed to the poller, so the socket's goroutine can drop it. |
| Answers could follow a close frame, any close frame was answered with 1000, and a ping counted towards the size of a fragmented message. | Breaches of RFC 6455. | Each is as the RFC says. |
| A closed connection's task could be resumed by two goroutines at once. This was found by reading, and has no test. | A turn of the port's fair queue could be lost for good. | The task is ended first. |

## What it did not find

The check found no lost wake-up, deadlock or data race in the poller, the event loop or the transport. Legs still reach
the kernel before their receipts are signed, because the event loop writes the legs before it passes any reply on.

The event loop's tests run in a `synctest` bubble, where no tick comes by itself. With a real clock, the next tick would
hide a lost wake-up.

The WebSocket reader does not check that a text message is UTF-8, and neither did the library that it replaced.
