# 76. An oracle that restarts while one member is cut off reports ready too early

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** It was ready at block 1 of 19, and called a judged promise `unknown`.
- **Cause:** An oracle that was not ready took one member's empty answer as proof that it was current.
- **Fix:** An oracle becomes ready only with the proof of bug 74.
- **Cost:** An oracle that starts while settlement has no majority answers nothing until there is one.
- **Test:** `TestAnOracleIsReadyOnlyOnceItHasReachedTheEnd`, which fails without the fix. The tester's script now
  passes.
