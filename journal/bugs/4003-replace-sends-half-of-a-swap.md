# 4003. `replace` sends one party's leg of a bound swap alone

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A swap of two senders expired. One of them gave both legs to `replace`, with no calls. Her leg was signed
  anew, unbound, and landed alone. She paid 5 ether and got nothing, and the call succeeded.
- **Cause:** The default calls were made from the key's own legs. The other senders' legs, the binding and its terms were dropped,
  and the winner counted only the key's nonces.
- **Fix:** A replacement without calls (`Client.Renew`, `renew.ts`) refuses if another sender's leg is given, if the promise of
  bound legs has others that have not landed, or if nothing shows that bound legs are a whole bundle. It binds again, with the
  beneficiary and penalty that the client remembers or the promise shows. Another sender's leg that has landed makes the error
  `already_included`, and keeps `replace` from sending. The command needs `--alone` or `--to` to send such legs.
- **Cost:** One look-up for bound legs. A single bound leg that never had a promise needs its call, unless the same client has
  signed it.
- **Test:** `TestARenewalSendsNoPartOfABundleAlone` and `sdk/test/unknown.test.ts`, with the cases of
  `promise/testdata/renewals.json`; `TestARenewalKeepsTheTermsThatItsClientHasBound`.
