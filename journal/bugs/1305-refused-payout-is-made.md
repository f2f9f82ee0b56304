# 1305. A payout was refused with `block_full`, and made all the same

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** With about 256 payouts queued for a chain, 6 of 718 refused ones entered the record.
- **Cause:** A member checked the action again after each block, and returned any refusal although it had forwarded a copy.
  A gateway passed on one member's refusal while another had forwarded.
- **Fix:** After a copy has left, only a refusal [for good](../refusals-for-good.md) ends the call: in the member, in the
  gateway's relay, and in the operator's commands.
- **Cost:** Such a call waits for up to 8 s, and may end in `outcome_unknown`. So does a true refusal while the member that
  was asked first is silent.
- **Test:** `TestAForwardedActionIsNotRefusedForACauseThatMayPass`, `TestOneNodesRefusalDoesNotDenyAnothersCopy`
