# 1883. A successor from an old backup keeps its chains closed while they catch up

- **State:** limit
- **Found by:** an independent check, by reading
- **How it showed:** A chain that goes back seals an empty block for each slot since, and gets no promise meanwhile.
- **Cause:** The predecessor may have promised any block up to its end.
- **Fix:** None.
- **Cost:** None.
- **Test:** None.
- **Limit:** No two receipts may name one position, and no disk says which were given. So the first new promise lies beyond
  all those blocks. Ethereum's block numbers are consecutive, so each of them must be sealed first. [A gap](../gaps.md)
  moves only times, and would promise the old numbers again. Only the time for each block can shrink.
