# One way to an unknown outcome

**The problem.** Both clients promise that after any reason but three, no copy that they have sent will take effect. Requests kept that
promise by their request ID, and payouts by a set of their own. Withdrawals and replacements sign anew at each repeat, and kept nothing.
Bugs 4033, 4034, 4035, 4037 and 4067 each invited a user to pay twice, or to wait for ever.

**The choice.** `client/outcome.go` and `sdk/src/outcome.ts` hold the one rule that says whether an error rules out every copy of a call, and
one memory of the calls that are unknown, by their nonce. `promise/testdata/unknown-outcomes.json` gives the end of each kind of call after a
lost answer and each refusal. A withdrawal's repeat goes on as a plain request, with the first transaction, so it ends when that expires.

## Telling two equal withdrawals apart

| option | why not, or why |
| --- | --- |
| Remember the hash, by the nonce | It helps only within one client, and a command is a new client at each run. |
| Let a repeat name the hash | A repeat may have to sign anew, at another price. Whoever then runs the same repeat again is told that the withdrawal was not made. |
| Let a repeat name the signed transaction | The same, once that is underpriced. |
| A tag in the transaction's data | The record's rules and the book would have to accept it, which needs `finish-upgrade`. |
| **A tag in the fees** | The clients already choose among 2^24 pairs of tip and cap that pay the same. The tag is their sum modulo 2^24, at any price and base fee. No node changes. |

A call that names its own nonce has the tag 0, as such a payout has none. Within one client, a repeat without a tag continues the oldest equal
call that is unknown. If it is really the repeat of a later one, the two answers are exchanged, and their sum is still right.

## Telling that a bundle is whole

`replace` without calls must not send one side of a swap (bugs 4003 and 4275). A binding is a hash of the legs and their terms, and a later
process has only some legs.

| option | why not, or why |
| --- | --- |
| Take several legs with one binding for whole | It was tried, and a tester lost 5 ether with a side of two legs. |
| Refuse unless memory or a promise shows it | Every `keelhaul replace` of an expired bundle would need `--alone`, which then guards nothing. |
| Search for the terms | Only the default blocks could be found, and only for recent bundles. |
| **A mark in the fees** | The tags of a bundle that a client signs whole add up to a constant. Other legs do so once in 2^24. `Bind` refuses a swap in which any of one sender's legs bear the mark, and only the legs of one binding count, so a counterparty cannot plant it. |

## A gateway of another release

| option | why not, or why |
| --- | --- |
| `malformed` settles a request only once every gateway has said it | A wrong request stays unknown for ever while one gateway is dead, since it never gets as far as `expired`. |
| It settles only a request that has no recent option | The same, for requests with such an option. And each release must keep the list. |
| Ask again without the options | That would drop `mustSucceed` and `waitFor`, which the caller has asked for. |
| **Go by the words "is unknown" and "takes at most"** | They are the only sign that released gateways give. The table of cases has both messages. |

## What is left

A repeat from another process that drops the printed `--tag` takes an equal payout or withdrawal for its own. Nothing in such a call tells
the two apart. To refuse it whenever the record's has a tag would deny each rightful repeat of release 6, whose withdrawals print only a nonce.

A replacement's transactions are unbound, so no refusal rules them out. A later `cancel` or `replace` of the same client therefore stays unknown
for a minute, which outlasts their blocks. After that it gives its own refusal, still with the winner `open`.
