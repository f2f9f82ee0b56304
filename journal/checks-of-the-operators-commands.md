# Where the operator's commands are checked

**Problem.** A command checked, waited for a signature, and went on. An older command checked less, and the nodes took its word
(bugs 4010, 4011, 4028, 4041, 4063, 4074).

| option | why not, or why |
| --- | --- |
| The record's rules refuse the old form of signature | That starts only at `finish-upgrade`, and each oracle of a third party would have to follow. Only members write actions, so their refusal is enough. Chosen in that form. |
| A version in each order | It changes what signers and contracts check. The old form and a missing bound tell the same. |
| The record checks a removal | It knows a chain's ether, and not its contracts. So the order carries a bound on the ether, and the command repeats the rest once it has the signature. |
| A transaction that takes staged balances back | It is a new capability, with a new case in the cashbook. `--keeps-state` refuses instead. |
| Followers refuse an override while they have a leader | The override is needed when a leader does not serve, and a follower cannot tell. Only a sequencer that serves refuses. |

**`leave` ends at the final block.** To keep later blocks without transfers to the vault would have saved their users a resend. But their
promises break and are paid all the same, and a rule with no cases is easier to trust.

A first version of the check of HTTP ports had the oracles probe, and `status` did not read their result. The unit test passed, and only
a real firewall showed that.
