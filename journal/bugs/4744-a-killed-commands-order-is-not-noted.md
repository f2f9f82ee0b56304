# 4744. A successor forgets an order whose command was killed while it waited

- **State:** fixed
- **Found by:** an independent check, on real processes
- **How it showed:** `allow-withdrawals 0`, `set-chain` and `set-operator` got SIGHUP between sending and the answer, and took effect. A successor from an earlier backup had the old cap and the old operator, and its plan named none of the three.
- **Cause:** These orders were noted only after the call, unlike signers, deposits and pauses.
- **Fix:** Each is noted as in doubt before it is sent. A confirmation ends the doubt, and a refusal puts back the note before.
- **Cost:** One more write of the operator's notes.
- **Test:** `TestAnOrderIsNotedBeforeItIsSentAndTakenBackIfItIsRefused` fails without the fix.
