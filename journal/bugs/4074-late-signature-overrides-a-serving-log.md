# 4074. An override that is signed late ends a log that serves

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The third sequencer returned while the order was being signed. All chains then closed for 36 s.
- **Cause:** The checks came only before the signature.
- **Fix:** They are repeated after it, and a sequencer that has started or returned since stops the command. One that serves passes no order on, and
  the command then stops repeating it. A follower still does, since `--without` may give up its leader.
- **Cost:** One more poll.
- **Test:** `TestAnOverrideThatIsSignedLateIsCheckedAgain`.
