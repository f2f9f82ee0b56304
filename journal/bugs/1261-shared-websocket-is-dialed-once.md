# 1261. A shared WebSocket that fails is not tried again while requests wait

- **State:** fixed
- **Found by:** [an independent review](../runs/review-of-changed-judges.md). One of two busy TypeScript clients never used its
  WebSocket, and took 11.3 s where the other took 7.5 s. A failed dial would explain that.
- **Cause:** Both clients remembered a failed or closed WebSocket until no HTTP attempt waited. Without the WebSocket every new attempt
  is such a one, so under a steady load that never came.
- **Fix:** It is tried again 5 s after its dial.
- **Test:** `TestASocketThatHasFailedIsOpenedAgainWhileRequestsWait`, `sdk/test/overflow.test.ts`
