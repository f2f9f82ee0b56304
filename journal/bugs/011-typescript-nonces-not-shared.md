# 11. The TypeScript client's two ways of sending do not share nonces

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** `send`, `sendTransaction` and `send` on one account failed with `nonce_too_low`.
- **Cause:** The pipeline kept its own count of nonces for ever.
- **Fix:** A pipeline that has been idle asks for the pending nonce again, and falls back on its own count if no gateway
  answers. Signing again after the refusal was ruled out, because no call may get a second nonce. The Go client has no
  second way of signing, and is unchanged.
- **Cost:** One more round trip for each chain, when a `send` finds its pipeline idle.
- **Test:** "send goes on after the account has sent a transaction in another way" in the SDK, which fails without the
  fix.
