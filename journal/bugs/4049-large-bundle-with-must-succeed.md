# 4049. A large bundle with `mustSucceed` was never served

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** 16 legs of 20 kB always got `rate_limited`, and 16 of 33 kB `too_large`. Both were promised without the option.
- **Cause:** The first trial was charged just after the message had put its client in debt. And the chain's node took only 1 MiB of
  parameters.
- **Fix:** A trial is charged, but never refused for that: the debt delays the client's next messages. `eth_callBundle` and
  `keelhaul_atPending` take 5 MiB, which holds the largest request.
- **Cost:** A chain's node of release 6 still refuses over 1 MiB.
- **Test:** `TestEVMChains`, in the case "mustSucceed refuses at no cost", and `TestATrialIsNotRefusedForTheDebtOfItsOwnMessage`.
