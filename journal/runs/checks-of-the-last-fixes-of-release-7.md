# The checks of release 7's last fixes

Three independent checks tried `8b720db6` for about an hour each. Six more tried the fixes that followed, for about 15 to 25 minutes each, and one reviewed the changed tests.
[The final check](final-check-of-release-7.md) came after them. **All nine found bugs, and most of the later finds lay in the fixes themselves.**

| check | finds | what held |
| --- | --- | --- |
| The record against the promises | 5090, 5205, 5206; and the known 4850 and 48 | 21.5 million receipts at 40,000 a second among 245 faults, with no lost promise or wrong verdict |
| Clients | 5060 to 5064 | 6,300 payments and 720 withdrawals under faults, none doubled |
| The operator's tools | 5030, 5031, 5152 to 5154 | Upgrades and roll-backs with an EVM chain; 206 random orders; 1,278 damaged files before a recovery |
| The fixes of money | 5155, 5160 to 5164 | None of 109 honest plans was refused. |
| Receipts on disk, and `.sums` | 5200 to 5204 | Nothing was paid twice in successive recoveries. |
| The fixes of clients and gateways | 5180 to 5182, 5184 | 72,000 sends and resends, and 500,000 block numbers, with no wrong answer |
| The second fixes of money | 5156, 5159 | 479 withdrawals and 151 deposits among 73 faults, with exact sums |
| The second fixes of stores | 5157, 5158 | 15 runs mended blocks with up to 348 garbled sectors. |
| The mending in a recovery | the rest of 5157; 5221 | 4,300 verdicts were unchanged after three recoveries from damaged disks. |

## Tests that failed

- Of about 850 fresh seeds of whole nodes on `8b720db6`, three failed: one for [bug 5150](../bugs/5150-forgotten-connections-fail-later-calls.md), and two on a false report of a split.
  The first of those was traced to [the judge](../bugs/5151-the-judge-took-a-paid-claim-for-a-split.md). The second, 1852826393663, gave the same message after an override, and was not traced.
- The test of bug 1601 had been made an ordinary one, after it passed on four networks by chance. The review saw it fail on 9 of 60, and it is expected to fail again. No test guards the partial fix.
- The first `make test` failed in one test, which [depended on a phase](../bugs/5220-a-test-depended-on-the-phase-of-settlement.md).
- Twice a chain's node was ended by a signal about 5 s after a start, with nothing in its log or the kernel's. No cause is known. Process ids wrapped within minutes on that
  machine, so another program may have sent it. It did not recur in 258 rounds of one of those cases.

## Changed tests

The review found these rightly changed, or as strict: the judge of paid splits, the tests of the gateways' receipts, the fault `corrupt`, the audit's rule for gaps, and the mocks of replacements.
It tightened the README's limit of lines. The judge of paid splits would accept a claimed and a broken promise that differ, if both have the leg. The branch of `saveCopy` for an archive's first state seems to have no test.

## Leads that nobody followed

- ethers' `wait` scans blocks if a transaction was replaced, and that read does not wait for the rate limit. Nor do filters' polls.
- Every plan from backups alone says that no two members vouch for its ledger, so the check of bug 4743 against signed pages seems to do nothing for them.
- A successor's gateway claims the oldest receipts first, against a comment in its code.
- One result was taken back with no lost leg, after an EVM chain's standby restarted on an old disk.
- An oracle that has lost its disk takes 9 to 11 s to be ready at full load.
- `seen.json` may count as lost for good once its block is pruned.
- If the operator pays for an undone refund on a chain with its own ether, some of that stays in the supply, where no address can redeem it. In one run it was 3 of 5 ether. No user lost any.
- Running members mend about one block a second, and meanwhile advise a recovery.
