# Sequencers that have mostly lost their anchors wait for the operator

**Decided:** if so many voters have lost their anchors that they may have been a majority, the sequencers elect nobody until the operator
waives those anchors, or overrides. The members have always had that rule, and both now ask `voting.MayHaveBeenMajority`.

## The problem

A receipt leaves at the commit, and its leg up to 25 ms later. If the two machines that committed it are lost whole in between, the third
was elected with every witness's consent, and gave the number again ([bug 2780](bugs/2780-a-lost-majority-forgets-its-last-receipts-unnoticed.md)).

Take two worlds. In one, the last request came and got its receipt. In the other it never came. The surviving sequencer, the chains and
settlement have the same bytes in both. So no rule of theirs can go on with the next number in the second world, and not in the first.
The same holds for directories that come from a backup without their anchors: they look like current ones whose anchors were deleted.

## The options

| Option | Why not |
| --- | --- |
| Gateways object with the last receipt that they have passed on. | They store nothing, so it fails if one restarts too, as in the loss of a zone. |
| Gateways that have all kept running let the election go on. | That is safe, and would spare a command. But it brings back a second kind of witness, for a case in which the operator must already replace two machines. |
| Stay down only on evidence: a voter is empty, or few reach a known commit. | We designed this first. It misses an idle network that is restored from a backup just after one receipt. |
| Override automatically. | It stops all chains for 37 s where one waiver would do, and a disk that turns up later no longer wins. |
| Receipts wait for their chains again. | It costs a third of the latency ([receipt-at-the-commit.md](receipt-at-the-commit.md)). |
| **Stay down whenever most anchors are lost.** | Chosen. It needs no other node, and adds nothing to a receipt. |

One full copy still brings service back alone if most *anchors* are left, whatever became of the other directories. What release 5 did, and
this release does not, is go on alone after the loss of most anchors. The proof above shows that it cannot.

## A new network

Its voters have no anchors either. Our first rule called a log new if no witness knew an entry of it, and no voter was empty beside a known commit.
That left out the first 25 ms of a network's receipts. Now the first leader has settlement hold the log's first basis, as it does for a pause, and
serves only then. It asks once most voters are trusted, so a power cut during the first election needs no waiver. The log of an override does the same.

Until `finish-upgrade`, a voter's anchor of release 5 stands in for that of its log. Otherwise an upgrade with a stop would need a waiver.

That was not enough, as two tests of upgrades showed: release 1 wrote no anchor, and later ones none before their first promise. So no anchor is
asked for while settlement has the rules of a release before 5, under which this release promises nothing. The book's rules would not do, since a
backup has old ones. One case still needs the waiver: a network of release 5 that has never promised, has paused a chain or refused a logged
request, and is upgraded with a stop. It looks like a backup of a network that has lost its first receipts.

## The simulation

A world without anchors would now wait at every restart of a majority. So its operator waives them, also when disks were rolled back,
which keeps the witnesses under test. It does not after the abrupt loss of most disks, until the override. No judge has an excuse for the case.
