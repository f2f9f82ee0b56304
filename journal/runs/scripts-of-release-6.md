# The scripts of old bugs, on release 6

An independent check ran all 171 scripts of the reviews of 16cebb7f and 3f7daad9, from f030f396 on. It found **one regression**,
[bug 3441](../bugs/3441-look-ups-cost-a-sequencer-too-much-again.md), and no loss or wrong answer. Each script had network, mount and process
namespaces of its own, and its data in memory. The 109 scripts of bugs 1 to 139 did not run.

| Scripts | Outcome |
| --- | --- |
| 139 | They held unchanged, in their first run. All 16 of recovery and all six of faults are among them. |
| 8 | They did not hold while seven networks and three simulations shared five cores, and held in a second run with a core each. Three had shown their bug, and five had not reached a verdict. |
| 19 | Copies hold. See below. |
| 2 | They show bugs 1372 and 1565, as on release 5. |
| `stress/look-ups-make-a-handshake-storm-at-the-sequencers` | It showed bug 3441, with 0.23 to 0.30 cores. With the fix, 382fc622, it holds with 0.08. |
| `api/concurrent-look-ups-lose-their-signatures` | It showed in both runs on crowded cores. In three more, in turn with release 5, each release showed once: a look-up gives up after 1.8 s. |
| `record/chain-reads-stay-down-after-a-restart` | It could not set up its load on the crowded cores, and held alone on five. It had never run on release 5. |

## The copies

Their checks are those of the originals. Nobody else had read them when this was written.

- Fifteen break a promise with a short lag or cut, which now breaks none. Their copies delay the sequencers' messages by 60 s, until the chain has sealed without
  the leg, and repeat a request that is refused. A first try cut the chain from settlement too. That failed, because a chain that hears no
  member seals nothing, and so the leg landed late.
- In one of those, `record/look-up-gives-an-older-promise`, the verdict now comes with that seal, so it probably misses its window. The copy of
  `api/look-up-gives-old-promise-after-renewal` pauses a slower chain, and checks that it is inside.
- `sequencers/known-36-paused-chain-is-no-witness` needs the new name of a sequencer's anchor.
- `clients/resend-flags-fail-after-chain-left` took a word of the new message for the start of its flags.
- The two that fill a chain's disk get more time, since it now takes 17,000 transactions. One had judged only up to 10,000, and the other's
  original held too, in its second run.

## The project's tests of the seventeen that could not set their case up on release 5

They were read against the scripts. Only the two new ones were seen to fail with their bugs put back.

| Bug | Test |
| --- | --- |
| 1306 | `TestAPayoutStaysUnknownWhileACopyCanBeMade` |
| 1324 | `TestAnEqualPayoutOfAnotherCallIsNotTakenForThisOne`, `TestEachConfirmedPayoutHasANonceOfItsOwn` |
| 1325, 1349, 1351 | `TestEveryEntranceTellsTheFateOfAnOldRequest`, in its cases "missed" and "replaced after a miss" |
| 1338 | `TestAPayoutThatMayBeMadeDoesNotExitAsARefusal` |
| 1345 | `TestAPromiseThatIsClaimedBeforeItsStatementStaysAtItsClaim` |
| 1348 | `TestAPendingBundleIsNotTheNewestPromiseOfALegThatHasMissed` |
| 1352 | `TestARefusalNamesNoNonceThatCountsADoubtfulLeg` |
| 1355, 1409 | `TestAPayoutIsFoundAfterItsAccountHasMadeManyMore`, `TestAWaitFindsAnOldPayoutAndPassesAGatewayThatIsCutOff` |
| 1390 | `TestAPageDescribesEveryKindOfAction` |
| A bundle's lost leg | New: `TestTheLostLegOfABundleIsNotNull` |
| 1384 | New, beside the queue's own test: `TestAGatewayServesMostOfItsCapacityInAFloodOfReads` |

## On the last code

All 171 ran once more on the code of a907a6c6, on 32 idle cores, in 289 s. 167 held. Two showed bugs 1372 and 1565, as on release 5. Two others failed:

- `api/look-up-gives-old-promise-after-renewal` met a window of 35 ms that its first run had missed. That was a wrong answer, [bug 3304](../bugs/3304-a-look-up-goes-back-to-an-older-promise.md).
  Its fix, two lines in the gateway, is the only change to the product after the [final check](final-check-of-release-6.md) and the [figures](figures-of-release-6.md).
- `money/removal-writes-action-that-the-rules-skip` looks for a sentence in docs/record.md, which has moved to internal/record/README.md. It is unchanged there.

The copies have had a second reader, who found only changes to their set-up. They are not in this repository, and neither are the originals.
