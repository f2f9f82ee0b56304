# A check of the tests that the receipt's new path changed

An independent check read every test, judge and guarantee that was changed or deleted after `57d12d85`. It asked whether each is as strict
as before, or weaker only as [a receipt at the commit](../receipt-at-the-commit.md) and [an intact majority](../intact-majority.md) decide.
It found one wrong answer, which stays open, and three checks that it made strict again. Most of this was reading. The runs are named.

## What was looser

| Where | What | Now |
| --- | --- | --- |
| Seed 189 of the cores, which gave a sequence number twice | "A world without anchors" is true, and no excuse: it is also two machines that are lost whole. The chain used to know every signed promise. Now no witness knows those of the last 25 ms. | [Bug 2780](../bugs/2780-a-lost-majority-forgets-its-last-receipts-unnoticed.md), with a scripted test and a twin for a delivered promise. G35 and the changelog say so. |
| Bug 1853's test, which was reversed | With two chains and two oracles, empty members were content with one of each. That is half, and just the case of that bug. | A new network needs most voices, and still does without any one. The test failed before the change. |
| `e2e/check` | Any death that it was told of excused the receipts of the last 100 ms, however short the outage. | Only a death after which no receipt came for 25 s excuses anything, as in both simulations. |
| `TestAFrameEndsOnTheLeadersClockWhenItsRequestsBecomeUnknown` | A new file of the same name had overwritten it. | It is back, and passes. |
| The changelog | It named one way in which the last receipts break, and G22 and G26 name three. | It names all. |

We played disasters without anchors for seven minutes, on the seeds 0, 4, 8 and so on. The run did not reach its 2,500, and one seed failed.
In seed 660 a new leader and its follower lost their disks 17 ms after their election. The cut-off survivor was elected, and decided an
entry otherwise than they had. That too is a commit lost with most disks and anchors, which no witness knew. We did not trace whether a
receipt had left. The judge excuses neither seed, so a long search will meet bug 2780 again.

**Later,** on 7915909b, which has that bug's fix, all 2,500 were played: the seeds 0, 4, 8 and so on to 9,996, with `disaster` as the only scenario. None broke a rule.
The stories have shifted since, so seed 660 is no longer the same one. The scripted tests of bug 2780 play its case.

## What is as strict, or weaker as decided

| Where | Why it stands |
| --- | --- |
| The failover that needs a slow disk | Eight writes hold without a false frame. The old test met one only by chance. The new one forces it, counts over eight writes as bug 108, and fails over twelve. |
| The sudden delay (bugs 2560, 2580) | The old test is unchanged. The new one plays more moments, and its failure is older than the new path. |
| The pause that searches 1,000 seeds | It only looks for a story, and judges each seed on the way. |
| No permit; the planted missing resignation | The first also takes the permits that ride on acknowledgements. The second has slower checks, and a control that has them too. |
| `sender_recovering` | The seeds no longer must meet it. `TestASenderWhoseLegHasMissedIsRefused` plays it. |
| The judges of both simulations | An outage that ends before the chains must seal excuses nothing. A long one excuses no receipt that waited for its delivery, and no other that had time to arrive: one heartbeat and a tick, or 50 ms for whole nodes. A long split of a chain excuses less than before. |
| The audit | It is unchanged. It never judged why a promise broke; the tests that call it ask for none. |
| Rollbacks of sequencers and members | Each old story still stays down with its anchors kept, with them lost, and with half of the voices silent. With anchors that went back and a silent minority, the returning witness must stop the network. |
| Any one anchor keeps sequencers down | It now needs one later write, since an anchor names an entry before its commit. The other two anchors go back in that story, which G35 excludes. |
| The lost histories of members | Their anchor is deleted, or they may end, because a node that knows another history now stops the rest. Other tests play that. |
| `WonByTrusted` | Two trusted votes of three won before too. A suspect candidate still needs all. |
| `storage` imports `voting` | `voting` still imports no other part of the log, and does no I/O. |
| The upgrade's way back | One node of each role goes back on its own disk before `finish-upgrade`. The wipe comes after that. In one run with an extra step, release 5 refused the unwiped disk with a clear error. The step was not kept, since a late checkpoint might hide the compressed blocks from a start. A run before it, at the lowest priority on a crowded machine, had stalls and refusals, and failed before that step. |
| `spansACutOff` (bug 2367) | It excuses only `unavailable`, for a request for the next block, during a restart of its own chain, if a cut-off lies from 100 ms before it to 300 ms after its answer. G30 allows that refusal, and each margin has a cause. |
| The flood's `--stay`; the SDK's probes | The first keeps the light clients at the flooded gateway, as before. The second skips only a GET without the proxy's header or a foreign key. |
| The reader of a pruned record | It looks for the encoding, since the sort is gone. |
| The lane `shared-work` | It still plays eight seeds with the race detector. Shared work is gone, so it is now `cores-race`. |
| The bench | It checks each receipt's fields, proof and signature, and times each request from its scheduled moment. A needless refusal now counts as a timeout. |

The other deleted tests went with their mechanisms: shared work, copies of frames, the chain's inbox, the gateways as witnesses, and replies in parts.

## What to keep in mind

- The bench now signs ahead, and recovers signers with the nodes' own batch code. So a comparison of two commits also compares their generators
  ([load-generator.md](../load-generator.md)). The checker in `e2e/check` has its own verification.
- A chain's `latencyMs` in the report now covers receipts alone, and no refusals.
- No test takes an EVM chain's engine back to stock geth, although the changelog says that every node can go back.
- A rebuild keeps acknowledged legs only from the chain's one log. Its test no longer deletes that log, since the second copy is gone.
- A search for repeated code found only imports and lists of fields.
