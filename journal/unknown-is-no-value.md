# Unknown is never a value

Decided for release 6, and still so. Where no node can tell a number, the gateway leaves it out, waits, or says `unavailable`.

We went through the gateway's answers for a 0, a null or a lower bound that stood for "unknown".

| answer | it was | it is |
| --- | --- | --- |
| `expectedNonce` without a leader (bug 2163) | the most that any node had said | left out, unless every node of the chain has answered and holds the refused nonce |
| `expectedNonce` of a sender that is recovering, if the gateway gave the refusal | a nonce that counts a doubtful leg | left out, or the chain's |
| `finalBlock` (bug 1910) | 0 | asked of oracles, members and the chain at once, and otherwise left out |
| A leg whose chain is silent | `open` | `unknown`, with `exact` |
| A look-up that finds nothing (G54) | null | `{stage: "none", sinceMs}`, with `exact` |
| `pending` while the leader hears no node of the chain (G11) | could count a leg that the chain had shown as missed | checked at the chain |

## `finalBlock`

Leaving it out had been built and undone, because the SDK throws at an absent field. That fear was mistaken. The field is absent
only at a gateway that hears no leader, where the SDK's check throws on purpose, so that the next gateway is asked. The Go client
reads an absent field as 0, and does the same. Null would have failed there. A flag beside a 0 would have kept the wrong value.

## A promise that "looks like none"

No bounded disk tells a forgotten hash from a new one (bug 143), and a lost log leaves no trace at all. So `pruned` for both would
be given for every new hash. But the caller knows when it signed. The answer now names the time from which the search is complete:
the later of the record's start and the seal of the last block that a lost log could have promised.

## `pending`

A leader that does not hear a chain learns of a miss from settlement, up to a second after the chain has shown the block.

| option | verdict |
| --- | --- |
| The book doubts every leg whose block is long overdue. | In an outage of settlement, that refuses senders whose legs have all landed. Not built. |
| `unavailable` whenever the chain gets no promises. | A paused or lagging chain would answer no wallet. Not built. |
| **Compare with the chain, and otherwise wait until the book has the shown block.** | Chosen. |

It costs nothing while a chain gets promises. Otherwise most reads end at the comparison: all promised blocks are shown, or the
chain has the same value. If the chain is silent to the gateway too, the book's answer stands, since no shown block is known to
contradict it.

The chain's held nonce stands in for the leader only because a receipt waits for its chains. If receipts ever leave sooner, the
refusal must do without it.
