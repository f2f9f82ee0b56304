# 38. A dishonest operator, or a stolen signing key, takes all unreserved collateral at once

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it. The key's holder promises itself a huge penalty and claims it. It can also
  fill settlement, or record promises that never fall due, and one member can give an oracle a false record.
- **Cause:** A signature is all that makes a promise. The rules cannot tell the operator's own address from a user's.
- **Fix:** None is possible for the theft with a single promiser. Every signed promise must bind (G37), and a cap
  on each penalty is met by signing many. Paying all claims in proportion after a delay only divides the collateral, and
  the thief signs as many claims as it needs. Recorded promises keep their reserves. Fees at settlement, and a
  record whose blocks a quorum signs, would be new features, and were not attempted. G37, G42 and
  [security.md](../../docs/security.md#not-defended) name these limits.
- **Cost:** none
- **Test:** `TestTheHolderOfASigningKeyCannotTakeWhatBacksAHiddenPromise` is expected to fail. It shows only the theft.
- **Known issue:** A dishonest operator, or the thief of a signing key, can take all collateral that is not reserved, so
  only a recorded promise is sure of full payment. It can also overload settlement and the oracles, and an oracle
  believes the member that it reads from.
