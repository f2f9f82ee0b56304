# 4852. In overload, the checker took a true refusal of a hijacked bundle for a wrong one

- **State:** fixed
- **Found by:** [the schedule `final`](../runs/schedules-of-release-7.md)
- **How it showed:** 2 of 80,655 calls broke the rule that exactly the hijacked bundles get `bundle_required` (G48). They were not kept. Another run showed [bug 4880](4880-a-replaced-request-gets-chain-lagging.md).
- **Cause:** The checker was wrong. A spent nonce goes before `bundle_required`, and the checker excused that only if the refusal had `expectedNonce`. But a gateway leaves that out when
  the leader does not answer its question (G11). We repeated it on unchanged nodes, with a checker that hijacked more often and at spent nonces, at 15,000 requests a second on eight cores, and then on three.
  Of 1,733 hijacks, four got `nonce_too_low` without a nonce, and only those broke the rule. None got a promise. That the first two calls were the same is an inference.
- **Fix:** The checker prints the whole refusal. It excuses `nonce_too_low` without a nonce only if another request had that nonce on that chain, and may have been admitted before the answer.
  The saved recording then passes.
- **Cost:** None.
- **Test:** `TestAHijackMayGetNonceTooLowWithoutANonceOnlyIfARivalHadThat`.
