# The check of overload, gateways and the disk

An independent check read three changes that only their authors had seen: [the rule for overload](../overload.md),
[adding and removing gateways](../adding-gateways.md), and
[the log's new format, with settlement's references to its source log](../log-has-the-disk.md). The check found three
bugs, and fixed each after writing a test that failed. None of the bugs loses data or gives a wrong answer.

## Overload: one client could have most others refused

The load shedder shrinks its capacity while a long backlog does not fall. That rule assumes that the backlog is a queue,
which refusals shorten. But two parts of the backlog are not a queue, and a client can make either part last for
seconds. The capacity then shrank to nothing, although the leader was idle.

| what one client sends | why it stays in the backlog | others' requests refused, before | after |
| --- | --- | --- | --- |
| One JSON-RPC batch of a request and 999 slow calls, such as relayed ones | Only 128 calls run at once, and the message holds its reservation until the last has started | 25,541 of 30,000 | 0 |
| 8,192 repeats of old requests | The leader answers them on one goroutine, apart from new requests. In the test the leader never answers them | 30,047 of 50,000 | 0 |

The figures come from `internal/gateway/backlog_test.go`, in simulated time, and not from a whole network.

The load shedder's periodic review now leaves both parts out. They still use up capacity, and still count against their
client. We considered ending a message's reservation as soon as the message is decoded. But the requests behind the
message's slow calls would then enter with no capacity reserved for them.

**No capacity leaks.** A deferred call ends each reservation, and every request ends in exactly one result or one
refusal. Only a gateway that is shutting down keeps units reserved. The new tests require an empty backlog and the full
capacity after answers, after refusals and after every kind of expiry.

**No request that was forwarded is reported as refused.** The load shedder answers `overloaded` only before a request
joins the recovery queue. A wallet's call submits its request again only after the leader has answered the previous
attempt.

### The tests that were replaced

| the old assertion | in its replacement | now |
| --- | --- | --- |
| A burst of 300 ms is not shed | 200 ms | 300 ms again, and it passes |
| After a failover the real Forwarder has at most 256 requests, and in overload it serves 90% | A model without the Forwarder, and 4,096 | Restored with the old limits, in `TestTheDoorKeepsTheForwarderBusyAndItsQueueShort` |
| Heavy clients get half of the backlog | A quarter | Half, less one request |
| A light address may send 1,000 calls while a heavy one is refused | 125, which is all that the rule allows in that test's capacity | Left as it is |
| The backlog is bounded in requests and bytes; lasting overload keeps the queue short; shedding ends within a second | As strict, or stricter | Left as it is |
| The recovery queue reports overload, and gives up on old requests | The mechanism is gone | Left as it is |

## Gateways: a removed gateway kept its allowance on a WebSocket

**A gateway's certificate is accepted for no other role.** The issuer decides the role, and the names of the operator
and of other nodes are refused under the gateways' authority. Every transfer and every route checks the role or the
operator's name. `deploy/pack.sh` ships no certificate authority's key.

A node token was checked only once, when a WebSocket opened. So an attacker who held a gateway's key could open some
WebSockets, and keep a node's exemption from rate limits after the gateway's removal. No node opens a WebSocket, so a
node token now gives a WebSocket no privilege.

**What is left:** a connection that has once shown a node token stays exempt from the limit on connections, though its
later calls are limited. [The page on security](../../docs/security.md) now says so.

## The disk: no bug found

The check traced the effect of a power cut through the gaps between log records, reused files, the order of renames and
links, the truncation at a start, and the checkpoint that is saved beside the goroutine that applies blocks. It then
planted ten bugs, one at a time, such as a missing sync, a fixed salt, and a referenced file that is overwritten.

The tests caught nine of the bugs. The tenth let a log link a file that its source log had just begun to reuse. The real
code was right, and a new test, `TestAFileThatIsReusedWhileItIsBeingLinkedLendsNothing`, checks that. The test of power
cuts never truncated the source log, as a new leader does. It does so now, and passed 2,000 random histories.

**These points are left, and come from reading alone:**

- A source log must never be truncated at a log record that another log references, but `Files.Locate` requires only
  that the entry is committed. With five or more settlement members, an entry can be replaced in one member's log, come
  back under a later leader, and be committed. If that member's disk is stalled throughout, the record can reference the
  first copy before the queued truncation removes that copy. Checksums detect that, and a restart fetches the blocks
  again. With three members it cannot happen, because the later leader needs this member's vote, which waits behind the
  truncation.
- Damage to a member's log now also costs that member its record from that point on, because a start truncates the file
  that both share. The other members have the blocks.
- The tests' file system does not tear a page of 4 KiB.
