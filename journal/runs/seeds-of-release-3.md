# Fresh seeds and a review of release 3

An independent check read the code by which followers share the leader's work and sign the `sequenced` stream, answers
without trees, and the book's stages. It also played over 600 fresh seeds of whole nodes, on seven successive builds.

The promises: nothing is signed before a majority has it, or shown before its chains have the legs (G5, G22, G53). Replicas
derive the same promises and batches (G4). Refusals fit (G9). Release 2 reads all that is written before `finish-upgrade`.

## Found

Five wrong answers, all fixed: bugs 1040 to 1044. No receipt was lost, and no position was given twice.

Four failures were mistakes of the simulation:

| A seed showed | Cause | Change |
|---|---|---|
| A reset connection, 7 s after a gateway's power cut | The connection had been idle since before the cut. | Only such a reset is no error. Its time still counts. |
| No service for 3.9 s after narrow links had healed | A link still had 8 s of packets queued at the old rate. | The fault ends once its links have drained. |
| No service while two of three sequencers were down | The judge counted them among the five of the story's end. | It counts the replicas of the fault's time. |
| A chain's node ended by itself | A fault restarted it after its removal. | That one refusal to start is right. |

## Do the seeds reach the new code?

| Planted bug | First seed that fails |
|---|---|
| A follower restores a copied frame wrongly | 0 |
| A follower delivers two legs in the wrong order | 0 |
| The leader panics on a follower's check of senders | 0 |
| Parsing ahead changes the hashes | 2 |
| The accounts' goroutine skips its transfers | 0; no seed of 13 reached it before every 32nd entry was shared |
| Bug 1041 | 3, with the new wallets that send nonces out of order |
| The stream does not wait for the chains | 16, now that a streamed receipt counts as held |

## On real processes

- One network, never upgraded, ran six times in turn on release 2 and this one, at up to 4,000 requests a second, through
  kills, stalls and lag. Every audit was clean. Release 2 also opened the disks after 265 broken promises.
- Nodes with the race detector shared all work through five faults, and reported no race. A reader got 7,307 promises with
  no hole. That build could not carry the load, and left a gap of 3.3 s. An ordinary build's audit of that workload was clean.

## Not tried

Going back to release 2 straight after a crash, or with EVM chains. Books of both releases side by side under heavy load.
False frames in the seeds of whole nodes; only the simulation of the cores has them.
