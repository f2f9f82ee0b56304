# Paying after a loss

When the operator's loss leaves it unknown whether a receipt was kept, release 5 pays. These are the choices behind that.
[The cashbook](cashbook.md) has since replaced its advances and presumed payments.

**The fund limits keys, and no longer all receipts.** A first draft had no default limit at all. Whoever found a discarded key
could then have made debts without end, which every later deposit would pay. One fund for all lets a thief crowd out honest
claims. So the keys that the configuration gives the sequencers have no limit, as in a running network, and all others share
the fund. See bugs 445 and 1503.

**"Once" still holds.** A second draft paid every undone receipt whose settlement blocks were lost. That pays twice for those
that the lost blocks had paid, since the ledger remembers the payment. The inheritance now lists what each account was awarded
beyond the surviving verdicts, and only claims that this could cover are refused.

**The operator's directory is the last witness.** `notes.json` has signers, pauses, deposits and the release. A command that
cannot write it goes on with a warning, because a full disk must not block a pause or the retirement of a stolen key. A second
copy of the directory has notes of its own, so a log that reaches well past a note wins.

**Late claims use the blocks that await statements.** A lost promise names only positions that no statement has passed, and
the state holds exactly those blocks already. Keeping them for 7 days needed no second kind of evidence. The same mechanism
judges the legs that an EVM chain seals in a successor. See bugs 1504 and 1723.

**The long window opens at the skip, and not before.** To take any number beyond the last statement at any time would let a
retired key claim for ever on an idle network. So a claim between the end of its own window and the override is refused, and
works afterwards.
