# 5180. `bindBundle` returns a legacy leg that is not bound once it is signed

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Bob's draft of a swap gave Alice's leg the type `legacy`. She bound and signed it. He sent it alone, and had 3 ether for nothing.
- **Cause:** A legacy transaction has no access list, so its encoding drops the binding. Only the compiler checked a leg's type, and a draft comes as data.
- **Fix:** `bindBundle` refuses any type but `eip1559` as `malformed`. Go's `Bind` can take no other.
- **Cost:** A JavaScript program that binds legs with a `gasPrice` must give `maxFeePerGas`.
- **Test:** "only legs of the type eip1559 are bound" in `sdk/test/renewal-fees.test.ts`, which fails without the fix.
