# 1512. A repair takes one member's verdicts on trust

- **State:** partly fixed
- **Found by:** a review
- **Kind:** attack
- **In short:** A hostile member can mislead a node that catches up.
- **Known issue:** A member can give a false checkpoint to a node that catches up, and false blocks or verdicts to one
  that reaches no other member (G34).
- **How it showed:** Only by reading. A member could give false verdicts, or a false checkpoint, to a node that filled a
  hole or caught up.
- **Cause:** A block's hash covers neither.
- **Fix:** Members and the operator's oracles ask all members for the fingerprint of each block that they fetch, and of
  its verdicts. They take it if two agree, or if nobody disputes it, since it may be the last copy. What is left: a
  member that is the only one to answer within a second is believed. Of a checkpoint, only the last block and the digest
  are compared, since members take theirs at different heights. Statements of account and forgotten verdicts are not
  compared. Blocks and states that most members sign would end this, and were not tried.
- **Cost:** A small request to each member for each block, which delays an oracle's verdicts by a round trip, and once
  by up to 1 s if two members are silent.
- **Test:** `TestARepairTakesNoVerdictsThatTheOtherMembersDispute` and `TestOneMemberCannotGiveAnOracleAFalseRecord`
  fail without the comparison. The last case of the first is expected to fail.
