# 1419. `remove-member` left a majority that could not copy a chain

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain's firewall did not admit two new members. After the removals, about 650 of its promises broke.
- **Cause:** One failed dial made a member ready, and the commands asked nothing else.
- **Fix:** Members report whether each chain feeds them. One that is not fed, while another is, does not count.
- **Test:** `TestANodeIsRemovedOnlyIfTheRestHoldsEveryFinalBlock`
