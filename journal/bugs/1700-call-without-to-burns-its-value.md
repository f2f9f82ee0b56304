# 1700. The SDK signed a payment without a recipient, and its ether was lost

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A call whose `to` was empty created a contract without code on an EVM chain, which kept the value.
- **Cause:** `cloneCalls` did not look at `to`.
- **Fix:** A call with neither `to` nor data is `malformed`. In Go it pays the zero address, which the book refuses since
  1320.
- **Cost:** None.
- **Test:** `sdk/test/outcomes.test.ts`
