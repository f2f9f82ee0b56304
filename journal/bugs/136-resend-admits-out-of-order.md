# 136. When a gateway sends a frame again, a sender's earlier request can be admitted after its later one

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A request for a paused chain was refused, the answer was late, and the gateway's copy was admitted
  behind the sender's next request.
- **Cause:** The leader remembers promises but not refusals, and so decided the copy afresh.
- **Fix:** A gateway numbers its requests, and the book keeps the number of each gateway's newest admitted one
  (`admission/origins.go`). An older request that would now be admitted gets `unavailable`.
- **Cost:** The wire version and the version of the book's rules rose. A request is about 15 bytes longer in the log.
- **Test:** `TestACopyOfARefusedRequestIsNotAdmittedBehindALaterRequest`, which fails without the fix. The tester's
  script now passes.
