# An independent check of payouts, terms and the stream

A recorder that shares no code with the nodes followed docs/api.md and docs/money.md, through raw JSON-RPC. Ten users
asked for quotes, sent bound bundles, and paid their penalties out to a new address each time, beside forgeries, replays
and rival payouts with the same nonce. One user paid out with the command, and one with the TypeScript client. Five
readers followed the stream. At the end it added up every chain and the ledger, and compared each statement with its own
record.

Six runs on real processes, each with an EVM chain, had 17,997 receipts, 2,111 credited payouts and 160 faults. Chains,
standbys, geth, members, oracles, gateways and sequencers were killed or paused, and many lost their disks or got old
ones. The runs included two overrides, three removed chains, an upgraded network, and one that was not for testing.

| Promise | Result |
| --- | --- |
| G48, G49: bindings and terms | 5,373 hijacks got `bundle_required`, and none was admitted. 835 reports of honest bundles got `no_split`. But see bug 1010. |
| G50: a payout is credited once | Held. Five were returned from a removed chain. None of 2,170 forgeries moved anything. |
| G51: ether is conserved | Held to the wei, with deposits, a withdrawal and sureties too. An EVM's fee vault keeps under 2 gwei unshared. |
| G53: the stream has no holes | Held, also at 6,000 requests a second, where slow readers were dropped and resumed. An override gave `pruned`. |
| G54: look-ups and statements | Held. But see bug 1011. Once `included` went back to `promised` while a chain was paused; the manual now says so. |

By hand, penalties of 818bb0a and of release 2 were paid out after an upgrade. Payouts to both kinds of chain were
credited once across a kill of all nodes, and across a successor whose record lacked them.

## Finds

- [Bug 1010](../bugs/1010-bound-deposit-farms-splits.md): any user could drain the escrow by reporting splits.
- [Bug 1011](../bugs/1011-deposed-leader-hides-a-promise.md): a look-up could miss a new promise after a failover.
- `admin add-chain --dir` failed after a minute if the chain needed a surety. The fix was checked by hand only.
- `/chain/NAME` lacked `keelhaul_collateral`.

The first schedule and the case of bug 1010 were run again after the fixes, and held.

## The changed judges

The audit, e2e/check and both simulations are as strict as before: each old comparison is still exact. The new checks have
two gaps. The audit passes over a chain whose `keelhaul_getSupply` fails for any reason. The simulation drops the total of
payouts, though not the check of each one, once a plan of recovery has named lost ones.

## Not tried

The host was too busy to measure the stream's delay or its cost to payers. The run at 6,000 a second had no payouts, and
ended before the recorder's final count. Pruned history, archive oracles and lying chains were not tried.
