# 4067. A request that gets `unauthorized_beneficiary` after a lost attempt stays unknown for ever

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Each repeat ended in `outcome_unknown`, in both clients, long after the request's last block had closed.
- **Cause:** The book gives that refusal, and `bundle_required`, before it looks at the limits, so `expired` never came. The
  clients did not take them as final.
- **Fix:** Both follow from a request's transactions and terms alone. So they settle a request whose copies all had the same
  limits, beneficiary and penalties.
- **Cost:** None.
- **Test:** `TestALostAnswerStaysUnknownUntilARefusalRulesOutEveryCopy`, and `sdk/test/unknown.test.ts`, with the cases of
  `promise/testdata/unknown-outcomes.json`. `TestAnObjectionSettlesOnlyCopiesWithItsTerms`.
