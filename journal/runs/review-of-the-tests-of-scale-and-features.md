# A review of the tests that the work on scale and features changed

An independent check read every change to an existing test, judge, limit, seed or workload from b0e5c356 to 67502b2a. It asked of each whether it is as
strict as before, or follows from a decision. Four had become looser than their reasons allowed. No bug of the system was found behind them.

## Made stricter

| what | how it was too loose | now |
| --- | --- | --- |
| The checker's rule for `mustSucceed: true` | It excused a revert unless the rival had a receipt before the request was sent. A rival that never existed has no receipt either, so even a plain transfer could revert. | A rival must have landed. The doctoring "nobody has raced it" passed the old rule, and fails the new one. |
| The whole-node simulation's judge of withdrawals | After a loss of final blocks, an account could keep up to all its withdrawals from that chain. That counted those in blocks which the successor had inherited, and a repeated one twice. | Each counts once, and with a single successor only if that lacks its block. |
| The list of entrances | It skipped the package with the engine's five methods, so nothing showed if an entrance served one. | They are listed, and every entrance must deny them. |
| The timeout after growing pauses | Its lower bound had lost six round trips and four writes, with the removal of `FailoverTime`. | The test computes that time itself, and has its old bounds. |

**Does the judge of withdrawals hide ether that is made twice?** No. It takes whatever an account keeps from the escrow that it expects, and that
must be right to the wei. So must the sum of all ether. It could only hide that the operator pays more than it must, up to the undone
withdrawals. The judge of random recoveries checks that amount exactly. Seed 139, which needs the excuse, passes the stricter judge. So did all 55
seeds of disasters up to 219. That run was ended there for lack of time, and the stricter judge was not tried on a mutation.

## As strict as before, or decided

| change | why |
| --- | --- |
| The witness tests and the worlds without anchors waive lost anchors | Since bug 2780, such sequencers stay down whatever the witnesses say. Without the waiver these tests would pass with no witness at all. Four new cases have no waiver. |
| The anchor of release 5 | Two replicas now have one, since a single anchor is no majority. Only the leader's knows of the rollback, as before. |
| The rig of one sequencer | Settlement now confirms that the log is in use, as a real one does. |
| The renewal of a cut | Stricter: 100 ms in place of 350. |
| `TestOverloadFigures` | It asserts no figure. Its rates have changed, so its output cannot be compared with older runs. |
| The lead's margin | A fifth and 4 ms, in place of a half. That moves the lead sooner, and the test still has both sides of the boundary. |
| 200 random recoveries | Twice as many, with five more events that must occur. |
| `dapps.test.js`, and two reverts of the command line | Clients now estimate gas. The first expects a reason in place of a text. The others name the 21,000 gas that was the default. |
| Collisions in the recovery of senders | Stricter: none is excused among the multiples of R. |
| Pruned EVM blocks in the audit of a network's life | EVM chains now prune. They get the same excuse as others, and only beyond the retention. |
| `eth_signTypedData` in the list of entrances | The command calls it, and no node serves it. |
| A twin's wait for a page (a5c0447b) | See below. |
| The gateway's test of promises has block 8, and two mocks of the SDK refuse single calls | Both depended on the machine's speed. Their assertions are the same. |
| The model of overload counts bytes | A small call still counts as a unit, so the older cases are the same. |
| A fault that meets a dying node | It is posted later, as to one that is down. |
| `leave` from a backup | It is repeated only while settlement does not answer, and must then be refused. |

## What remains

- **`workloads/results.json` has no overspending**, which keeps [bug 3000](../bugs/3000-a-leg-without-funds-holds-up-its-sender.md) out of its figures. That bug is
  open and a known issue, and `workloads/evm.json` still overspends. The latency of results holds only for senders who can pay.
- **G61 was narrowed to `"exact"`** before its release. With `true`, a leg may lose to a rival that had no receipt yet. The manual says so.
- **Bug 1333 as a limit.** Its proof is sound for a count from the client's call, which no node can see. A count from the gateway's arrival is
  possible, and is ruled out only by the guarantees that no request is refused. So the proof shows that some allowance is needed. That it is
  1 s rests on measurements. The test now fixes both sides of that second, and the manual states it.
- **A twin's wait for a page.** The old test ran without settlement by accident, and keeps its bounds with it. A twin that hears no member can make
  no block final, so waiting breaks nothing then. But each cut starts the 5 s anew. If cuts kept coming and the page never did, the twin would seal nothing.
  That is within G26's limits. It was found by reading, and was not played.

## The new arithmetic and parsers

| code | held against | mutations, all caught |
| --- | --- | --- |
| Digits on the hexagonal grid | libsecp256k1, by a test, a fuzzer and Wycheproof | a wrong multiple; one digit too few |
| Hex | `encoding/hex`, with every character at every place | `g` as a digit; errors of earlier blocks forgotten |
| Keccak's mixing | go-ethereum, by a test and a fuzzer | the last word is not reset |
| The receipt's reader, and shared proofs | the JSON parser; proofs that are forged to look alike | no check of a number's width, of the end, or of an empty string; half a pair compared |
| Encoding without reflection | **nothing but round trips of a few widths**; now `TestTheEncoderAgreesWithReflection` | too narrow a read; too wide a read; a wrong sign; a wrong stride |

Only the new test catches those last four.

The tests of these packages, and of `ethtx`, passed under `qemu-x86_64 -cpu Nehalem`, which has no AVX at all. Seven tests of the lanes skip
there. They also passed with `-tags purego`, and with `GODEBUG=cpu.avx512f=off`. CI repeats none of these three.

## The rest

- Of 62 pairs of places that share six lines, nearly all are imports or generated assembly. Two tests of a sudden delay now share their body. The
  clients' loops over pages and over gateways have the same shape, and were left.
- Two patches in the journal named files of the machine on which they ran.
- The changelog lacked `contended`, `"exact"`, `pruned` on EVM chains, `keelhaul_getKeyChanges`, `recover --operator`, what withdrawals do to balances and
  statements, the removal of a pruned chain, and two changes to workloads.
