# Fresh seeds of release 4

The aim was 100,000 fresh seeds. A seed of whole nodes [costs 7 to 9 s of a core](../cost-of-a-seed.md), so **only the
simulation of the cores reached that number**. All ranges began at random seeds, on one 32-core machine.

| build | simulation | passed | failed |
| --- | --- | --- | --- |
| `3f06a491` | the cores | 17,378 | 0 |
| `3f06a491` | whole nodes | 363 | **2** |
| `bdc85cd9` | the cores: 79,600 of `TestSeeds`, and the rest with stalls, shared work or disk faults | 101,678 | 0 |
| `bdc85cd9` | whole nodes | 1,698 | **2** |

| seed | what it showed | outcome |
| --- | --- | --- |
| 14428092217245 | A wallet's first call got "already known". | [Bug 1240](../bugs/1240-first-call-already-known.md), fixed in `bdc85cd9`. |
| 14428092217240 | A sender was refused for 0.9 s after a partition. | [Bug 1241](../bugs/1241-finality-resumes-late.md), open. |
| 10924013808205 | A look-up found no promise for a held receipt. | [Bug 1242](../bugs/1242-slow-link-hides-a-promise.md), fixed after `bdc85cd9`. |
| 10924013807886 | A member answered `pruned` for settlement block 1. | We take the answer to be right, and the judge to be wrong. |

The last story pruned after 5 s, and ran for 145 s after a long stop, which is longer than claims reach back. The judge demands every
settlement block of every member all the same. We did not change it.

So about one fresh seed of whole nodes in 500 failed, and two of the four causes remain. A change of code gives CI's 400 seeds new
stories, so **CI can still fail after a change that is right**. The four failures had four causes, which suggests that more
seeds would find more bugs.

The fix of bug 1242 came after the fault schedules, the scripts, the figures and these seeds. It changes only
`keelhaul_getTransactionStatus`.
