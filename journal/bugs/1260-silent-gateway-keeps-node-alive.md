# 1260. A silent gateway keeps a finished Node.js program alive

- **State:** fixed
- **Found by:** [an independent review](../runs/review-of-changed-judges.md), which paused a gateway while waiting requests shared
  a WebSocket. The program ended 30 s after its last answer.
- **Cause:** Closing a WebSocket waits for the peer's close frame.
- **Fix:** In Node the shared WebSocket is always that of `ws`, and is terminated. A TLS handshake that `fetch` has begun with such a
  gateway still holds the program for 10 s, as it does without the SDK.
- **Test:** "a silent gateway cannot keep a WebSocket open, and with it the program", in `sdk/test/overflow.test.ts`
