# 233. On a busy machine, a gateway that was paused executes requests whose clients have left

- **State:** fixed
- **Found by:** running the script of bug 198 again, on cores that other programs kept busy
- **How it showed:** In two such runs of three, 1,511 and 2,424 of 15,000 transfers were promised after the pause.
- **Cause:** By reading: the backlog of a long stall causes a short one. During that, and for 250 ms after it, a request
  was dated back only to the start of the short stall, without a look at its connection.
- **Fix:** The time since the connection last received data counts in those moments too.
- **Cost:** One system call for each request in those moments.
- **Test:** `TestAShortStallDoesNotHideTheLongOneBeforeIt`, which fails without the fix. The script passed four runs of
  four on busy cores.
