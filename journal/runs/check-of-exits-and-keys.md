# An independent check of exits and keys

It checked users' withdrawals, open promises, the operator's key, stolen signers, and EVM chains that join and leave, at commit de7b2a8f.
The checker wrote none of that code, but did read it. The fixes of bugs 3120 to 3122 and 3125 are the checker's own, and nobody else has checked them.

**The network** was public, with up to 16 real processes on one core of a busy machine: two simulated chains and an EVM chain, later a joined EVM
chain and a simulated one with a surety. Ten users withdrew 1 ether and paid it out to a random chain, over and over, with the Go client.
Four others sent about 100 requests a second, and listed their open promises about twice a second. A program recorded each call and answer.

**The faults**, under that load: two leaders killed and one paused, settlement's leader killed, two chains killed, all processes killed at once,
all sequencers' disks erased and an override, all members paused while a sequencer was killed, all sequencers restarted beside a paused chain,
and a successor from a backup and two chains' disks that undid 8 final blocks on each of the others.

| the documents promise | what was tried | result |
| --- | --- | --- |
| A withdrawal counts once, and every wei keeps its owner (G51) | 2,555 credited withdrawals, and five audits of all accounts, chains and the ledger | The sum held. In the successor three users gained 5 ether of undone withdrawals that they had spent, and the escrow paid, as the plan said. |
| A withdrawal goes to its sender | The operator announced one as its own deposit | **It took 10 ether:** [3120](../bugs/3120-operator-takes-a-withdrawal-as-a-deposit.md), fixed. |
| A contract cannot withdraw, and no withdrawal can fail | A call and a `SELFDESTRUCT` to the vault; one gas too little, also with an access list; other data; no value; a set-code transaction | Held. The forced ether was stray. |
| `--nonce` withdraws once | The same amount, another, a deposit's nonce, and after the chain's removal | Held. |
| No more leaves a chain than its supply, or its surety in a look-back | A joined chain's account withdrew 1,000 of its own ether | Held. It took another's whole payout, as the manual warns. See [1563](../bugs/1563-evm-credits-are-taken-on-trust.md) for how that compares with release 5. |
| A joined chain's surety repays each promise with a leg there (G52) | A test of the rules | **Not beside another surety:** [3124](../bugs/3124-own-ether-bets-on-another-surety.md), open. |
| A removal loses no ether unasked | With a waiting withdrawal, with the node down, and with `--keeps-state` | Held, but one message misled: [3122](../bugs/3122-departure-abandons-withdrawals-unnamed.md), fixed. |
| Each earlier receipt is listed as open, or has its verdict | About 3,800 lists of up to 924 receipts. Of those that a list lacked, the newest 12 were looked up, 32,000 in all | No gap. Four look-ups had to wait for an oracle, and 58 were cut off when the load ended. |
| An old operator's key orders nothing | Commands from the old directory, raw transactions with new and used nonces, an override, and a successor from before the change | Held. A file, an offline key and Anvil as a remote signer all signed. |
| `retire-signer --stolen` | The leader's key, under load, twice | Another led, no request failed, and the key binds for 210 blocks. |
| A bad import changes nothing | Files that were cut, altered, empty, random, or a genesis | Held. An account with code and a key stops its chain: [3123](../bugs/3123-brought-code-with-a-key-stops-its-chain.md), open. |
| A chain leaves from one disk | A node, a member's copy, a backup, a predecessor's disk, a stalled chain; and damaged, empty and foreign directories | Stock geth, run on one of the results, went on. **An old disk undid final blocks unasked:** [3121](../bugs/3121-leave-undoes-final-blocks-unasked.md), fixed. |
| Each command is safe to repeat | `add-chain --import`, `withdraw --nonce` and `set-operator`, each killed several times | Each took effect once. |

After the fixes, the same network refused the deposit of bug 3120, and credited the user. A second successor, with `--operator` and an offline key,
refused the key before it, and took an override that was signed offline.
In it, **no list of open promises could be had**, since chains had been removed before: [3125](../bugs/3125-removed-chain-holds-up-open-promises.md), fixed.
The load was then repeated through a killed leader of each log, and a kill of all processes.

`add-chain` and `remove-chain` end with an error if they are repeated after they have finished, and change nothing then.

**Not covered:** a chain whose program forges fees or credits, which was judged only by reading; the TypeScript client; `Keelhaul.follow` in a
contract; bundles of two senders; a thief's receipts; `leave` or `remove-chain` killed halfway;
a pruned or a large state; an upgrade from release 5; cuts that drop unsynced writes; and high rates.
