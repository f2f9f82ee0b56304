# 3303. The operator signs a team's surety without seeing its chain

- **State:** fixed
- **Found by:** an independent check, while it wrote the guide
- **How it showed:** The guide can only tell the operator to check `collateral show` afterwards.
- **Cause:** An operator transaction's typed data has the chain's terms as a hash.
- **Fix:** From release 7 on, the line's `action` is `deposit to the surety of NAME`. Members refuse the old text, so a signature of that is of no use to a team.
  It is the only order that anybody but the operator makes.
- **Cost:** A new text in the record's format. After `finish-upgrade`, release 6's command cannot pledge a surety.
- **Test:** `TestTheOperatorSignsForTheSuretyOfOneNamedChain` and `TestAMemberTurnsAwayTheOrdersOfOlderTools`.
