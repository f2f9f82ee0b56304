# 38. A dishonest operator, or a stolen signing key, takes all unreserved collateral at once

- **State:** partly fixed
- **Found by:** reading the journal and the documents
- **Kind:** attack
- **Known issue:** The holder of a signing key can take all collateral that is not reserved (G37).
- **How it showed:** The documents listed it. The key's holder promises itself a huge penalty and claims it. It can also
  fill settlement, or record promises that never fall due, and one member can give an oracle a false record.
- **Cause:** A signature is all that makes a promise. The rules cannot tell the operator's own address from a user's.
- **Fix:** Each of the four parts needs a dishonest operator, a stolen key or a hostile member, and is a stated limit of
  G34, G37 or G42. No stranger can cause any.
  - *The theft.* None is possible with a single promiser. Every signed promise must bind (G37), and the thief's receipt
    is the same as a user's in every way that the rules can see. A cap on each penalty is met by signing many. Paying
    all claims in proportion after a delay only divides the collateral, and the thief signs as many claims as it needs.
    Only a second signer could tell them apart, which is the committee that the design rules out. Recorded promises keep
    their reserves. To check this, take two records that differ only in who owns the beneficiaries' addresses. The rules
    are a function of the record (R1), so they pay the same in both, and in the honest one they must pay in full.
  - *Filling settlement: narrowed.* One IP address could keep the leader's queue of actions full, so that users' claims
    were dropped. The IP addresses and API keys that send actions now take turns, and a full queue drops an action of
    the one that has most. Among equals a lot decides, anew for each block. A claim's window allows 150 tries, so a flood needs
    about a million addresses, where 4,096 were enough. Beyond that, settlement cannot tell the operator's
    claims from users', and the remedy is fees, a new feature.
  - *Promises that never fall due.* A signed promise binds whatever its deadline, so an oracle that forgot one could
    miss a penalty, and oracles would disagree. Rejecting far deadlines would let the operator sign receipts that do not
    bind, for any holder who does not check the deadline. A bound on them would not bound the memory either, since
    penalties of 1 wei to new addresses grow the ledger for good. We tried to judge a promise at once if its deadline
    is over 2^20 blocks away. It was paid, but stayed in memory, since its receipt can be claimed until after the deadline. With
    the promise forgotten too, that claim paid it a second time. So we dropped the change. The remedy is again a fee, for the space.
  - *A false record: narrowed.* The operator's oracles now compare each block with all members that answer (bug 1512). One
    that reaches a single member believes it, as does an outsider's oracle. And a hostile leader can put a false block into
    every copy. The remedy is a record whose blocks the chains or a quorum sign, which was not attempted.
- **Cost:** A forwarded action has a new field, in version 9 of the messages between nodes.
- **Test:** `TestTheOperatorsClaimsCannotCrowdOutAUsersClaim` and
  `TestTheOperatorsClaimsFromThousandsOfAddressesCannotCrowdOutAUsersClaim` failed before the fix. Expected to fail, in the order of
  the parts, are `TestTheHolderOfASigningKeyCannotTakeWhatBacksAHiddenPromise`,
  `TestAClaimBehindAFloodFromThousandsOfAddressesNeedsNoRetry`,
  `TestAnOracleNeedNotKeepAPromiseThatNeverFallsDue` and `TestOneMemberCannotGiveAnOracleAFalseRecord`.
- **What remains:** A dishonest operator, or the thief of a signing key, can take all collateral that is not reserved, so
  only a recorded promise is sure of full payment. It can also overload settlement and the oracles, and an oracle
  believes the member that it reads from.
