# A guide for three jobs, and reference for the rest

**Decided, and it holds:** a trader, a rollup team and an operator each get one page, in the order of their work. The other pages
are for look-up, and exact rules stand beside their code.

## The problem

The manual had 4,420 lines, with one page for each feature. A review found that a newcomer was lost after line 93 of the README.
To join with an EVM chain, a team had to read rollups.md, evm.md, money.md and operating.md. "Successor" meant a new network,
the next leader and a moved process, and the glossary lacked anchor, witness, era, permit and override.

## The options

| option | why, or why not |
| --- | --- |
| Shorten each page in place | It keeps the order of features, and the first version showed where shortening ends: text that only its author reads. |
| One guide of nine chapters, as the review proposed | A wallet's author would page through the operator's runbook. |
| Three pages, one for each job | Chosen. They have 790 lines, and the reference that goes with them 470. The eight pages before had 2,070. |

The files kept their names, since the nodes' messages name them. Recovery stayed a page of its own: its reader comes from an
error message, and not from the start of a guide. The rules for money and for successors went to `internal/record/transit` and
`internal/recovery`, and the clients' mechanisms to `client`, each as a README.

## Running the examples

Only quoted code was tested before, and no command. `e2e/guide` now runs the blocks of shell of two guides, and checks that
every command and flag in the manual exists. The operator's steps need ssh and systemd, so that check is nearly all that they get.

Two first drafts passed, and were wrong. One sent a request and then killed its chain, to show a penalty, but the block can seal
320 ms after the receipt. It now asks for a later block. The other ran `keelhaul leave` on a backup of a running chain, which is
refused as soon as one more block is final. It now stops the chain first.

## A newcomer's try

An independent check did the three jobs from the manual alone, and finished all. It had sixteen finds. Two could have cost money:

- The manual said to keep a receipt until its verdict. After a recovery from an older backup, an honored promise was undone, and
  only the kept receipt got it paid.
- It gave no way to pay a surety but to hand one's private key to the operator. The operator's offline signer already allowed one.

The rest were missing arguments, names and steps. It did not try systemd, Docker, Prometheus, `cast`, `--import` or the Go client.

## A figure that had no other place

The two-leg swaps of `sdk/examples/swap.ts` that filled on one side only, of 400 in each case on one busy machine, were 213, 221
and 213 without `mustSucceed`, at 0, 100 and 900 other legs a second. With it they were 0. Both legs filled in 159, 97 and 156 with
`true`, and in 146, 95 and 10 with `"exact"`. [must-succeed.md](must-succeed.md) has the rest.
