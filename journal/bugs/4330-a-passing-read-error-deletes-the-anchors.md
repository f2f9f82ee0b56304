# 4330. Read errors of the anchors' volume at one start make every sequencer replace its anchor

- **State:** fixed
- **Found by:** an independent check of the fix of bug 4248, which had caused it
- **How it showed:** As bug 4065: the sequencers stayed down after the fault had passed.
- **Cause:** An anchor with no readable slot counted as lost, and got a new file.
- **Fix:** The start fails, and leaves the file alone. The error says to delete it only if the disk will never read it.
- **Cost:** Bad sectors in both slots need the operator.
- **Test:** `TestAnUnreadableSectorOfAnAnchorCostsNoMoreThanItsSlot`
- **Elsewhere:** A member's anchor of the record does not share this. One that cannot be read counts as lost for that start, but is written only
  once the member has caught up, and so with a later block. `TestAPassingReadErrorLeavesTheAnchorAsItWas` shows that the next start finds it.
