# The check of overload, gateways and the disk

An independent check read three changes that only their authors had seen: [the rule for overload](../overload.md),
[adding and removing gateways](../adding-gateways.md), and [the log's new format with settlement's borrowing](../log-has-the-disk.md).
It found three bugs, and mended each behind a test that had failed. None of them loses data or gives a wrong answer.

## Overload: one client could have most others refused

The door shrinks its room while a long backlog does not fall. That assumes that the backlog is a queue, which refusals shorten.
Two parts of it are not, and a client can make either last for seconds. The room then shrank to nothing beside an idle leader.

| what one client sends | why it stays in the backlog | others' requests refused, before | after |
| --- | --- | --- | --- |
| One batch of a request and 999 slow calls, such as relayed ones | Only 128 calls run at once, and the message holds its reservation until the last has started | 25,541 of 30,000 | 0 |
| 8,192 repeats of old requests | The leader answers them on one goroutine, apart from new requests. In the test it never does | 30,047 of 50,000 | 0 |

The figures are from `internal/gateway/backlog_test.go`, in simulated time, and not from a whole network.

The review now leaves both parts out. They still take room, and still weigh on their client.
To end the reservation as soon as a message is decoded was considered. But the requests behind its slow calls would then enter with no room held for them.

**No room leaks.** A reservation is ended by a deferred call, and every request ends in one result or one refusal. Only a gateway that is
closing keeps units. The new tests require an empty backlog and the full room after answers, refusals and every kind of expiry.

**No forwarded request is called refused.** The door says `overloaded` only before a request joins the line. A wallet's call asks again only after the leader has answered it.

### The tests that were replaced

| the old assertion | in its replacement | now |
| --- | --- | --- |
| A burst of 300 ms is not shed | 200 ms | 300 ms again, and it passes |
| After a failover the real Forwarder has at most 256 requests, and in overload it serves 90% | A model without the Forwarder, and 4,096 | Restored with the old limits, in `TestTheDoorKeepsTheForwarderBusyAndItsQueueShort` |
| Heavy clients get half of the backlog | A quarter | Half, less one request |
| A light address may send 1,000 calls while a heavy one is refused | 125, which is all that the rule allows in that test's room | Left |
| The backlog is bounded in requests and bytes; lasting overload keeps the queue short; shedding ends within a second | As strict, or stricter | Left |
| The line reports overload, and gives up on old requests | The mechanism is gone | Left |

## Gateways: a removed one kept its allowance on a WebSocket

**A gateway's certificate passes for no other role.** The issuer decides the role, and the names of the operator and of other nodes are refused
under the gateways' authority. Every transfer and every route checks the role or the operator's name. `deploy/pack.sh` ships no key of an authority.

A pass was checked once, as a WebSocket opened. So a gateway in other hands could open some, and keep a node's freedom from
limits on rate after its removal. No node opens a WebSocket, so a pass now earns one nothing.

**Left:** a connection that has once shown a pass stays outside the limit on connections, though its later calls are limited. [Security](../../docs/security.md) now says so.

## The disk: no bug found

The check followed a power cut through the gaps between records, reused files, the order of renames and links, the cut at a start,
and the fold's checkpoint beside the fold. It then planted ten bugs, one at a time, such as a missing sync, a fixed salt, and a lent file that is written over.

The tests caught nine. The tenth let a borrower link a file that its lender had just begun to reuse. The code was right, and
`TestAFileThatIsReusedWhileItIsBeingLinkedLendsNothing` now holds it to that.
The test of power cuts never cut the lender, as a new leader does. It does now, and passed 2,000 random histories.

**Left, from reading alone:**

- A lender must never be cut at a record that it has lent, and `Files.Locate` asks only that the entry is committed. With five or more
  settlement members, an entry can be replaced in one member's log, come back under a later leader, and be committed. If that member's disk stands still
  throughout, the record can borrow the first copy before the queued cut removes it. Checksums find that, and a restart fetches the blocks again.
  With three members the later leader needs this member's vote, which waits behind the cut.
- Damage to a member's log now costs it the record from there on too, since a start cuts the file that both share. The other members have the blocks.
- The file system of the tests does not tear a page of 4 KiB.
