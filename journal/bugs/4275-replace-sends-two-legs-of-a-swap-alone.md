# 4275. `replace` still sends one side of a bound swap alone, if that side has two legs

- **State:** fixed
- **Found by:** a tester of the fixes
- **How it showed:** A swap never got a promise. One sender gave her own two legs to `replace`, and they landed alone.
- **Cause:** The fix of bug 4003 took several legs with one binding for a whole bundle, unless a promise told otherwise.
- **Fix:** The clients [mark](../one-way-to-an-unknown-outcome.md#telling-that-a-bundle-is-whole) the bundles that they sign
  whole, in the unpaid part of the fees. Other bound legs are renewed only if known terms or their promise show them
  whole.
- **Cost:** A bundle that was bound by hand or by release 6, and never had a promise, needs its calls or `--alone` in another
  process.
- **Test:** The case "one side of a swap, which has two legs" of `promise/testdata/renewals.json`, and
  `TestNoCounterpartyCanMakeOneSideOfASwapPassForAWholeBundle`.
